package state

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                         { return nil, false }
func (noKeys) Scan(string, string, func(key, value []byte) bool) {}

func emptyCausalDraft() *Draft { return NewDraft(Header{Level: call.Causal, Born: 2}, noKeys{}) }

func sheetOf(nonce uint64) *Sheet {
	s := &Sheet{SheetMark: SheetMark{SheetName: SheetName{Born: 2, Nonce: nonce}}, FunctionVersion: 1}
	id := ParseRequestID("019b76da-a800-7000-8000-000000000001")
	s.Answer(id, "put")
	s.Writes = []SheetWrite{{Number: 1, ID: id, Effect: function.Effect{Op: function.Put, Key: "p/ann", Value: []byte("here")}}}
	return s
}

func TestAGroupRemembersItsLatestSheets(t *testing.T) {
	d := emptyCausalDraft()
	for nonce := range uint64(sheetsRemembered + 1) {
		d.MergeSheet(sheetOf(nonce))
	}
	for nonce, want := range map[uint64]Standing{0: Behind, 1: Met, sheetsRemembered: Met} {
		if got, _ := d.Header.JudgeSheets(session.SheetMarks{sheetOf(nonce).SheetMark}, "f/g", d, nil); got != want {
			t.Errorf("sheet %d stands as %d, not %d", nonce, got, want)
		}
	}
	if d.Header.Version != 1 {
		t.Errorf("one write, on many sheets, has made %d versions", d.Header.Version)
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
		d.MergeSheet(&s)
		d.Expire(1 << 50)
		for _, ch := range d.Changes() {
			if !ch.Deleted && !wellFormed(ch.Key, ch.Value) {
				t.Errorf("it leaves %q under %q", ch.Value, ch.Key)
			}
		}
	})
}
