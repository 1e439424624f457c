package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func needEndedKeysRoom(s *stage.Stage, level call.Level) {
	round := call.Group{Function: "round", Name: "final"}
	fill := func(arg sim.Argument) *call.Error {
		return s.CallAt(s.D, call.Request{Group: round, Method: "fill", Argument: sim.Encode(arg), ID: s.TimedID(0), Timeout: 10 * time.Second}).Err
	}
	s.DeployAs("round", "round", function.AnyPlayer)
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(round, level, done) })
	s.Demand("move", stage.Moving(round, s.Owner))
	for range 5 { // so that a causal group has a site at the entry
		_ = fill(sim.Argument{})
		s.Pass(200 * ms)
	}
	report, ends := sim.Argument{Key: "report", N: 1, Limit: 4 << 20, Lat: 1000}, s.Now+5*time.Second
	if err := fill(sim.Argument{Key: "k", N: 7000, Limit: 1000, Lat: 5000}); err != nil {
		s.Failf("the first write fails: %v", err)
	}
	s.Pass(time.Second)
	if err := fill(report); err == nil || err.Code != call.FunctionError {
		s.Failf("a write to a full group gives %v", err)
	}
	s.Pass(ends + 100*ms - s.Now)
	if err := fill(report); err != nil {
		s.Failf("a write to a group that shows no key gives %v", err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a write needs the room of keys that have just ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		needEndedKeysRoom(s, call.Strict)
	}, Catches: []string{"ended keys fill a group"}},

	stage.Story{Name: "a write at a site needs the room of keys that have just ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		needEndedKeysRoom(s, call.Causal)
	}, Catches: []string{"ended keys fill a site"}},

	stage.Story{Name: "a message has run, and its receiver is deleted before its sender hears", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Groups = s.Groups[:len(s.Groups)-1] // which must all answer in the end
		lift := s.Drop(s.C, stage.Anyone, wire.Answer)
		s.Mail(to, sim.Argument{})
		s.Pass(time.Second)
		if err := s.Command(s.C, func(n *node.Node, done func(*call.Error)) { n.Delete(to.Group, done) }); err != nil {
			s.Failf("the delete fails: %v", err)
		}
		lift()
		s.Mail(to, sim.Argument{})
		s.Pass(time.Minute)
		s.Discard(to.Name, s.AwaitFailed(1))
	}, Catches: []string{"a deleted receiver forgets what it took"}},
)
