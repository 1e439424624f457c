package bulk

import (
	"context"
	"testing"
	"time"
)

// roundTrip fills the window, ends all that it took, and gives their number.
func roundTrip(w *Window, took time.Duration) (groups int) {
	for w.tryEnter(1) {
		groups++
	}
	for range groups {
		w.Leave(1, took)
	}
	return groups
}

func TestAWindowFollowsTheClustersPace(t *testing.T) {
	w := NewWindow(1000, Slow)
	for i, want := range []int{512, 640, 800, 1000, 1000} {
		if got := roundTrip(w, Slow); got != want {
			t.Fatalf("quick round %d took %d groups, not %d", i, got, want)
		}
	}
	for i, want := range []int{1000, 500, 250, 125, 62, 32, 32} {
		if got := roundTrip(w, 2*Slow); got != want {
			t.Fatalf("slow round %d took %d groups, not %d", i, got, want)
		}
	}
}

func TestAFullWindowWaitsForRoomOrForTheEnd(t *testing.T) {
	w := NewWindow(0, Slow)
	ctx, cancel := context.WithCancel(t.Context())
	if err := w.Enter(ctx, 1000); err != nil {
		t.Fatal(err)
	}
	go w.Leave(1000, 0)
	if err := w.Enter(ctx, 1000); err != nil {
		t.Fatal(err)
	}
	if cancel(); w.Enter(ctx, 1) == nil {
		t.Error("a full window took a group")
	}
}
