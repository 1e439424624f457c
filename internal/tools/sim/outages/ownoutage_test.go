package outages

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// An edge goes out just before its neighbour returns. Neither is away for long enough to be replaced, but the two times together are.
func TestANodesOwnOutageDoesNotCountAgainstAPeer(t *testing.T) {
	t.Parallel()
	const groups, outage = 200, 20 * time.Second
	for _, paused := range []bool{true, false} {
		w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
		s, owner := &stage.Stage{World: w}, w.ByName["e4"]
		lookups := func() (calls uint64) {
			for _, m := range s.AllOf(member.Regional) {
				calls += stage.Status(m).Messages["call"]
			}
			return calls
		}
		failure := w.Try(func() {
			w.Found()
			s.Pass(6 * time.Second)
			for range groups {
				s.G = w.AddGroup("kv", call.Strict)
				s.Stranger().Must(s.Put(), owner, sim.ProgressWithin)
			}
			s.Pass(time.Minute)
			info, _ := w.Inspect(owner, s.G)
			peer, before := w.ByName[info.Replicas[1]], lookups()
			peerReturns := s.Isolate(peer)
			s.Stranger().Must(s.Put(), owner, sim.ProgressWithin)
			s.Pass(outage)
			leave := func() func() { return s.Isolate(owner) }
			if paused {
				leave = owner.Pause
			}
			ownerReturns := leave()
			peerReturns()
			s.Pass(outage)
			peerReturns = s.Isolate(peer)
			ownerReturns()
			s.Pass(5 * time.Second)
			peerReturns()
			s.Pass(outage)
			if repairs, asked := stage.Status(owner).Counters.Repairs, lookups()-before; repairs > 0 || asked > groups/2 {
				w.Failf("%d groups were repaired, and the directory was asked %d times", repairs, asked)
			}
		})
		if failure != "" {
			t.Errorf("paused %v: %s", paused, failure)
		}
	}
}

// An owner that is never up for 35 s in a row still replaces a peer that has gone for good.
func TestANodeThatKeepsGoingOutStillFindsAPeerLost(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
		s, owner := &stage.Stage{World: w}, w.ByName["e4"]
		failure := w.Try(func() {
			w.Found()
			s.Pass(6 * time.Second)
			s.G = w.AddGroup("kv", call.Strict)
			s.Stranger().Must(s.Put(), owner, sim.ProgressWithin)
			info, _ := w.Inspect(owner, s.G)
			s.Isolate(w.ByName[info.Replicas[1]])
			s.Stranger().Must(s.Put(), owner, sim.ProgressWithin)
			leave := func() func() { return s.Isolate(owner) }
			if paused {
				leave = owner.Pause
			}
			for range 6 {
				s.Pass(15 * time.Second)
				returns := leave()
				s.Pass(3 * time.Second)
				returns()
			}
			if stage.Status(owner).Counters.Repairs == 0 {
				w.Failf("the group still has its voter on a node that was silent for 90 s of its time")
			}
		})
		if failure != "" {
			t.Errorf("paused %v: %s", paused, failure)
		}
	}
}
