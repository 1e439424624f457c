package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "an owner's count of failed messages is damaged, and a claim makes it store its voter", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Write(s.G.Group, "send", sim.Argument{Player: early.Function, Key: early.Name})
		s.AwaitFailed(1)
		free := s.Once(s.Owner.StallDisk())
		s.Begin(s.Owner, s.Stranger().Invent(s.G, true))
		s.Pass(50 * ms)
		s.Owner.CrashKeeping(0)
		free()
		damaged := s.Owner.Disk.VoterOf(s.G.Group).Slot
		s.Owner.Disk.Keys.Set(string(sim.SlotPrefix(damaged))+"l", []byte{0xff})
		s.Owner.Start()
		s.AwaitCopiedAgain(s.Owner, damaged)
		deployLater(s)
		s.AwaitGot(early, 1, sim.ProgressWithin)
	}, Catches: []string{"damaged keys are read"}},

	stage.Story{Name: "an owner's failed message is damaged, and it looks for what a deploy may have mended", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Write(s.G.Group, "send", sim.Argument{Player: early.Function, Key: early.Name})
		s.AwaitFailed(1)
		s.Pass(time.Second)
		s.Owner.Crash()
		for _, key := range s.Owner.Disk.KeysUnder(sim.SlotPrefix(s.Owner.Disk.VoterOf(s.G.Group).Slot)) {
			s.Owner.Disk.Keys.Set(key, []byte{0xff})
		}
		s.Owner.OldDisk = true
		unasked := s.Drop(s.Owner, stage.Anyone, wire.Inquiry)
		s.Owner.Start()
		s.Pass(3 * time.Second)
		unasked()
		s.AwaitMended()
		deployLater(s)
		s.AwaitGot(early, 1, sim.ProgressWithin)
	}, Catches: []string{"damaged keys are searched"}},
)

var _ = Stories.Tell(stage.Story{Name: "a voter's lineage is damaged, and a causal write would have it bid", Kind: stage.Causal, Play: func(s *stage.Stage) {
	g := s.FarAt(s.C)
	earlier := g.CallWith("", s.Owner, "count", stage.CountN, "").Session
	s.MustWork(g.Restore(g.Export()))
	s.Pass(time.Second)
	m := s.A
	m.Crash()
	for _, key := range m.Disk.KeysUnder(sim.SlotPrefix(m.Disk.VoterOf(g.Group).Slot)) {
		m.Disk.Keys.Set(key, []byte{0xff})
	}
	m.OldDisk = true
	unasked := s.Drop(m, stage.Anyone, wire.Inquiry)
	m.Start()
	s.Pass(2 * time.Second)
	back := s.Isolate(s.Owner)
	for range 50 {
		write := stage.Invoking(g.Group, "put", stage.Putting("k", "v"), s.TimedID(0))
		write.Session = earlier + "," + earlier // which only the lineage can judge
		s.Send(m, write, func(call.Reply) {})
		s.Pass(20 * ms)
	}
	unasked()
	back()
	s.Pass(5 * time.Second)
	s.MustWork(g.CallWith("", s.Owner, "put", stage.Putting("k", "w"), "").Err)
}, Catches: []string{"damaged keys are read for a bid"}})
