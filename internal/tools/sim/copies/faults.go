package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell([]stage.Story{

	{Name: "an owner and a copy are cut off together", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		s.Isolate(s.Owner, s.C)
		s.Pass(300 * ms)
		s.Do(s.B, s.Put())
		s.Pass(2100 * ms)
		s.Begin(s.C, s.Dump())
		s.Do(s.Owner, s.Dump())
	}, Catches: []string{"bounded owner reads unconfirmed", "proof without confirmation", "proof never runs out"}},

	{Name: "a read at a copy takes the ID of a write that has just entered elsewhere", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		write := s.Put()
		s.Stranger().Must(write, s.Owner, sim.FailOverWithin)
		read := call.Request{Group: s.G.Group, Method: "dump", Argument: []byte("{}"), ID: write.ID}
		if reply := s.CallAt(s.C, read); reply.Err == nil || reply.Err.Code != call.Conflict {
			s.Failf("the read gives %s, %v", reply.Result, reply.Err)
		}
		read.ID, read.FreshID = s.TimedID(0), true
		if reply := s.CallAt(s.C, read); reply.Node != s.C.Name {
			s.Failf("a read with a fresh ID ran at %q: %v", reply.Node, reply.Err)
		}
	}, Catches: []string{"copy answers under a write's ID"}},

	{Name: "a large bounded group gets a copy", Kind: stage.Bounded, Play: stage.CopyLargeGroup},

	{Name: "a large causal group gets a site", Kind: stage.Causal, Play: stage.CopyLargeGroup},

	{Name: "a proof is slow to arrive", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		deliver := s.Delay(s.Owner, s.C, wire.Answer, func() {})
		s.Drop(s.C, stage.Anyone, wire.Call)
		s.Drop(stage.Anyone, s.C, wire.Update)
		s.Do(s.Owner, s.Put())
		s.Pass(600 * ms)
		deliver()
		s.Pass(1500 * ms)
		s.Do(s.C, s.Dump())
	}, Catches: []string{"proof dates from its answer"}},

	{Name: "a slow proof arrives while the next is on its way", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		deliver := delayRenewal(s)
		s.Drop(stage.Anyone, s.C, wire.Update)
		s.Do(s.Owner, s.Put())
		s.Drop(s.C, stage.Anyone, wire.Call)
		s.Pass(850 * ms)
		s.Begin(s.C, s.Dump()) // its proof has run out, so it asks for another
		s.Pass(10 * ms)
		deliver()
		s.Pass(1200 * ms)
		s.Do(s.C, s.Dump())
	}, Catches: []string{"proof dates from the latest renewal"}},
}...)
