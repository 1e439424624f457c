package sandbox

import (
	"runtime"
	"testing"

	"tagalong/internal/function"
)

func TestGuestsOnEveryCoreLeaveTheLoopAProcessor(t *testing.T) {
	workers, takeLastCore := usualWorkers()
	if !takeLastCore {
		t.Skip("the process has a quota")
	}
	r := newRig(t, Config{MemoryBytes: 4 * usualMemoryBytes * int64(workers)})
	hash := r.load(handmade(forever(nil), nil))
	ended, crowded := 0, false
	for caller := range workers {
		inv := r.invocation(hash, "f.m", "")
		inv.Group.Name = string(rune('a' + caller))
		r.Run(inv, func(function.Outcome) { ended++ })
	}
	for ended < workers && !crowded {
		select {
		case callback := <-r.posted:
			callback()
		default:
			runtime.Gosched()
		}
		r.queue.mu.Lock()
		crowded = r.queue.idle == 0 && runtime.GOMAXPROCS(0) > workers
		r.queue.mu.Unlock()
	}
	if !crowded {
		t.Errorf("%d calls never had a worker each, and a processor besides", workers)
	}
}
