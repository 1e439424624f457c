package moves

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// forgetEveryWitness has a group born on two voters and moved, with the third out of reach throughout. The first then loses its disk,
// which had the only stored count about the second and the only news for the third. The second goes back to before the birth.
func forgetEveryWitness(s *stage.Stage, secondStays bool) {
	voters := s.SpareOn(s.Owner, s.A, s.D)
	first, second, third := voters[0], voters[1], voters[2]
	s.Pass(time.Second)
	before, back := second.Disk.AfterCrash(0), s.Isolate(third)
	strangers := s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool {
		return from == second && to != first || to == second && from != first
	}}))
	s.Stranger().Must(s.Put(), first, sim.ProgressWithin)
	next := []*sim.Machine{s.C, s.B, s.ByName["r1"]}
	if secondStays {
		next[1] = second
	}
	for _, owner := range []*sim.Machine{first, next[0]} {
		s.Await(sim.ProgressWithin, func() string {
			s.Voter(s.G, owner, next[1], next[2])
			s.Pass(300 * ms)
			if voter := owner.Disk.VoterOf(s.G.Group); voter == nil || voter.Unsettled() {
				return "the group doesn't move"
			}
			return s.StaleDirectory(s.G, []string{owner.Name, next[1].Name, next[2].Name})
		})
	}
	s.Pass(time.Second)
	second.Crash()
	first.ReplaceDisk(sim.NewDisk())
	first.Start()
	s.Pass(3 * time.Second)
	strangers()
	apart := s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool {
		return slices.Contains(voters[1:], from) && to == next[0] || slices.Contains(voters[1:], to) && from == next[0]
	}}))
	s.Drop(stage.Anyone, third, wire.Release, wire.Changes, wire.Answer, wire.Offer, wire.Hint, wire.Owners) // or it would know better
	second.ReplaceDisk(before)
	second.Start()
	back()
	s.Pass(time.Second)
	first.Crash()
	for _, entry := range []*sim.Machine{third, second, third} {
		s.Do(entry, s.Dump())
	}
	apart()
}

