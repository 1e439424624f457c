package sim

import (
	"sync"

	"tagalong/internal/env"
)

// Slow is part of env.Prefetcher.
func (p *process) Slow() bool { return p.readTime > 0 && p.chance(0.8) }

// Prefetch is part of env.Prefetcher.
func (p *process) Prefetch(read func(env.Reader), done func()) {
	p.mustBeInTurn()
	p.stats["prefetches"]++
	var reading sync.WaitGroup
	if snapshot := p.Snapshot(); p.onGoroutines {
		reading.Go(func() { read(snapshot) })
	} else {
		read(snapshot)
	}
	p.after(p.upTo(p.readTime), func() {
		reading.Wait()
		p.post(done)
	})
}
