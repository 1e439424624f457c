package consensus

import (
	"slices"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func awaitVerdict(s *stage.Stage, at, about *sim.Machine) {
	s.Await(sim.ProgressWithin, func() string {
		if !slices.Contains(stage.Status(at).Down, about.Name) {
			return at.Name + " has no verdict on " + about.Name
		}
		return ""
	})
}

// awaitSecondHand waits until a holds what c does.
func awaitSecondHand(s *stage.Stage) {
	s.Await(time.Second, func() string {
		if s.A.Disk.VoterOf(s.G.Group).Header.Position != s.C.Disk.VoterOf(s.G.Group).Header.Position {
			return "the voter that is back isn't caught up"
		}
		return ""
	})
}

// missWrite has a go out, and miss what a write does.
func missWrite(s *stage.Stage, write func()) (back func()) {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Pass(2 * time.Second)
	back = s.Isolate(s.A)
	awaitVerdict(s, s.Owner, s.A)
	awaitVerdict(s, s.C, s.A)
	write()
	return back
}

// commitAtSecondHand has the owner count a, which has the write from c. No other voter has it.
func commitAtSecondHand(s *stage.Stage, beforeWrite func()) {
	var heard func()
	back := missWrite(s, func() {
		beforeWrite()
		s.Drop(stage.Anyone, s.D, wire.Update)
		s.Drop(stage.Anyone, s.B, wire.Update)
		heard = s.Drop(s.Owner, s.A, wire.Update)
		s.Begin(s.Owner, s.Put())
		s.Pass(50 * ms)
	})
	s.Drop(s.Owner, s.C)
	awaitVerdict(s, s.C, s.Owner)
	back()
	awaitSecondHand(s)
	heard()
	s.Pass(time.Second)
}

var _ = Stories.Tell(
	stage.Story{Name: "a voter comes back as the owner goes out, and is caught up at second hand", Kind: stage.Strict, Play: func(s *stage.Stage) {
		back := missWrite(s, func() { s.Do(s.Owner, s.Put()) })
		s.Isolate(s.Owner)
		back()
		awaitSecondHand(s)
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}},

	stage.Story{Name: "a state comes at second hand after its voter has promised a later ballot", Kind: stage.Strict, Play: func(s *stage.Stage) {
		back := missWrite(s, func() {
			s.Drop(s.Owner, s.D, wire.Update)
			s.Drop(s.Owner, s.B, wire.Update)
			s.Begin(s.Owner, s.Put())
			s.Pass(50 * ms)
		})
		s.Isolate(s.Owner)
		deliver := s.Delay(s.C, s.A, wire.Update, back)
		s.Drop(stage.Anyone, s.C)
		s.MustWriteAt(s.D, sim.FailOverWithin)
		deliver()
		s.Pass(100 * ms)
		s.LeaveTo(s.A, s.D, s.B)
	}},

	stage.Story{Name: "a write is held only at second hand, and the two disks that it came from go back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		var owner, c *sim.Disk
		commitAtSecondHand(s, func() { owner, c = s.Owner.Disk.AfterCrash(0), s.C.Disk.AfterCrash(0) })
		s.Blind = true
		s.Owner.ReplaceDisk(owner)
		s.C.ReplaceDisk(c)
		s.Heal()
		s.Drop(s.A, stage.Anyone, wire.Polled, wire.Promise, wire.Prepare)
		s.Owner.Start()
		s.C.Start()
		for range 30 {
			s.D.Campaign(s.G)
			s.Begin(s.D, s.Dump())
			s.Pass(100 * ms)
		}
	}, Catches: []string{"a voter is no witness at second hand"}},

	stage.Story{Name: "the only voter that holds a bid loses its disk, and the promises to it are forgotten", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		s.Drop(s.A, s.B, wire.Prepare, wire.Update)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Drop(s.B, stage.Anyone, wire.Prepare)
		back := s.Drop(s.B, s.C)
		awaitVerdict(s, s.C, s.B)
		rejoin := s.CutFromOwner()
		frees := []func(){s.Once(s.A.StallDisk()), s.Once(s.D.StallDisk())}
		s.BidWith(s.Put())
		s.A.CrashKeeping(0)
		s.D.CrashKeeping(0)
		awaitVerdict(s, s.C, s.A)
		back()
		s.Pass(time.Second)
		s.C.ReplaceDisk(sim.NewDisk())
		s.C.Start()
		for _, free := range frees {
			free()
		}
		rejoin()
		s.A.Start()
		s.D.Start()
		s.Pass(2 * time.Second)
		s.Do(s.Owner, s.Put())
		s.LeaveTo(s.B, s.Owner)
	}, Catches: []string{"a bid is passed on before its promises are durable"}},
)
