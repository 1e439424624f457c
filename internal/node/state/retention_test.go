package state

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
)

func (g cutGroup) mustBeSmall(t *testing.T) {
	t.Helper()
	size := 0
	for key, value := range g.keys {
		size += len(key) + len(value)
	}
	if size > 4*call.MaxGroupBytes {
		t.Errorf("a group of %d bytes stores %d", g.header.Bytes, size)
	}
}

func TestRetainedValuesHaveALimitInBytes(t *testing.T) {
	g := newCutGroup(addFor(1, 80_000))
	g.atOwner(addTo(100, 80_000))
	w := g.atSite(prolong(1, 0))
	w.Run.Local = true
	for range 80 {
		large := putValue(strings.Repeat("x", 500_000), g.now+500)
		large.Key = "large"
		g.atOwner(large)
		g.sweepAt(g.now + 1000)
	}
	g.mustBeSmall(t)
	if d := g.draft(); d.LacksValuesFor(&Stream{}, w) || !d.LacksValuesFor(&Stream{Doubted: 1}, w) {
		t.Error("a write is to be kept if, and only if, it must run again")
	}
	g.converge(g.site)
	g.mustShow(t, "101 until 90000")
	g.sweepAt(g.now + 1)
	g.renew(g.site)
	if g.sweepAt(g.now + 1); retentionOf(g.keys) != (retention{}) {
		t.Errorf("once the site is back, the group retains %+v", retentionOf(g.keys))
	}
}

func TestAPutIsKeptIfThereWasNoRoomForACounterThatItMayProlong(t *testing.T) {
	g := newCutGroup(addFor(1, 80_000))
	number, text := *g.atSite(prolong(1, 0)), *g.atSite(putValue("lanterns", 0))
	number.Run.Local, text.Run.Local = true, true
	g.change(func(d *Draft) {
		for i := range 20_000 {
			d.retain(&retained{key: fmt.Sprintf("%s%01000d", valueKeys, i), stored: counter(wide{n: 1}, 2000, nil).encode()})
		}
	})
	g.mustBeSmall(t)
	if d := g.draft(); !d.LacksValuesFor(&Stream{}, &number) || d.LacksValuesFor(&Stream{}, &text) {
		t.Error("a put is to be kept if, and only if, it is of a number")
	}
}

func TestATimelyRenewalSavesACounterThatThereWasNoRoomFor(t *testing.T) {
	renewAfter := func(expired int) error {
		g := newCutGroup(addFor(1, 3000))
		g.atOwner(addTo(100, 3000))
		w := g.atSite(prolong(1, 0))
		w.Run.Local = true
		g.sweepAt(2000)
		g.change(func(d *Draft) {
			for _, width := range []int{1000, 1} { // the short keys take the last of the room
				for i := range expired {
					d.retain(&retained{key: fmt.Sprintf("%s%0*d", valueKeys, width, i), stored: counter(wide{n: 1}, 2000, nil).encode()})
				}
			}
		})
		if g.sweepAt(4000); g.draft().LacksValuesFor(&Stream{}, w) {
			g.atOwner(prolong(countIn(g.keys, "k"), 0)) // as an operator's retry does
		} else {
			g.converge(g.site)
		}
		return g.differsFrom("101 until 90000")
	}
	if err := renewAfter(10); err != nil {
		t.Fatalf("with room: %v", err)
	}
	knownbug.Shows(t, "full-retention-loses-renewed-counter", func() error { return renewAfter(13_000) })
}
