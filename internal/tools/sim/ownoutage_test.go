package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// An edge goes out just before its neighbour returns. Neither is away for long enough to be replaced, but the two times together are.
func TestANodesOwnOutageDoesNotCountAgainstAPeer(t *testing.T) {
	t.Parallel()
	const groups, outage = 200, 20 * time.Second
	for _, paused := range []bool{true, false} {
		w := newWorld(calm(smallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
		s, owner := &stage{world: w}, w.byName["e4"]
		lookups := func() (calls uint64) {
			for _, m := range s.allOf(member.Regional) {
				calls += m.status().Messages["call"]
			}
			return calls
		}
		failure := w.try(func() {
			w.found()
			s.pass(6 * time.Second)
			for range groups {
				s.g = w.addGroup("kv", call.Strict)
				s.stranger().must(s.put(), owner, progressWithin)
			}
			s.pass(time.Minute)
			info, _ := w.inspect(owner, s.g)
			peer, before := w.byName[info.Replicas[1]], lookups()
			peerReturns := s.isolate(peer)
			s.stranger().must(s.put(), owner, progressWithin)
			s.pass(outage)
			leave := func() func() { return s.isolate(owner) }
			if paused {
				leave = owner.pause
			}
			ownerReturns := leave()
			peerReturns()
			s.pass(outage)
			peerReturns = s.isolate(peer)
			ownerReturns()
			s.pass(5 * time.Second)
			peerReturns()
			s.pass(outage)
			if repairs, asked := owner.status().Counters.Repairs, lookups()-before; repairs > 0 || asked > groups/2 {
				w.failf("%d groups were repaired, and the directory was asked %d times", repairs, asked)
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
		w := newWorld(calm(smallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
		s, owner := &stage{world: w}, w.byName["e4"]
		failure := w.try(func() {
			w.found()
			s.pass(6 * time.Second)
			s.g = w.addGroup("kv", call.Strict)
			s.stranger().must(s.put(), owner, progressWithin)
			info, _ := w.inspect(owner, s.g)
			s.isolate(w.byName[info.Replicas[1]])
			s.stranger().must(s.put(), owner, progressWithin)
			leave := func() func() { return s.isolate(owner) }
			if paused {
				leave = owner.pause
			}
			for range 6 {
				s.pass(15 * time.Second)
				returns := leave()
				s.pass(3 * time.Second)
				returns()
			}
			if owner.status().Counters.Repairs == 0 {
				w.failf("the group still has its voter on a node that was silent for 90 s of its time")
			}
		})
		if failure != "" {
			t.Errorf("paused %v: %s", paused, failure)
		}
	}
}
