package sim

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// upgradeAllBut gives the other machines the next release, one at a time.
func (s *stage) upgradeAllBut(behind *machine) {
	_, next := s.releases()
	for _, m := range s.machines {
		if m != behind {
			m.install(next)
			s.await(progressWithin, s.weakness)
		}
	}
}

func (s *stage) raiseVersion(barred ...string) *call.Error {
	_, next := s.releases()
	return s.command(s.byName["r1"], func(at *node.Node, done func(*call.Error)) { at.RaiseVersion(next.Latest, barred, done) })
}

func (s *stage) mustRaiseVersion(barred ...string) {
	if err := s.raiseVersion(barred...); err != nil {
		s.failf("the upgrade isn't finished: %v", err)
	}
}

var _ = deploysStories.tell(
	story{"a voter is the last to learn that an upgrade is finished, and goes back to the old release", strict, func(s *stage) {
		old, next := s.releases()
		s.upgradeAllBut(nil)
		hear := s.drop(anyone, s.a, wire.Changes, wire.Answer, wire.Offer)
		s.mustRaiseVersion()
		for range 5 {
			s.do(s.owner, s.put())
			s.pass(100 * ms)
		}
		s.a.install(old)
		hear()
		s.mustBeBarred(s.a)
		s.do(s.owner, s.put())
		s.a.install(next)
		s.await(repairWithin, s.weakness)
		loseOwner(s)
	}, []string{"a node hears a version that it has yet to take on"}},

	story{"an upgrade is finished while an owner with the old release is cut off", strict, func(s *stage) {
		_, next := s.releases()
		s.upgradeAllBut(s.owner)
		back := s.isolate(s.owner)
		if err := s.raiseVersion(); err == nil || err.Code != call.Conflict || !strings.HasSuffix(err.Detail, ": "+s.owner.Name) {
			s.failf("with a node behind, finishing gives %v", err)
		}
		s.mustRaiseVersion(s.owner.Name)
		s.stranger().must(s.put(), s.a, failOverWithin)
		back()
		s.mustBeBarred(s.owner)
		s.stranger().must(s.put(), s.c, failOverWithin)
		s.owner.install(next)
		s.stranger().must(s.dump(), s.owner, progressWithin)
	}, []string{"an old release takes on a later version"}},
)

func (s *stage) mustBeBarred(m *machine) {
	s.await(progressWithin, func() string {
		if status := m.status(); status.Barred == "" || status.Ready {
			return m.Name + " isn't barred"
		}
		return ""
	})
	reply := outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.put(), m, time.Second, then) })
	if reply.Err == nil || reply.Err.MaybeApplied || !strings.Contains(reply.Err.Detail, "barred") {
		s.failf("a barred node answers %v", reply.Err)
	}
}

func TestAnUpgradeIsNotFinishedWithoutMostRegionals(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 3, 4, 1), func(s *stage) {
		s.found()
		_, next := s.releases()
		s.byName["r1"].install(next)
		s.await(progressWithin, s.weakness)
		if err := s.raiseVersion("r2", "r3", "e1", "e2", "e3", "e4"); err == nil || !strings.Contains(err.Detail, "most regionals") {
			s.failf("finishing gives %v", err)
		}
	})
}

func TestANewClusterBeginsAtItsFoundersLatestVersion(t *testing.T) {
	t.Parallel()
	p := calm(smallCity(city.Near, 1, 3, 4, 1))
	_, next := p.releases()
	w := newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
	for _, m := range w.machines {
		m.Versions = next
	}
	if failure := w.try(w.found); failure != "" {
		t.Fatal(failure)
	}
	for _, m := range w.machines {
		if got := m.status().Version; got != next.Latest || m.disk.format() != got {
			t.Errorf("%s is at version %d, with a disk of format %d", m.Name, got, m.disk.format())
		}
	}
}
