package sim

import "tagalong/internal/env"

// Slow is part of env.Prefetcher.
func (p *Process) Slow() bool { return p.ReadTime > 0 && p.Chance(0.8) }

// Prefetch is part of env.Prefetcher.
func (p *Process) Prefetch(read func(env.Reader), done func()) {
	p.mustBeInTurn()
	p.Stats["prefetches"]++
	snapshot := p.Snapshot()
	join := beside(func() { read(snapshot) })
	p.After(p.UpTo(p.ReadTime)+p.SearchTime, func() {
		join()
		p.postExpress(done)
	})
}
