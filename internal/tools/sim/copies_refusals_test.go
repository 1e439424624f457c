package sim

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// mustBeToldOnce demands that a session hears of a loss, and can go on.
func (g aside) mustBeToldOnce(session string, at *machine) {
	lost := g.callWith(session, at, "count", countN, "")
	g.mustGet(call.SessionLost, lost)
	g.mustWork(g.callWith(lost.Session, at, "count", countN, "").Err)
}

const spendFromBank = `{"key":"bank","n":1}`

// bumpTwiceUnderOneID has a far site answer a call early, under an ID that another has just used at the owner.
func (s *stage) bumpTwiceUnderOneID() (g aside, second call.Reply) {
	g = s.farAt(s.c)
	defer s.hold(anyone, s.c, wire.Update)()
	req := invoking(g.Group, "bump", `{"key":"twice","n":20}`, s.timedID(0))
	s.mustWork(s.callAt(s.owner, req).Err)
	req.Argument, req.FreshID = []byte(`{"key":"twice","n":300}`), true
	return g, s.callAt(s.c, req)
}

var _ = copiesStories.tell(

	story{"another call under a used ID is marked fresh, and comes to a far site", causal, func(s *stage) {
		_, second := s.bumpTwiceUnderOneID()
		s.mustGet(call.Conflict, second)
	}, nil},
)

// The owner doesn't know which keys a write has read.
func TestALocalWriteThatReadNothingOfASkippedRunTakesEffect(t *testing.T) {
	t.Parallel()
	spendOnBothSides := func(s *stage, ownersID string) error {
		const add, spend = `{"key":"other","n":1}`, `{"key":"n","n":1}`
		g, back := s.cutOffPurse()
		g.writeLocally("add", add, "twice")
		s.mustWork(g.callWith("", s.owner, "add", add, ownersID).Err)
		spent := g.writeLocally("spend", spend, "spend")
		s.mustWork(g.callWith("", s.owner, "spend", spend, "").Err)
		back()
		s.pass(progressWithin)
		if err := g.callWith(spent.Session, s.owner, "count", countN, "").Err; err != nil {
			return err
		}
		return nil
	}
	holds(t, func(s *stage) error { return spendOnBothSides(s, "another") })
	shows(t, "local-write-is-refused-later", func(s *stage) error { return spendOnBothSides(s, "twice") })
}
