package state

import (
	"testing"

	"tagalong/internal/session"
)

func TestASessionAwaitsOnlyTheEndsThatItCanHaveSeen(t *testing.T) {
	g, now := newReplica(), session.Date{Generation: 1, Milli: 1000}
	g.apply(0, addFor(1, 3000))
	lacks := func(seen session.Date) bool {
		var sent session.Token
		sent.Past.SeeEnds(seen)
		token, err := session.Parse(sent.String())
		if err != nil {
			t.Fatal(err)
		}
		return g.header.LacksEnds(&token.Past, g.keys, now)
	}
	farAhead := session.Date{Generation: 1, Milli: 90_000}
	for seen, want := range map[session.Date]bool{{Generation: 1, Milli: 2999}: false, {Generation: 1, Milli: 3000}: true, farAhead: true, {Milli: 90_000}: false} {
		if lacks(seen) != want {
			t.Errorf("a session at %+v waits: %v", seen, !want)
		}
	}
	d := g.draft()
	d.Expire(3000)
	if g.commit(d); lacks(farAhead) {
		t.Error("a session waits for a key that has been removed")
	}
}
