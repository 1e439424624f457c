package consensus

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a voter is left with the end of a move that the group has since turned back from", Kind: stage.Strict, Play: func(s *stage.Stage) {
		config := func(m *sim.Machine) uint64 { return m.Disk.VoterOf(s.G.Group).Header.Config.Number }
		s.Remember()
		last := config(s.Owner) + 2
		s.Voter(s.G, s.A, s.C, s.D)
		s.Within(3*time.Second, func() bool { return config(s.A) == last })
		back := s.Isolate(s.A)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.Pass(2 * time.Second)
		s.Drop(s.A, s.Owner)
		s.Drop(s.A, s.B)
		back()
		s.Restart(s.A)
		s.Pass(5 * time.Second)
		s.A.Campaign(s.G)
		s.Pass(time.Second)
		s.Heal()
		s.Pass(time.Second)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.Pass(time.Second)
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}},

	stage.Story{Name: "a voter that is behind keeps being evicted, and the nearest that is ahead reaches no quorum", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.MemoryBytes = 1
		s.Restart(s.A)
		s.Pass(2 * time.Second)
		behind := s.Drop(s.Owner, s.A, wire.Update)
		s.Do(s.Owner, s.Put())
		s.Pass(time.Second)
		s.Isolate(s.Owner)
		behind()
		for _, m := range []*sim.Machine{s.C, s.B} {
			s.Drop(s.D, m)
			s.Drop(m, s.D)
		}
		unasked := s.Drop(s.D, s.A, wire.Prepare)
		s.D.Campaign(s.G) // so that it knows whom it can't reach, and doesn't stand again
		s.Pass(time.Second)
		unasked()
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}, Catches: []string{"evicted voter always asks the nearest", "voter waits for a ballot below its own"}},

	stage.Story{Name: "a birth is held up until one of its disks has been lost and repaired", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		// Its shard must exist, and the entry know the way there.
		sibling := s.G.Group
		for i := 0; i == 0 || directory.Parent(state.GroupOf(sibling)) != directory.Parent(state.GroupOf(s.G.Group)); i++ {
			sibling.Name = strconv.Itoa(i)
		}
		s.CallAt(s.C, call.Request{Group: sibling, Method: "put", Argument: sim.Encode(s.Put().Arg), ID: s.TimedID(0)})
		birth := stage.Link(s.C, stage.Anyone, true, []wire.Kind{wire.Consultation, wire.Call})
		late := s.Once(s.Sever(birth))
		s.Begin(s.C, s.Put())
		s.Pass(200 * ms)
		birth.Blocks = func(_, _ *sim.Machine) bool { return false }
		s.Restart(s.C)
		s.D.ReplaceDisk(sim.NewDisk())
		s.D.Start()
		s.Pass(time.Second)
		s.Await(sim.RepairWithin, s.Weakness)
		late()
		s.Pass(time.Second)
		s.Await(sim.RepairWithin, s.Weakness)
		s.Isolate(s.C, s.A) // two of its five
		s.MustWriteAt(s.B, sim.FailOverWithin)
	}, Catches: []string{"late birth names a lost disk"}},
)
