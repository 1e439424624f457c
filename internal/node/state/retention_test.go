package state

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/knownbug"
	"tagalong/internal/wire"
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
	if err := renewAfter(13_000); err != nil {
		t.Errorf("without: %v", err)
	}
}

// fillRetention has new counters end under other keys, until there is no room for the smallest.
func (g cutGroup) fillRetention() {
	g.sweepAt(g.now + 1)
	g.change(func(d *Draft) {
		for _, width := range []int{1000, 1} {
			for i, bytes := 0, int64(-1); bytes < retentionOf(d).bytes; i++ {
				bytes = retentionOf(d).bytes
				d.retain(g.endedCounter(fmt.Sprintf("%0*d", width, i), g.now))
			}
		}
	})
}

func (g cutGroup) endedCounter(key string, end int64) *retained {
	return &retained{key: valueKeys + key, stored: counter(wide{n: 1}, end, nil).encode(), birth: birth{g.now, g.header.Requests.Age}}
}

// mergeAll is converge, but stops at a write that is to be kept.
func (g cutGroup) mergeAll() error {
	for len(g.site.pending) > 0 {
		w := g.site.pending[0]
		if w.Run.Local = true; g.draft().LacksValuesFor(&Stream{}, &w) {
			return errors.New("the put is kept, and its retry will find no counter")
		}
		g.push(g.site)
		g.renew(g.site)
	}
	return nil
}

func TestACounterFromBeforeTheRoomFilledKeepsItsAdds(t *testing.T) {
	for name, first := range map[string][]function.Effect{"born with an end": {addFor(1, 3000)}, "given one": {addTo(1, 0), addFor(0, 3000)}} {
		g := newCutGroup(first...)
		g.atOwner(addTo(100, 3000))
		g.atSite(putValue("1", 5000))
		g.atSite(putValue("1", 80_000))
		g.atSite(putValue("1", 90_000))
		g.fillRetention()
		g.sweepAt(4000)
		g.atOwner(addFor(20, 4500))
		g.fillRetention()
		g.sweepAt(10_000)
		g.mustBeSmall(t)
		if err := cmp.Or(g.mergeAll(), g.differsFrom("121 until 90000")); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPutIsKeptIfOneOfItsKeysCountersHadNoRoom(t *testing.T) {
	long := func(e function.Effect) function.Effect {
		e.Key = strings.Repeat("k", 100_000) // so that few fill the reserve
		return e
	}
	g := newCutGroup(addFor(1, 3000), long(addFor(1, 2000)))
	g.atSite(putValue("1", 90_000))
	g.atSite(long(putValue("1", 90_000)))
	g.atOwner(addTo(100, 3000))
	g.fillRetention()
	g.sweepAt(2000)
	for range 60 {
		g.atOwner(long(addFor(1, g.now+1)))
		g.sweepAt(g.now + 1)
	}
	if g.sweepAt(4000); retentionOf(g.keys).bytes > maxRetainedHeirs+1<<20 {
		t.Errorf("the group retains %+v", retentionOf(g.keys))
	}
	if g.mergeAll() == nil {
		t.Error("the second put is merged without some of its adds")
	}
	g.mustShow(t, "101 until 90000")
}

func TestAPutIsKeptIfItsGroupHasOutlastedItsSiteAndLetItsCounterGo(t *testing.T) {
	g := newCutGroup(addFor(1, 3000))
	g.atOwner(addTo(100, 3000))
	g.atSite(putValue("1", 90_000))
	g.header.Version += 2 * MaxPinned
	g.header.Requests.Count += 2 * MaxPinned
	g.sweepAt(4000)
	if g.sweepAt(5000); g.mergeAll() == nil {
		t.Errorf("the counter is %s, and nobody is told", g.shows())
	}
}

func TestALongAbsentSitesPutIsKeptOnlyIfItMetAnEnd(t *testing.T) {
	for _, c := range []struct{ found, given int64 }{{0, 0}, {3000, 0}, {0, 90_000}} {
		other := addFor(1, 3000)
		other.Key = "other"
		g := newCutGroup(putValue("1", c.found), other)
		w, sent := g.atSite(putValue("7", c.given)), new(Write)
		w.Run.Local = true
		w.NoteEndless(g.keys)
		wire.MustDecode(wire.Encode(w), sent)
		g.header.Version += 2 * MaxPinned
		g.header.Requests.Count += 2 * MaxPinned
		g.sweepAt(4000)
		g.sweepAt(5000)
		if kept := g.draft().LacksValuesFor(&Stream{}, sent); kept != (c.found+c.given != 0) {
			t.Errorf("with the ends %+v, kept is %v", c, kept)
		}
	}
}

func TestATimelyRenewalSavesACounterThatBeganAfterTheRoomFilled(t *testing.T) {
	g := newCutGroup()
	g.fillRetention()
	g.atOwner(addFor(100, 3000))
	g.atSite(addFor(1, 3000))
	g.atSite(putValue("1", 90_000))
	g.sweepAt(4000)
	knownbug.Shows(t, "long-cut-outlasts-renewed-counter", func() error { return cmp.Or(g.mergeAll(), g.differsFrom("101 until 90000")) })
}

// scanCount counts the scans of some keys.
type scanCount struct {
	Keys
	scans int
}

func (c *scanCount) Scan(from, to string, visit func(key, value []byte) bool) {
	c.scans++
	c.Keys.Scan(from, to, visit)
}

func TestASecondRunsScanSeeksNoValueFromItsFuture(t *testing.T) {
	g := newCutGroup()
	w := g.atSite(addTo(1, 0))
	g.sweepAt(2000)
	g.change(func(d *Draft) {
		for i := range 1000 {
			d.retain(g.endedCounter(fmt.Sprint(i), 3000))
		}
	})
	keys := &scanCount{Keys: g.keys}
	NewDraft(g.header, keys).asOf(w).Scan(valueKeys, after(valueKeys), func(key, _ []byte) bool {
		t.Errorf("it shows %q", key)
		return false
	})
	if keys.scans > 10 {
		t.Errorf("it takes %d seeks", keys.scans)
	}
}
