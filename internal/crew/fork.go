package crew

import (
	"sync"
	"sync/atomic"
)

// Fork runs so many steps, ahead of all other tasks, and returns when they have ended.
// The caller runs each that no worker has begun, and then does other tasks while it waits.
func (c *Crew) Fork(steps int, step func(int)) {
	var begun, ended atomic.Int64
	var all sync.WaitGroup
	work := func() {
		for next := int(begun.Add(1)); next <= steps; next = int(begun.Add(1)) {
			step(next - 1)
			ended.Add(1)
			all.Done()
		}
	}
	all.Add(steps)
	for range steps - 1 {
		c.Hurry(work)
	}
	for work(); int(ended.Load()) < steps && c.helpWith(func(task) bool { return true }); {
	}
	all.Wait()
}
