package state

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/session"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                         { return nil, false }
func (noKeys) Scan(string, string, func(key, value []byte) bool) {}

func emptyCausalDraft() *Draft {
	d := NewDraft(Header{Level: call.Causal, Born: 2}, noKeys{})
	d.Cluster = version.Fifth
	return d
}

func sheetOf(nonce uint64) *Sheet {
	s := &Sheet{SheetMark: SheetMark{SheetName: SheetName{Born: 2, Nonce: nonce}}, FunctionVersion: 1, Terms: Terms{Layout: 1, OfPlayers: true}}
	id := ParseRequestID("019b76da-a800-7000-8000-000000000001")
	s.Answer(id, "put", true)
	s.Writes = []SheetWrite{{Number: 1, ID: id, Effect: function.Effect{Op: function.Put, Key: "p/ann", Value: []byte("here")}}}
	return s
}

func TestAGroupRemembersAllSheetsOfASite(t *testing.T) {
	d, random := emptyCausalDraft(), rand.New(rand.NewPCG(1, 1))
	former := sheetOf(random.Uint64())
	former.IDs, former.Terms, d.Cluster = nil, Terms{}, version.Fourth
	d.MergeSheet(former)
	d.Cluster = version.Fifth
	first, busy := NextNonce(0, random), uint64(0)
	d.MergeSheet(sheetOf(first))
	for range 2 * formerRows {
		busy = NextNonce(busy, random)
		d.MergeSheet(sheetOf(busy))
	}
	longer := sheetOf(busy).SheetMark
	longer.Count++
	for mark, want := range map[SheetMark]Standing{
		former.SheetMark: Met, sheetOf(first).SheetMark: Met, sheetOf(busy).SheetMark: Met, sheetOf(busy - formerRows - 1).SheetMark: Met,
		longer: Behind, sheetOf(first + 1).SheetMark: Behind, sheetOf(NextNonce(0, random)).SheetMark: Behind,
	} {
		if got, _ := d.Header.JudgeSheets(session.SheetMarks{mark}, "f/g", d, nil); got != want {
			t.Errorf("%+v stands as %d, not %d", mark, got, want)
		}
	}
	if d.Header.Version != 1 {
		t.Errorf("one write, on many sheets, has made %d versions", d.Header.Version)
	}
}

func TestAGroupRemembersASheetAfterManyRestartsOfItsSites(t *testing.T) {
	d, random := emptyCausalDraft(), rand.New(rand.NewPCG(1, 1))
	first := sheetOf(NextNonce(0, random))
	d.MergeSheet(first)
	for range formerRows {
		d.MergeSheet(sheetOf(NextNonce(0, random)))
	}
	if MergedCount(d, first.SheetName) < first.Count {
		t.Error("a saved sheet passes for one that is yet to come")
	}
}

func TestAnArchiveHasNoStamps(t *testing.T) {
	stamped, plain := emptyCausalDraft(), emptyCausalDraft()
	stamped.MergeSheet(sheetOf(1))
	plain.Apply([]function.Effect{sheetOf(1).Writes[0].Effect}, 0)
	if got, want := new(Archive).Part(stamped, "").Keys[0], new(Archive).Part(plain, "").Keys[0]; string(got.Value) != string(want.Value) {
		t.Errorf("it has %q, not %q", got.Value, want.Value)
	}
}

// Whatever a site offers, the keys that it leaves must pass the checks of the other voters.
func FuzzSheet(f *testing.F) {
	f.Add(wire.Encode(sheetOf(1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Sheet
		d := emptyCausalDraft()
		if wire.Decode(data, &s) != nil || !s.Fits(&d.Header, d) {
			return
		}
		s.Shorten(1 << 40)
		d.MergeSheet(&s)
		d.Expire(1 << 50)
		for _, ch := range d.Changes() {
			if !ch.Deleted && !wellFormed(ch.Key, ch.Value) {
				t.Errorf("it leaves %q under %q", ch.Value, ch.Key)
			}
		}
	})
}
