package deploys

import (
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// upgradeAllBut gives the other machines the next release, one at a time.
func upgradeAllBut(s *stage.Stage, behind *sim.Machine) {
	_, next := s.Releases()
	for _, m := range s.Machines {
		if m != behind {
			m.Install(next)
			s.Await(sim.ProgressWithin, s.Weakness)
		}
	}
}

func raiseVersion(s *stage.Stage, barred ...string) *call.Error {
	_, next := s.Releases()
	return s.Command(s.ByName["r1"], func(at *node.Node, done func(*call.Error)) { at.RaiseVersion(next.Latest, barred, done) })
}

func mustRaiseVersion(s *stage.Stage, barred ...string) {
	if err := raiseVersion(s, barred...); err != nil {
		s.Failf("the upgrade isn't finished: %v", err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a voter is the last to learn that an upgrade is finished, and goes back to the old release", Kind: stage.Strict, Play: func(s *stage.Stage) {
		old, next := s.Releases()
		upgradeAllBut(s, nil)
		hear := s.Drop(stage.Anyone, s.A, wire.Changes, wire.Answer, wire.Offer)
		mustRaiseVersion(s)
		for range 5 {
			s.Do(s.Owner, s.Put())
			s.Pass(100 * ms)
		}
		s.A.Install(old)
		hear()
		mustBeBarred(s, s.A)
		s.Do(s.Owner, s.Put())
		s.A.Install(next)
		s.Await(sim.RepairWithin, s.Weakness)
		stage.LoseOwner(s)
	}, Catches: []string{"a node hears a version that it has yet to take on"}},

	stage.Story{Name: "messages from before an upgrade's finish wait for slow lanes, and later ones come behind them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		upgradeAllBut(s, nil)
		s.Owner.SlowLanes = 100 * ms
		for i := range 100 {
			s.After(time.Duration(i)*ms, func() { s.Begin(s.ByName[fmt.Sprint("r", 1+i%3)], s.Put()) })
		}
		s.Pass(10 * ms)
		mustRaiseVersion(s)
		s.Pass(300 * ms)
		s.Owner.SlowLanes = 0
	}, Catches: []string{"a node hears a version that it has yet to take on"}},

	stage.Story{Name: "an upgrade is finished while an owner with the old release is cut off", Kind: stage.Strict, Play: func(s *stage.Stage) {
		_, next := s.Releases()
		upgradeAllBut(s, s.Owner)
		back := s.Isolate(s.Owner)
		if err := raiseVersion(s); err == nil || err.Code != call.Conflict || !strings.HasSuffix(err.Detail, ": "+s.Owner.Name) {
			s.Failf("with a node behind, finishing gives %v", err)
		}
		mustRaiseVersion(s, s.Owner.Name)
		s.Stranger().Must(s.Put(), s.A, sim.FailOverWithin)
		back()
		mustBeBarred(s, s.Owner)
		s.Stranger().Must(s.Put(), s.C, sim.FailOverWithin)
		s.Owner.Install(next)
		s.Stranger().Must(s.Dump(), s.Owner, sim.ProgressWithin)
	}, Catches: []string{"an old release takes on a later version"}},
)

func mustBeBarred(s *stage.Stage, m *sim.Machine) {
	s.Await(sim.ProgressWithin, func() string {
		if status := stage.Status(m); status.Barred == "" || status.Ready {
			return m.Name + " isn't barred"
		}
		return ""
	})
	reply := sim.Outcome(s.World, func(then func(call.Reply)) { s.Stranger().Attempt(s.Put(), m, time.Second, then) })
	if reply.Err == nil || reply.Err.MaybeApplied || !strings.Contains(reply.Err.Detail, "barred") {
		s.Failf("a barred node answers %v", reply.Err)
	}
}
