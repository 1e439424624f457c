package state

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/internal/call"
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
