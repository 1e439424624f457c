package moves

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var mortalSeeds = flag.Uint64("sim.mortal", 12, "how many seeds end groups under faults")

func TestGroupsEndUnderFaultsAndLeaveNothing(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *mortalSeeds; seed++ {
		rng := rand.New(rand.NewPCG(seed, 2))
		p := sim.DrawPlan(rng)
		p.Lanes, p.WrongClocks, p.MaxSteps = sim.LanesOf(seed), false, 2e7
		p.Faults = append(slices.DeleteFunc(p.Faults, func(name string) bool {
			return slices.Contains([]string{"upgrade", "step clock", "long night", "remove"}, name)
		}), "crash")
		s := &stage.Stage{World: sim.NewWorld(p, rng, stage.TraceOf(seed))}
		if failure := s.Try(func() { endGroupsUnderFaults(s) }); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

// Each group gets one request, over and over.
func endGroupsUnderFaults(s *stage.Stage) {
	s.Found()
	s.AddGroup("kv", call.Strict)
	span := sim.Between(s.Rand, time.Second, 4*time.Second)
	level := sim.Pick(s.Rand, call.Strict, call.Strict, call.Bounded, call.Causal)
	s.DeployBrief("kv", level, span)
	var groups []call.Group
	for range 12 {
		groups = append(groups, s.MintBrief(sim.Pick(s.Rand, s.Machines...)))
	}
	s.Nemesis.Begin(s.World)
	for _, g := range groups {
		began, ended := s.Now+s.UpTo(s.Length), false
		for range 12 {
			s.After(began-s.Now+s.UpTo(3*span), func() {
				entry, late := sim.Pick(s.Rand, s.Machines...), ended
				s.Send(entry, stage.FirstAdd(g), func(reply call.Reply) {
					gone := reply.Err != nil && strings.Contains(reply.Err.Detail, "was deleted")
					ran := reply.Err == nil && reply.Saved != call.SavedLocal
					if ended = ended || gone; gone && s.Now < began+span-time.Second/2 || ran && (late || !strings.Contains(string(reply.Result), `"count":1`)) {
						s.Failf("%s gives %s, %v after %v of its %v", g, reply.Result, reply.Err, s.Now-began, span)
					}
				})
				if s.Chance(0.2) {
					s.Nemesis.Anywhere("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, entry.Name, done) })
				}
			})
		}
	}
	s.Pass(s.Length)
	s.Nemesis.Heal()
	s.Pass(3*span + call.DefaultTimeout)
	for _, g := range groups {
		s.CallAt(s.ByName["r1"], stage.FirstAdd(g)) // in case none has reached it
	}
	for _, g := range groups {
		s.MustEnd(g)
	}
	s.Outlive(groups...)
	for _, g := range groups {
		s.MustRefuse(stage.FirstAdd(g))
	}
}
