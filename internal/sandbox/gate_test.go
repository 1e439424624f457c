package sandbox

import "testing"

func TestNoLoadWaitsForEverBehindOthersThatAreAskedForMore(t *testing.T) {
	var g gate
	queue := func(asked uint64) waiter {
		w := waiter{new(module), make(chan struct{})}
		w.module.asked.Store(asked)
		g.waiting = append(g.waiting, w)
		return w
	}
	passed := func(w waiter) bool {
		select {
		case <-w.pass:
			return true
		default:
			return false
		}
	}
	humble := queue(0)
	for round := 0; !passed(humble); round++ {
		wanted := queue(9)
		if g.leave(); round == 0 && !passed(wanted) {
			t.Fatal("the module that is asked for doesn't go first")
		} else if round == 10 {
			t.Fatal("the other is still waiting")
		}
	}
}
