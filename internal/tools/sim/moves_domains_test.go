package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
)

// mustOutlive demands that, once all looks well, groups are served and born and the root is changed without some machines.
func (s *stage) mustOutlive(entry *machine, lost ...*machine) {
	s.pass(time.Second)
	s.await(repairWithin, s.weakness)
	s.isolate(lost...)
	s.pass(time.Second)
	if err := s.command(entry, deployment("score", 0)); err != nil {
		s.failf("a deploy fails: %v", err)
	}
	s.addNamed(s.nameInShardOf(s.g), s.g.level)
	for _, s.g = range slices.Clone(s.groups) {
		s.mustWriteAt(entry, failOverWithin)
	}
	s.heal()
}

var _ = movesStories.tell(
	story{"a regional is moved to another's domain", strict, func(s *stage) {
		r1, r2 := s.byName["r1"], s.byName["r2"]
		s.addRegional("r4", "hall4", "m0")
		s.settleOn(r1, r2, s.b)
		s.stopCleanly(r2)
		r2.Domain = r1.Domain
		r2.start()
		s.mustOutlive(s.c, r1, r2)
	}, nil},

	story{"a regional joins in a third domain", strict, func(s *stage) {
		r1, r2 := s.byName["r1"], s.byName["r2"]
		s.stopCleanly(r2)
		r2.Domain = r1.Domain
		r2.start()
		s.pass(10 * time.Second)
		s.addRegional("r4", "hall4", "m0")
		s.mustOutlive(s.c, r1, r2)
	}, []string{"majority stays in its domain"}},

	story{"a metro's only regional is out for long enough to lose its voters", strict, func(s *stage) {
		east, south := s.addRegional("east", "east", "m1"), s.addRegional("south", "south", "m2")
		s.pass(5 * time.Second)
		east.crash()
		s.pass(50 * time.Second)
		east.start()
		s.pass(3 * time.Second)
		s.groups = nil // which needn't outlive a metro
		s.mustOutlive(south, s.machines[:7]...)
	}, []string{"system groups stay where a repair has put them"}},
)

func TestGroupsGoBackWithinTheBudgetOfMoves(t *testing.T) {
	const groups, mostAtOnce = 600, 100 + 200 // a burst, and a second's budget
	playIn(t, smallCity(city.Near, 1, 3, 2, 1), func(s *stage) {
		s.found()
		s.addGroup("kv", call.Strict)
		home, neighbour := s.byName["e1"], s.byName["e2"]
		callAll := func(entry *machine, wait time.Duration) {
			for i := range groups {
				request := invoking(named("kv", "p"+strconv.Itoa(i)), "add", `{"key":"n","n":1}`, "")
				entry.process.post(func() { entry.process.node.Call(request, func(call.Reply) {}) })
				s.pass(ms)
			}
			s.pass(wait)
		}
		moves := func() uint64 { return ask(neighbour.process, (*node.Node).Status).Counters.Moves }
		callAll(home, 3*time.Second)
		resume := home.pause()
		s.pass(time.Second)
		callAll(neighbour, time.Second)
		resume()
		s.pass(4 * time.Second)
		if callAll(home, 400*ms); moves() > mostAtOnce {
			s.failf("%d groups go back in a second", moves())
		}
		for range 6 {
			callAll(home, 400*ms)
		}
		if moves() < groups*9/10 {
			s.failf("only %d groups go back", moves())
		}
	})
}
