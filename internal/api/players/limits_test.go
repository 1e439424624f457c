package players

import (
	"fmt"
	"testing"

	"tagalong/internal/api/schema"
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
