package copies

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
)

// These play what could go wrong at a cut-off site, with a function that declares no local keys.

// nearAndFar plays a story whose sites at c and d are near, and again with both far.
func nearAndFar(t *testing.T, play func(stage.Aside) error) {
	t.Helper()
	holds(t, func(s *stage.Stage) error { return play(s.AsideAt(s.C, s.D)) })
	holds(t, func(s *stage.Stage) error { return play(s.FarAt(s.C, s.D)) })
}

func TestByDefaultACutOffSiteRefusesAWritePlainly(t *testing.T) {
	t.Parallel()
	nearAndFar(t, func(g stage.Aside) error {
		g.Isolate(g.C, g.D)
		g.Pass(7 * time.Second)
		if err := g.CallWith("", g.C, "put", putCause, "id").Err; err == nil || err.Code != call.NoQuorum || err.MaybeApplied {
			g.Failf("a write gives %+v", err)
		}
		mustLack(g, "", g.C, "cause")
		return nil
	})
}

func TestByDefaultNoReaderGoesBackBesideAPutThatIsRepeatedInACut(t *testing.T) {
	t.Parallel()
	nearAndFar(t, func(g stage.Aside) error {
		r := &onlooker{Aside: g, entry: g.C}
		r.read()
		back := g.Isolate(g.C, g.D)
		for _, name := range []string{"bob", "ann"} {
			first := stage.Invoking(g.Group, "put", stage.Putting("k", name), idOf(name))
			first.FreshID = true
			g.Send(g.C, first, func(call.Reply) {})
			g.Pass(50 * ms)
		}
		g.Pass(3 * time.Second)
		r.read()
		putAs(g, "ann", g.Owner)
		r.read()
		back()
		g.Pass(5 * time.Second)
		r.read()
		return r.wentBack()
	})
}

func TestByDefaultAnotherCallUnderAUsedIDNeverSucceeds(t *testing.T) {
	t.Parallel()
	nearAndFar(t, func(g stage.Aside) error {
		back := g.Isolate(g.C, g.D)
		g.MustWork(g.CallWith("", g.Owner, "put", putCause, idOf("used")).Err)
		g.MustGet(call.NoQuorum, g.CallWith("", g.C, "put", putEffect, idOf("used")))
		back()
		g.Pass(3 * time.Second)
		g.MustGet(call.Conflict, g.CallWith("", g.C, "put", putEffect, idOf("used")))
		mustLack(g, "", g.Owner, "effect")
		return nil
	})
}

func TestByDefaultASharedIDFollowsTheCausesOfTheClientWhoseCallRuns(t *testing.T) {
	t.Parallel()
	nearAndFar(t, func(g stage.Aside) error {
		delayPushes(g.Stage, g.C)
		cause := g.CallWith("", g.C, "put", putCause, "")
		g.MustWork(cause.Err)
		g.MustWork(g.CallWith(cause.Session, g.D, "put", putEffect, "shared").Err)
		g.MustWork(g.CallWith("", g.Owner, "put", putEffect, "shared").Err)
		return lacksCause(g, g.Owner)
	})
}

func TestByDefaultASessionLeavesANearSiteThatIsCutOff(t *testing.T) {
	t.Parallel()
	holds(t, func(s *stage.Stage) error {
		g := s.AsideAt(s.C, s.D)
		wrote := g.CallWith("", s.C, "put", putCause, "")
		s.Isolate(s.C)
		g.CallWith("", s.C, "put", putEffect, "")
		mustShow(g, mustShow(g, wrote.Session, s.C, "cause", "x").Session, s.D, "cause", "x")
		return nil
	})
}
