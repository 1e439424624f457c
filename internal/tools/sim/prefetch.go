package sim

import (
	"sync"

	"tagalong/internal/env"
)

// Slow is part of env.Prefetcher.
func (p *Process) Slow() bool { return p.ReadTime > 0 && p.Chance(0.8) }

// Prefetch is part of env.Prefetcher.
func (p *Process) Prefetch(read func(env.Reader), done func()) {
	p.mustBeInTurn()
	p.Stats["prefetches"]++
	var reading sync.WaitGroup
	if snapshot := p.Snapshot(); p.OnGoroutines {
		reading.Go(func() { read(snapshot) })
	} else {
		read(snapshot)
	}
	p.After(p.UpTo(p.ReadTime), func() {
		reading.Wait()
		p.Post(done)
	})
}
