package watches

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a watched group moves to a node that can't reach the watcher's entry", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchAcross(s, func() {
			s.Drop(s.A, s.C)
			s.Drop(s.C, s.A)
			s.SettleOn(s.A, s.Owner, s.B)
		})
	}, Catches: []string{"a held read is passed on unannounced"}},

	stage.Story{Name: "a held read is lost between its group's old owner and the new", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchAcross(s, func() {
			s.After(time.Second, s.Drop(s.Owner, s.A, wire.Call))
			s.SettleOn(s.A, s.Owner, s.B)
		})
	}},

	stage.Story{Name: "a group moves late in the window of a held read", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.C, s.Put())
		after, end := s.Version(), s.Now+call.WatchWindow
		reply := s.WatchAs(call.Caller{}, s.C, "dump", after, "")
		s.Pass(7 * time.Second)
		s.SettleOn(s.A, s.Owner, s.B)
		if s.Pass(max(end-s.Now, 0) + 500*ms); reply.Err != nil || reply.Version != after {
			s.Failf("after its window, the read has got %+v", reply)
		}
	}},

	stage.Story{Name: "the node that a held read is answered through stops", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchThrough(s, func(via *sim.Machine) { s.StopCleanly(via) })
	}},

	stage.Story{Name: "the node that a held read is answered through crashes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchThrough(s, (*sim.Machine).Crash)
	}, Catches: []string{"an entry trusts a held read's way back"}},

	stage.Story{Name: "the node that a held read is answered through restarts at once, without its answer", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchThrough(s, func(via *sim.Machine) {
			lift := s.Drop(s.B, via, wire.Answer)
			s.Do(s.B, putKey(s, "p1"))
			s.Pass(100 * ms)
			via.Crash()
			via.Start()
			lift()
		})
	}},

	stage.Story{Name: "a held read's answer is lost on its way to the node that would pass it on", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watchThrough(s, func(via *sim.Machine) { s.After(time.Second, s.Drop(s.B, via, wire.Answer)) })
	}},

	stage.Story{Name: "an overtaken attempt at a held read comes through a node that then stops", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.C, s.Put())
		after := s.Version()
		var reply *call.Reply
		lift := s.Drop(s.C, s.Owner, wire.Call)
		s.Drop(s.C, s.B, wire.Call)
		deliver := s.Delay(s.A, s.Owner, wire.Call, func() { reply = s.WatchAs(call.Caller{}, s.C, "dump", after, "") })
		s.Drop(s.C, s.A, wire.Call)
		lift()
		s.Pass(3 * time.Second)
		s.Drop(s.Owner, s.A, wire.Answer)
		deliver()
		s.Pass(100 * ms)
		s.StopCleanly(s.A)
		wantWriteShown(s, s.Owner, reply, after)
	}, Catches: []string{"a relayed read displaces a direct one"}},
)

// watchThrough has a repeated read follow its group through two moves, so that its answer goes by a node that its entry never sent it to.
func watchThrough(s *stage.Stage, fail func(via *sim.Machine)) {
	s.Do(s.C, s.Put())
	after := s.Version()
	lift := s.Drop(s.C, stage.Anyone, wire.Call)
	reply := s.WatchAs(call.Caller{}, s.C, "dump", after, "")
	s.Pass(50 * ms)
	lifts := []func(){s.Drop(s.C, s.A, wire.Call), s.Drop(s.C, s.B, wire.Call)}
	lift()
	s.Pass(2 * time.Second)
	for _, lift := range lifts {
		lift()
	}
	s.SettleOn(s.A, s.Owner, s.B)
	s.SettleOn(s.B, s.Owner, s.A)
	fail(s.A)
	wantWriteShown(s, s.B, reply, after)
}

// watchAcross demands that a read which c has held at the owner soon shows a write that follows a change of owner.
func watchAcross(s *stage.Stage, change func()) {
	s.Do(s.C, s.Put())
	after := s.Version()
	reply := s.WatchAs(call.Caller{}, s.C, "dump", after, "")
	s.Pass(500 * ms)
	change()
	wantWriteShown(s, s.A, reply, after)
}

func wantWriteShown(s *stage.Stage, entry *sim.Machine, reply *call.Reply, after uint64) {
	s.Do(entry, s.Put())
	if s.Pass(3 * time.Second); reply.Version <= after {
		s.Failf("three seconds after the write, the watch has got %+v", reply)
	}
}
