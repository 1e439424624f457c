package bulk

import (
	"context"
	"testing"
	"time"
)

// roundTrip fills the window, ends all that it took but for the stuck ones, and gives the number that it took.
func roundTrip(w *Window, took time.Duration, stuck func(nth int) bool) int {
	var places []*Place
	for place := w.tryEnter(1); place != nil; place = w.tryEnter(1) {
		places = append(places, place)
	}
	for i, place := range places {
		if stuck == nil || !stuck(i) {
			w.Leave(place, took)
		}
	}
	return len(places)
}

func TestAWindowFollowsTheClustersPace(t *testing.T) {
	w := NewWindow(1000, Slow)
	for i, want := range []int{512, 640, 800, 1000, 1000} {
		if got := roundTrip(w, Slow, nil); got != want {
			t.Fatalf("quick round %d took %d groups, not %d", i, got, want)
		}
	}
	for i, want := range []int{1000, 500, 250, 250} {
		if got := roundTrip(w, 2*Slow, nil); got != want {
			t.Fatalf("slow round %d took %d groups, not %d", i, got, want)
		}
	}
}

func TestStragglersNeitherFillNorNarrowAWindow(t *testing.T) {
	w, aTenth := NewWindow(500, Slow), func(nth int) bool { return nth%10 == 0 }
	straggler := w.tryEnter(1)
	for range 3 {
		roundTrip(w, Slow, aTenth)
	}
	if w.Leave(straggler, time.Minute); w.width != 500 {
		t.Errorf("a straggler has left a width of %v", w.width)
	}
	for i := range 100 {
		if got := roundTrip(w, Slow, aTenth); got < 375 {
			t.Fatalf("round %d took only %d groups", i, got)
		}
	}
}

func TestAFullWindowWaitsForRoomOrForTheEnd(t *testing.T) {
	w := NewWindow(0, Slow)
	ctx, cancel := context.WithCancel(t.Context())
	go w.Leave(w.Enter(ctx, 1000), 0)
	if w.Enter(ctx, 1000) == nil {
		t.Fatal("an empty window took no group")
	}
	if cancel(); w.Enter(ctx, 1) != nil {
		t.Error("a full window took a group")
	}
}
