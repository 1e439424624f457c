package sandbox

import (
	"runtime"
	"testing"

	"tagalong/internal/function"
)

func TestGuestsOnEveryCoreLeaveTheLoopAProcessor(t *testing.T) {
	r := newRig(t, Config{})
	if !r.queue.takesLastCore {
		t.Skip("the process has a quota")
	}
	workers := min(cores(), runtime.NumCPU())
	for range workers {
		j := &job{inv: new(function.Invocation)}
		r.queue.add(j)
		defer r.queue.begin(t.Context(), j).end() // it would wait for ever if there were fewer
	}
	if runtime.GOMAXPROCS(0) < workers+cores() {
		t.Errorf("%d guests have taken processors from the rest of the node", workers)
	}
}
