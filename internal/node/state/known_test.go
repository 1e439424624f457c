package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/version"
)

func (g *causalGroup) differsFrom(want string) error {
	if got := g.shows(); got != want {
		return fmt.Errorf("the counter is %s, and not %s", got, want)
	}
	return nil
}

func TestAWriteFromALongAbsentSiteNeedsNoOperator(t *testing.T) {
	d, r := NewDraft(Header{Level: call.Causal}, noKeys{}), rand.New(rand.NewPCG(1, 2))
	d.Cluster = version.Third
	d.Open(&Stream{ID: 1}, 1)
	late := &Write{ID: NewRequestID(year2030, r), Position: 1}
	for requests := &d.Header.Requests; requests.Age < MaxPinned+20_000; requests.Age++ {
		d.Header.Version++
		d.Forget(year2030 + requests.Age)
		d.Record(NewRequestID(year2030+requests.Age, r), Record{})
	}
	knownbug.Shows(t, "long-absent-sites-writes-await-operator", func() error {
		if stream, _ := StreamByID(d, 1); d.Outlived(&stream, late) {
			return errors.New("a write that never committed can't be merged")
		}
		return nil
	})
}

func TestTwoSitesTakeNoMoreThanACounterHeld(t *testing.T) {
	g := newCausalGroup(2)
	g.runAtOwner(g.newID(), addTo(5, 0))
	g.converge()
	var taken int64
	for _, s := range g.sites {
		taken += countIn(s.view(), "k")
		g.run(s, g.newID(), deletion)
	}
	g.converge(g.sites...)
	knownbug.Shows(t, "two-sites-take-one-count", func() error {
		if left := countIn(g.keys, "k"); taken+left != 5 {
			return fmt.Errorf("of 5, they took %d and left %d", taken, left)
		}
		return nil
	})
}

func TestAnAddThatASkippedRunDeletedStaysDeleted(t *testing.T) {
	g := newCausalGroup(2)
	a, b, id := g.sites[0], g.sites[1], g.newID()
	g.run(a, g.newID(), addTo(5, 0))
	g.run(a, id, deletion)
	g.run(b, id, deletion)
	g.converge(b, a)
	knownbug.Shows(t, "skipped-delete-gives-adds-back", func() error { return g.differsFrom("absent") })
}

func TestFalseReceiptsLeaveRoomForOneOfAnEarlierRelease(t *testing.T) {
	g := newCutGroup()
	d := g.draft()
	d.SealShort(&Stream{ID: g.site.stream})
	resend := func(player string, bytes int) *Failure {
		w := &Write{ID: g.newID(), Record: Record{Player: player}, Run: Run{Method: "m", Argument: make([]byte, bytes)}}
		return d.KeepResend([]StreamPosition{{Stream: g.site.stream, At: 1}}, w, "late", g.now)
	}
	for range 20 {
		resend("mallory", 1<<20)
	}
	knownbug.Shows(t, "false-receipts-crowd-out-resends", func() error {
		if resend("ann", 10) == nil {
			return errors.New("another player's write isn't kept")
		}
		return nil
	})
}
