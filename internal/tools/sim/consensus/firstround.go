package consensus

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A minted birth leaves before its owner has synced it, and commits before any stored count is stored.

// bearOnTwo has a minted group commit its first write on the owner and a. The owner then crashes, before either has stored its stored count.
func bearOnTwo(s *stage.Stage) (ownerBefore, aBefore *sim.Disk) {
	s.SpareOnThree()
	s.Pass(time.Second)
	ownerBefore, aBefore = s.Owner.Disk.AfterCrash(0), s.A.Disk.AfterCrash(0)
	s.Hush(s.Owner, s.A)
	s.Drop(s.Owner, s.B, wire.Update)
	saved := false
	deliver := s.Delay(s.A, s.Owner, wire.Ack, func() {
		s.Stranger().Attempt(s.Put(), s.Owner, time.Second, func(reply call.Reply) { saved = reply.Err == nil })
	})
	s.Drop(s.Owner, s.A)
	s.Pass(10 * ms)
	s.Once(s.Owner.StallDisk())
	deliver()
	if s.Pass(10 * ms); !saved {
		s.Failf("the birth waits for a second sync")
	}
	s.Owner.CrashKeeping(0)
	return ownerBefore, aBefore
}

var _ = Stories.Tell(stage.Story{Name: "a first voter goes back to before a minted birth, and is called before it hears of that", Kind: stage.Strict, Play: func(s *stage.Stage) {
	before, _ := bearOnTwo(s)
	s.LeaveOnly(s.A)
	s.PutBack(s.Owner, before)
	s.Drop(s.B, s.Owner, wire.Call)
	s.Do(s.B, s.Dump())
	s.B.Campaign(s.G) // which has the owner's empty voter ask the directory
	s.Pass(1500 * ms)
	s.Drop(s.Owner, s.B, wire.Call)
	s.Begin(s.Owner, s.Put())
	s.Pass(2 * time.Second)
}, Catches: []string{"later run leads a minted name's first round"}},

	stage.Story{Name: "a first voter crashes before it has synced a minted birth that another holds", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SpareOnThree()
		s.Pass(time.Second)
		s.Drop(s.Owner, s.B, wire.Update)
		s.Once(s.Owner.StallDisk())
		s.Begin(s.Owner, s.Put())
		s.Pass(20 * ms)
		s.Owner.CrashKeeping(0)
		s.LeaveOnly(s.A)
		s.Owner.Start()
		for _, entry := range []*sim.Machine{s.Owner, s.B, s.Owner} {
			s.Do(entry, s.Put())
		}
		s.LeaveOnly(s.Owner)
		s.StandAndRead(s.A)
	}},

	stage.Story{Name: "a minted birth that its owner never synced arrives after the name was born elsewhere", Kind: stage.Strict, Play: func(s *stage.Stage) {
		deliverUnsyncedBirth(s, func() {
			s.B.ReplaceDisk(sim.NewDisk())
			s.B.Start()
		})
	}},

	stage.Story{Name: "a minted birth that its owner never synced arrives after a drain has had the name born elsewhere", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "r4", s.B.Metro)
		deliverUnsyncedBirth(s, func() { s.SetStanding(member.Draining, s.B) })
		s.Heal()
		s.SetStanding(member.Active, s.B)
	}, Catches: []string{"unsynced birth is taken after a lapse"}},

	stage.Story{Name: "a voter goes back to before a minted birth of which no stored count was stored", Kind: stage.Strict, Play: func(s *stage.Stage) {
		_, before := bearOnTwo(s)
		s.A.ReplaceDisk(before)
		s.Heal()
		s.Hush(s.Owner)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Prepare)
		s.Pass(200 * ms)
		s.Isolate(s.Owner)
		if names, err := s.List(s.C); err == nil && !slices.Contains(names, s.G.Name) {
			s.Failf("the list is %q", names)
		}
		s.StandAndRead(s.B)
	}},
)

// deliverUnsyncedBirth holds back a birth that its owner forgets, until b has left and the name is born elsewhere.
func deliverUnsyncedBirth(s *stage.Stage, leave func()) {
	s.SpareOnThree()
	s.Pass(time.Second)
	free := s.Once(s.Owner.StallDisk())
	s.Drop(s.Owner, s.B, wire.Update)
	deliver := s.Delay(s.Owner, s.A, wire.Update, func() { s.Begin(s.Owner, s.Put()) })
	s.Owner.CrashKeeping(0)
	free()
	unheard := s.Drop(s.Owner, s.A) // or it would refuse the frames of that run
	s.Owner.Start()
	s.Pass(3 * time.Second)
	leave()
	s.Pass(5 * time.Second)
	s.Drop(s.C, s.A, wire.Update)
	s.Drop(s.C, s.Owner, wire.Update)
	s.Do(s.C, s.Put())
	unheard()
	deliver()
	s.Pass(10 * ms)
	s.StandAndRead(s.A)
}
