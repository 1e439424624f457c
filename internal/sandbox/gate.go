package sandbox

import (
	"cmp"
	"slices"
	"sync"
)

const maxOvertaken = 4

// gate lets so many loads pass at once. Of those that wait, the module that is asked for most goes first,
// unless the one at the head has been overtaken too often.
type gate struct {
	mu        sync.Mutex
	free      int
	waiting   []waiter
	overtaken int
}

type waiter struct {
	module *module
	pass   chan struct{}
}

func (g *gate) enter(m *module) {
	w := waiter{m, make(chan struct{})}
	g.mu.Lock()
	g.waiting = append(g.waiting, w)
	g.admit()
	g.mu.Unlock()
	<-w.pass
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.free++
	g.admit()
}

func (g *gate) admit() {
	if g.free > 0 && len(g.waiting) > 0 {
		next := slices.MaxFunc(g.waiting, func(a, b waiter) int { return cmp.Compare(a.module.asked.Load(), b.module.asked.Load()) })
		if g.overtaken++; next == g.waiting[0] || g.overtaken > maxOvertaken {
			next, g.overtaken = g.waiting[0], 0
		}
		g.free, g.waiting = g.free-1, without(g.waiting, next)
		close(next.pass)
	}
}
