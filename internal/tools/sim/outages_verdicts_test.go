package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestABusyEdgesOutageIsHiddenSooner(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6", 1)
	l.must(t, func() {
		if took := l.outages(500, 1); took[len(took)-1] > 50*ms {
			l.failf("the first answers came after %v", took)
		}
	})
}

// These two edges' standby has no voter, so its calls race its verdict to the successor. A tick there comes between them in one outage of twelve.
func TestASuccessorTakesUpTheStandbysVerdict(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLoaded("far-6", seed)
			l.must(t, func() {
				for _, cell := range slices.Repeat(l.edges[1:3], 3) {
					if took := l.outage(cell, 500, l.populate(cell, 1)[0], func() {}); took > 50*ms {
						l.failf("a quiet group of %s answers after %v", cell.Name, took)
					}
				}
			})
		})
	}
}

func TestAnOutageJustAfterAWriteIsHiddenAsSoon(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6", 1)
	l.must(t, func() {
		for i, cell := range slices.Repeat(l.edges[1:3], 6) {
			p := l.populate(cell, 1)[0]
			write := func() {
				l.send(cell, call.Request{Group: p.group, Method: "add", Argument: []byte(`{"key":"n","n":1}`)}, func(call.Reply) {})
				l.pass(time.Duration(1+i/2) * ms)
			}
			if took := l.outage(cell, 500, p, write); took > 50*ms {
				l.failf("the group answers after %v", took)
			}
		}
	})
}

func TestACollectorsPausesAreNoOutages(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6", 1)
	l.must(t, func() {
		l.stall(time.Second, ms, 8*ms)
		if got := l.play(300, 2*time.Second); got.verdicts > 0 {
			l.failf("%d verdicts", got.verdicts)
		}
	})
}

func TestAnEdgeWhoseCallsStopIsNotSuspected(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6", 1)
	l.must(t, func() {
		suspicions := func() (n uint64) {
			for _, m := range l.machines {
				n += m.status().Messages["suspect"]
			}
			return n
		}
		before := suspicions()
		stop := l.offer(l.edges, 500, func(*machine, time.Duration) {})
		l.pass(time.Second)
		stop()
		l.pass(5 * time.Second)
		if n := suspicions() - before; n > 0 {
			l.failf("%d warnings", n)
		}
	})
}

func TestSlowSyncsAreNoCauseToHedge(t *testing.T) {
	t.Parallel()
	var frames []float64
	for _, name := range []string{"far-6-dense", "far-6-dense-2ms"} {
		l := newLoaded(name, 1)
		l.must(t, func() {
			got := l.play(300, time.Second)
			frames = append(frames, float64(got.frames)/float64(got.calls))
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
		l := newLoaded("far-9", 1)
		l.must(t, func() {
			l.losePackets(weather.loss)
			if lossy := l.play(200, weather.lasts); lossy.late > lossy.calls/weather.oneLateIn {
				l.failf("with a loss of %v, %d of %d calls were late", weather.loss, lossy.late, lossy.calls)
			}
		})
	}
}

var _ = outagesStories.tell(story{"the twin of a doubled frame comes after a restart", strict, func(s *stage) {
	s.net.lossy = true
	for range 4 * 32 {
		s.do(s.c, s.put())
	}
	var frames [][]byte
	s.net.tap = func(from, to *machine, frame []byte) {
		if from == s.c && to == s.owner {
			frames = append(frames, bytes.Clone(frame))
		}
	}
	s.do(s.c, s.put())
	s.net.tap = nil
	s.isolate(s.owner)
	s.restart(s.owner)
	p := s.owner.process
	for _, frame := range frames {
		p.post(func() { p.node.Receive(s.c.Name, frame) })
	}
	s.pass(10 * ms)
	if n := s.owner.status().Messages["call"]; n > 0 || len(frames) < 2 {
		s.failf("of %d frames for the last run, %d calls reached the next", len(frames), n)
	}
}, []string{"doubled frame reaches two runs"}})
