package players

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/api/schema"
)

type settings map[string][]byte

func (s settings) get(name string) []byte { return s[name] }

func (s settings) change(change schema.LockoutChange, now time.Time) error {
	edits, err := Edits(change, now)
	for _, edit := range edits {
		stored, err := edit.Apply(s[edit.Setting])
		if err != nil {
			return err
		}
		s[edit.Setting] = stored
	}
	return err
}

func uuidLike(n int) string {
	return fmt.Sprintf("%08x-0000-4000-8000-000000000000", uint32(n)*2654435761)
}

func TestBansFitTheirRoomAndEnd(t *testing.T) {
	const promised = 10_000
	s, now := settings{}, time.Unix(1e9, 0)
	bans := func(from, to int) (change schema.LockoutChange) {
		for n := from; n < to; n++ {
			change.Ban = append(change.Ban, schema.Ban{Player: uuidLike(n), Until: now.Add(time.Hour).UTC()})
		}
		return change
	}
	if err := s.change(bans(0, promised), now); err != nil {
		t.Fatal(err)
	}
	if s.change(bans(promised, 2*promised), now) == nil {
		t.Error("the bans have no limit")
	}
	l := new(Lockouts).Follow(s.get)
	if l.Refusal(uuidLike(7), now) == nil || l.Refusal("ann", now) != nil || len(l.List(now).Bans) != promised {
		t.Error("the wrong players are kept out")
	}
	if now = now.Add(time.Hour); l.Refusal(uuidLike(7), now) != nil {
		t.Error("a ban outlasts its end")
	}
	if err := s.change(bans(promised, 2*promised), now); err != nil {
		t.Error("ended bans keep their room:", err)
	}
}
