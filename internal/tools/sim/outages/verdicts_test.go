package outages

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestABusyEdgesOutageIsHiddenSooner(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6", 1)
	l.Must(t, func() {
		if took := l.Outages(500, 1); took[len(took)-1] > 50*ms {
			l.Failf("the first answers came after %v", took)
		}
	})
}

// These two edges' standby has no voter, so its calls race its verdict to the successor. A tick there comes between them in one outage of twelve.
func TestASuccessorTakesUpTheStandbysVerdict(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := stage.NewLoaded("far-6", seed)
			l.Must(t, func() {
				for _, cell := range slices.Repeat(l.Edges[1:3], 3) {
					if took := l.Outage(cell, 500, l.Populate(cell, 1)[0], func() {}); took > 50*ms {
						l.Failf("a quiet group of %s answers after %v", cell.Name, took)
					}
				}
			})
		})
	}
}

func TestAnOutageJustAfterAWriteIsHiddenAsSoon(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6", 1)
	l.Must(t, func() {
		for i, cell := range slices.Repeat(l.Edges[1:3], 6) {
			p := l.Populate(cell, 1)[0]
			write := func() {
				l.Send(cell, call.Request{Group: p.Group, Method: "add", Argument: []byte(`{"key":"n","n":1}`)}, func(call.Reply) {})
				l.Pass(time.Duration(1+i/2) * ms)
			}
			if took := l.Outage(cell, 500, p, write); took > 50*ms {
				l.Failf("the group answers after %v", took)
			}
		}
	})
}

func TestACollectorsPausesAreNoOutages(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6", 1)
	l.Must(t, func() {
		l.Stall(time.Second, ms, 8*ms)
		if got := l.Play(300, 2*time.Second); got.Verdicts > 0 {
			l.Failf("%d verdicts", got.Verdicts)
		}
	})
}

func TestAnEdgeWhoseCallsStopIsNotSuspected(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6", 1)
	l.Must(t, func() {
		suspicions := func() (n uint64) {
			for _, m := range l.Machines {
				n += stage.Status(m).Messages["suspect"]
			}
			return n
		}
		before := suspicions()
		stop := l.Offer(l.Edges, 500, func(*sim.Machine, time.Duration) {})
		l.Pass(time.Second)
		stop()
		l.Pass(5 * time.Second)
		if n := suspicions() - before; n > 0 {
			l.Failf("%d warnings", n)
		}
	})
}

func TestSlowSyncsAreNoCauseToHedge(t *testing.T) {
	t.Parallel()
	var frames []float64
	for _, name := range []string{"far-6-dense", "far-6-dense-2ms"} {
		l := stage.NewLoaded(name, 1)
		l.Must(t, func() {
			got := l.Play(300, time.Second)
			frames = append(frames, float64(got.Frames)/float64(got.Calls))
		})
	}
	if frames[1] > 1.15*frames[0] {
		t.Errorf("a call takes %.1f frames with quick syncs, and %.1f with slow ones", frames[0], frames[1])
	}
}

func TestLostPacketsMakeFewCallsLate(t *testing.T) {
	t.Parallel()
	for _, weather := range []struct {
		loss      float64
		lasts     time.Duration
		oneLateIn int
	}{{0.01, 4 * time.Second, 400}, {0.02, 2 * time.Second, 200}} {
		l := stage.NewLoaded("far-9", 1)
		l.Must(t, func() {
			l.LosePackets(weather.loss)
			if lossy := l.Play(200, weather.lasts); lossy.Late > lossy.Calls/weather.oneLateIn {
				l.Failf("with a loss of %v, %d of %d calls were late", weather.loss, lossy.Late, lossy.Calls)
			}
		})
	}
}
