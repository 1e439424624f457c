package players

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func TestAKeptAllowanceIsThePlayersOnlyOne(t *testing.T) {
	l := NewLimits(schema.Players{})
	busy, idle := l.Of("busy"), l.Of("idle")
	for i := range 3 * remembered {
		if l.Of(fmt.Sprint(i)); i%(remembered/2) == 0 {
			l.Again("busy", busy)
		}
	}
	if l.Of("busy") != busy {
		t.Error("a crowd has given a player who kept calling a fresh allowance")
	}
	if fresh := l.Of("idle"); fresh == idle || l.Again("idle", idle) != fresh {
		t.Error("an allowance that should have been forgotten is still in use")
	}
	if NewLimits(schema.Players{}).Again("busy", busy) == busy {
		t.Error("an allowance has outlasted its settings")
	}
}

func TestAPlayerStopsOnlyAFewIDsThatItCouldUse(t *testing.T) {
	const id, future = "01900000-0000-7000-8000-000000000000", "ffffffff-0000-7000-8000-000000000000"
	if got := LimitStops([]string{id, id}, time.Now()); len(got) != 2 {
		t.Errorf("two sound IDs give %q", got)
	}
	for _, ids := range [][]string{{id, "named"}, {future}, {id, id, id, id, id}} {
		if got := LimitStops(ids, time.Now()); len(got) != 1 || got[0] != call.AnyID {
			t.Errorf("%q give %q", ids, got)
		}
	}
}
