package placement

import (
	"testing"
	"time"

	"tagalong/internal/member"
)

func TestSteadyRoundTripsSeldomVoidTheLayoutsAndAChangeSoonDoes(t *testing.T) {
	p := NewPlanner(Follow, 1, allWell{})
	p.SetMembers([]member.Member{{ID: 1}, {ID: 2}})
	fitsIn := func(pings int, trip time.Duration) int {
		before := p.fits
		for range pings {
			p.Observe(2, trip, 0)
		}
		return p.fits - before
	}
	fitsIn(2048, 4*time.Millisecond)
	if fits := fitsIn(4096, 4*time.Millisecond); fits != 4 {
		t.Errorf("4,096 like pings made %d fits", fits)
	}
	if fitsIn(2*gaugeWindow, 9*time.Millisecond) == 0 || p.RoundTrip(1, 2) != 9*time.Millisecond {
		t.Errorf("a longer path passes for %v", p.RoundTrip(1, 2))
	}
	fits := 0
	for i := range 128 {
		fits += fitsIn(2*gaugeWindow, time.Duration(4+i%2*5)*time.Millisecond)
	}
	if fits > 4 {
		t.Errorf("a gauge that wavers made %d fits in 2,048 pings", fits)
	}
}
