package disks

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// fiveEdges adds one to the stage's four.
func fiveEdges(s *stage.Stage) []*sim.Machine {
	profile := s.D.Profile
	profile.Name, profile.Domain = "e5", "hub5"
	s.AddMachine(profile).Start()
	s.Await(sim.ProgressWithin, s.Weakness)
	return s.AllOf(member.Edge)
}

// awaitLevel makes no call, since any would catch the replica up.
func awaitLevel(s *stage.Stage, owner, behind *sim.Machine) {
	written := owner.Disk.VoterOf(s.G.Group).Header.Position
	s.Await(sim.ProgressWithin, func() string {
		voter := behind.Disk.VoterOf(s.G.Group)
		return unless(voter != nil && !voter.Header.Position.Less(written), behind.Name+" stays behind")
	})
}

var _ = Stories.Tell(
	stage.Story{Name: "every voter is lost, and the group goes on from its backstop", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := fiveEdges(s)
		g := countOn(s, call.Strict, append(edges, s.B)...)
		edges[0].Crash()
		for range 3 {
			s.AddOne(g, edges[1])
			s.Pass(500 * time.Millisecond)
		}
		s.Pass(2500 * time.Millisecond)
		for _, m := range edges {
			m.Crash()
		}
		s.WriteOff(edges...)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "at "+s.B.Name)
		s.AddOne(g, s.B)
		for _, m := range edges {
			m.Start()
			s.SetStanding(member.Active, m)
		}
	}, Catches: []string{"a backstop is sent no writes", "a backstop's updates gather for ever"}},

	stage.Story{Name: "a lost group's backstop starts without its volume", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "hall4", "m0")
		edges := fiveEdges(s)
		g := countOn(s, call.Strict, append(edges, s.B)...)
		s.Pass(3 * time.Second)
		for _, m := range edges {
			m.Crash()
		}
		s.WriteOff(edges...)
		mount := s.B.StartUnmounted()
		s.Pass(20 * time.Second)
		mustRefuseOne(s, "a replica to recover from", s.RemoveDead(s.ByName["r4"], s.B))
		mount()
		s.Pass(10 * time.Second)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "at "+s.B.Name)
		s.AddOne(g, s.B)
		for _, m := range edges {
			m.Start()
			s.SetStanding(member.Active, m)
		}
	}, Catches: []string{"a lost group's replica may go"}},

	stage.Story{Name: "two voters and their backstop are cut off from the other three", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.Isolate(edges[0], edges[1], s.B)
		for _, entry := range []*sim.Machine{edges[0], s.B, edges[1]} {
			entry.Bid(s.G)
			s.Pass(time.Second)
			s.MustWriteAt(edges[2], sim.FailOverWithin)
		}
	}},

	stage.Story{Name: "a backstop is drained, and the next one loses its disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "hall4", "m0")
		edges := fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		if !s.Drain(s.B, sim.RepairWithin) {
			s.Failf("the drain doesn't end")
		}
		info, _ := s.Inspect(edges[0], s.G)
		s.LoseInTurn(s.ByName[info.Backstop])
	}},

	stage.Story{Name: "a backstop is the only replica in reach", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		for _, m := range edges {
			m.Crash()
		}
		s.Pass(20 * time.Second)
		if spare := askToLose(s, s.ByName["r1"], s.B); spare.CanLose {
			s.Failf("it can be lost: %+v", spare)
		}
	}, Catches: []string{"a group's last replica may go if it is a backstop"}},

	stage.Story{Name: "a backstop dies, the voters' machines crash, and one of them stays out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "hall4", "m0")
		edges := fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.B.Crash()
		for _, m := range edges {
			s.Restart(m)
		}
		s.MustWriteAt(edges[0], sim.ProgressWithin)
		s.Pass(25 * time.Second)
		edges[3].Crash()
		for until := s.Now + 25*time.Second; s.Now < until; s.Pass(5 * time.Second) {
			s.MustWriteAt(edges[0], sim.FailOverWithin)
		}
	}, Catches: []string{"a dropped backstop passes for a witness"}},

	stage.Story{Name: "a backstop dies, two voters' machines crash, and a move keeps a third that is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r4, edges := s.AddRegional("r4", "hall4", "m0"), fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.B.Crash()
		s.Restart(edges[0])
		s.Restart(edges[1])
		s.MustWriteAt(edges[0], sim.ProgressWithin)
		s.Pass(5 * time.Second)
		edges[3].Crash()
		s.Pass(time.Second)
		s.Voter(s.G, append(edges[:4:4], r4)...)
		s.Pass(3 * time.Second)
		s.MustWriteAt(edges[0], sim.FailOverWithin)
	}, Catches: []string{"a dropped backstop passes for a witness"}},

	stage.Story{Name: "a dead backstop is replaced after two voters' machines have crashed, and the owner dies before that is published", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r4, edges := s.AddRegional("r4", "hall4", "m0"), fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.KeepsMemory = false
		s.B.Crash()
		s.Restart(edges[1])
		s.Restart(edges[2])
		s.MustWriteAt(edges[0], sim.ProgressWithin)
		s.Pass(5 * time.Second)
		s.Drop(edges[0], stage.Anyone, wire.Call, wire.Consultation)
		s.Await(sim.ProgressWithin, func() string {
			s.Voter(s.G, append(edges, r4)...)
			s.Pass(time.Second)
			return unless(edges[1].Disk.VoterOf(s.G.Group).Header.Config.Backstop.Node == stage.ID(r4), "the backstop stays")
		})
		edges[0].Crash()
		s.MustWriteAt(edges[3], sim.FailOverWithin)
	}, Catches: []string{"a dropped backstop passes for a witness"}},

	stage.Story{Name: "an owner is cut off for a moment while its backstop's update gathers", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.Pass(3 * time.Second)
		s.MustWriteAt(edges[0], sim.FailOverWithin)
		back := s.Isolate(edges[0])
		s.Pass(4 * time.Second)
		back()
		awaitLevel(s, edges[0], s.B)
	}, Catches: []string{"a replica that is left behind stays behind"}},

	stage.Story{Name: "a backstop misses a write, and the next owner crashes as soon as it has taken over", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := fiveEdges(s)
		s.SettleOn(append(edges, s.B)...)
		s.Pass(3 * time.Second)
		s.B.Crash()
		s.Pass(2 * time.Second)
		s.MustWriteAt(edges[0], sim.FailOverWithin)
		s.Pass(4 * time.Second)
		written := edges[0].Disk.VoterOf(s.G.Group).Header.Version
		edges[1].Campaign(s.G)
		if !s.Within(time.Second, func() bool {
			return edges[0].Disk.VoterOf(s.G.Group).Header.Position.Ballot.Owner == member.IDOf(edges[1].Name)
		}) {
			s.Failf("the old owner doesn't follow the new")
		}
		edges[1].CrashKeeping(0)
		edges[1].Start()
		s.Pass(3 * time.Second)
		s.B.Start()
		s.Await(sim.ProgressWithin, func() string {
			return unless(s.B.Disk.VoterOf(s.G.Group).Header.Version >= written, "the backstop stays behind")
		})
	}, Catches: []string{"a takeover forgives a debt to a backstop"}},

	stage.Story{Name: "a voter misses a birth, and the owner restarts before it is back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := s.Spare(s.C)
		owner, absent := voters[0], voters[1]
		s.Remember()
		absent.Crash()
		s.Pass(2 * time.Second)
		s.MustWriteAt(owner, sim.FailOverWithin)
		s.Pass(3 * time.Second)
		s.Restart(owner)
		s.Pass(2 * time.Second)
		absent.Start()
		awaitLevel(s, owner, absent)
	}, Catches: []string{"a restart forgives all debts"}},

	stage.Story{Name: "an operator asks which nodes can be lost while a voter has yet to hear of a birth", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.C, s.D, s.ByName["r2"])
		s.SpareOnThree()
		s.A.Crash()
		s.Pass(2 * time.Second)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.Pass(3 * time.Second)
		s.Net.Loses = func(to *sim.Machine, frame []byte) bool { return to == s.A && bytes.Contains(frame, []byte(s.G.Name)) }
		s.A.Start()
		s.Pass(5 * time.Second)
		if spare := askToLose(s, s.ByName["r1"], s.Owner); spare.CanLose {
			s.Failf("one replica would be left, and the answer is %+v", spare)
		}
		s.Net.Loses = nil
		s.Await(sim.RepairWithin, func() string {
			s.Pass(time.Second)
			return unless(askToLose(s, s.ByName["r1"], s.Owner).CanLose, "the owner is never free")
		})
	}, Catches: []string{"a voter that has missed a birth is counted on"}},

	stage.Story{Name: "a voter becomes the backstop, and then a voter again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := fiveEdges(s)
		for _, voters := range [][]*sim.Machine{append(edges, s.B), {edges[2], s.B, edges[3]}} {
			s.SettleOn(voters...)
			s.MustWriteAt(s.B, sim.FailOverWithin)
		}
	}},
)
