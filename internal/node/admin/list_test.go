package admin

import (
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func TestOnlyAPartialListGoesOnPastASilentShard(t *testing.T) {
	answers := []*route.Answer{route.Refusal(call.NoQuorum, "out"), {Result: wire.Encode(&directory.Page{Groups: []state.Group{"f/g"}})}}
	if _, _, err := joinPages(cursor{}, answers); err == nil {
		t.Error("a whole list left a shard out")
	}
	first, _ := parseCursor(service.PartialList)
	names, next, err := joinPages(first, answers)
	if next, ok := parseCursor(next.String()); err != nil || !slices.Equal(names, []string{"g"}) || !ok || next != (cursor{shard: 2, partial: true}) {
		t.Errorf("a partial list gave %q, and goes on at %+v: %v", names, next, err)
	}
}

func FuzzCursor(f *testing.F) {
	f.Add(cursor{3, "f/g", "e1", true}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if c, ok := parseCursor(text); ok {
			if again, _ := parseCursor(c.String()); again != c {
				t.Errorf("%+v became %+v", c, again)
			}
		}
	})
}