var _ = Stories.Tell(stage.Story{Name: "a minted name is called where the directory has yet to hear of it", Kind: stage.Strict, Play: func(s *stage.Stage) {
	voters := s.SpareOnThree()
	s.Hush(voters[:2]...)
	s.Isolate(s.B)
	s.Stranger().Must(s.Put(), s.Owner, sim.ProgressWithin)
	s.Drop(s.C, s.Owner)
	s.Drop(s.C, s.A)
	s.Sleep(20 * time.Minute) // so that entries ask the directory first
	for range 3 {
		s.Do(s.C, s.Put())
	}
	s.Do(s.C, s.Dump())
}, Catches: []string{"directory's miss makes another group of a minted name"}},

	stage.Story{Name: "a minted name is called at a node that has yet to learn the key", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Drop(stage.Anyone, s.C, wire.Changes)
		voters := s.SpareOnThree()
		s.Hush(voters[:2]...)
		s.Stranger().Must(s.Put(), voters[0], sim.ProgressWithin)
		s.Do(s.C, s.Dump())
	}, Catches: []string{"name is taken as chosen for want of the key"}},

	stage.Story{Name: "a name is minted by another cluster", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Mint(s.Owner, "kv")
		foreign := minted.Birth{Level: call.Strict, Voters: []state.VoterID{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 1}, {Node: 3, Incarnation: 1}}}
		s.G = s.AddNamed(foreign.Name([]byte("its key"), "kv", "g").Public(), call.Strict)
		s.Stranger().Must(s.Put(), s.C, sim.ProgressWithin)
	}, Catches: []string{"any name passes for minted"}},

	stage.Story{Name: "a minted group is left alone after its first call", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		s.Stranger().Must(s.Put(), voters[0], sim.ProgressWithin)
		s.Restart(voters[0])
		s.Await(sim.ProgressWithin, func() string {
			return s.StaleDirectory(s.G, []string{voters[0].Name, voters[1].Name, voters[2].Name})
		})
	}, Catches: []string{"minted group is taken for listed"}},

	stage.Story{Name: "a minted group is listed at once, though its owner has died", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		s.Hush(voters[0])
		s.Stranger().Must(s.Put(), voters[0], sim.ProgressWithin)
		voters[0].Crash()
		if names, err := s.List(s.C); !slices.Contains(names, s.G.Name) {
			s.Failf("the list is %q: %v", names, err)
		}
	}, Catches: []string{"list has no roll call", "only the first lane answers a roll call"}},

	stage.Story{Name: "a first voter forgets a minted group that has left it, and no witness is left", Kind: stage.Strict, Play: func(s *stage.Stage) {
		forgetEveryWitness(s, false)
	}},

	stage.Story{Name: "two first voters forget a minted group that has left them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.B, s.ByName["r1"], s.ByName["r2"])
		s.SpareOn(s.Owner, s.A, s.D)
		s.Pass(time.Second)
		copies := []*sim.Disk{s.Owner.Disk.AfterCrash(0), s.A.Disk.AfterCrash(0)}
		s.Isolate(s.D)
		s.Stranger().Must(s.Put(), s.Owner, sim.ProgressWithin)
		s.MoveOff(s.A, s.C, s.B, s.ByName["r1"])
		s.LeaveOnly(s.Owner, s.A, s.D)
		s.Blind = true
		s.A.Crash()
		s.PutBack(s.Owner, copies[0])
		s.PutBack(s.A, copies[1])
		for range 4 {
			s.Do(s.D, s.Dump())
			s.D.Campaign(s.G)
		}
	}, Catches: []string{"old disk bears a minted name again"}},

	stage.Story{Name: "a first voter forgets a minted group that has kept it, and no witness is in reach", Kind: stage.Strict, Play: func(s *stage.Stage) {
		forgetEveryWitness(s, true)
	}, Catches: []string{"vetted voter joins an earlier config"}},

	stage.Story{Name: "a name is first used when two of its nodes have been drained", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		s.SetStanding(member.Draining, voters[:2]...)
		s.Await(sim.RepairWithin, s.Weakness)
		s.Stranger().Must(s.Put(), s.C, sim.ProgressWithin)
		if voters[0].Disk.VoterOf(s.G.Group) != nil || voters[1].Disk.VoterOf(s.G.Group) != nil {
			s.Failf("the group was born on nodes that may be removed together")
		}
		s.SetStanding(member.Active, voters[:2]...)
	}, Catches: []string{"minted name is born on drained nodes"}},

	stage.Story{Name: "a name is first used when one of its nodes has been drained", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		s.Nemesis.Drained = voters[1]
		s.Demand("draining", func(at *node.Node, done func(*call.Error)) { at.SetStanding(voters[1].Name, member.Draining, done) })
		s.Await(sim.RepairWithin, s.Weakness)
		s.Stranger().Must(s.Put(), voters[0], sim.ProgressWithin)
		s.Pass(time.Second)
		s.Await(sim.RepairWithin, func() string {
			if voters[1].Disk.VoterOf(s.G.Group) != nil {
				return "the drained node keeps a voter"
			}
			return ""
		})
	}},

	stage.Story{Name: "a name is first used between the losses of two of its disks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.SpareOnThree()
		for _, m := range voters[1:] {
			m.ReplaceDisk(sim.NewDisk())
			m.Start()
			s.Pass(time.Second)
			s.Await(sim.RepairWithin, s.Weakness)
			if m == voters[1] {
				voters[2].Crash()
				s.CallAt(voters[0], stage.Invoking(s.G.Group, "dump", "{}", ""))
			}
		}
	}, Catches: []string{"minted name is born with no disk to spare"}},

	stage.Story{Name: "a name is first used after every node has restarted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOnThree()
		for _, m := range s.Machines {
			s.Restart(m)
		}
		s.Stranger().Must(s.Put(), sim.Pick(s.Rand, s.Machines...), sim.ProgressWithin)
	}},
)
