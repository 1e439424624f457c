package state

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

func TestAWriteKeepsItsCall(t *testing.T) {
	w := Write{
		Position: 7, ID: ParseRequestID("a"), Record: Record{Player: "ann", Result: []byte("1")},
		Effects: []function.Effect{{Op: function.Put, Key: "k", Value: []byte("v")}},
		Run:     Run{Method: "set", Argument: []byte("{}"), Caller: call.Caller{Kind: call.Player, ID: "ann"}, Now: 5, Seed: 9, Blind: true, Base: 3, Stops: []RequestID{anyID}},
		saw:     []seen{{now: 5, stream: 2, version: 3, tally: wire.Encode(new(tally))}},
	}
	var got Write
	if err := wire.Decode(wire.Encode(&w), &got); err != nil || !reflect.DeepEqual(got, w) {
		t.Errorf("%+v came back as %+v: %v", w, got, err)
	}
}

func FuzzAWriteIsReadAsItWasWritten(f *testing.F) {
	f.Add(wire.Encode(&Write{ID: ParseRequestID("a")}))
	f.Add(wire.Encode(&Write{Run: Run{Method: "set", Local: true, Endless: true, Leapt: 4, Stops: []RequestID{ParseRequestID("b"), anyID}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Write
		if wire.Decode(data, &first) != nil {
			return
		}
		if err := wire.Decode(wire.Encode(&first), &second); err != nil || !bytes.Equal(wire.Encode(&first), wire.Encode(&second)) {
			t.Errorf("%+v came back as %+v: %v", first, second, err)
		}
	})
}

func TestTheThirdReleasesWritesAndStreamsOpenWhole(t *testing.T) {
	w := Write{Run: Run{Method: "left from the last use"}}
	err := wire.Decode([]byte("\x07\x02ta\x04\x01\x00\x00\x00\x00\x00\x00\x00\x03ann\x02\x00\x00\x00\x01\x05\x01\x011\x01\x01\x01k\x01v\x00\x00\x00\x00\x00"), &w)
	if err != nil || w.Position != 7 || w.Record.Player != "ann" || len(w.Effects) != 1 || string(w.Effects[0].Value) != "v" || w.Run.Method != "" {
		t.Errorf("the write is read as %+v: %v", w, err)
	}
	s, ok := decodeStream([]byte("\x03\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x07\x04\x01\x01\x01\x01\x01\x01\x01\x01"))
	if !ok || s.ID != 3 || s.Position != 7 || s.Lineage != 0x0101010101010101 || s.Doubted != 0 {
		t.Errorf("the stream is read as %+v", s)
	}
}

func TestAStreamKeepsItsDoubts(t *testing.T) {
	for _, s := range []Stream{{ID: 1, Doubted: 4}, {ID: 1, Lineage: 2, Forgotten: 9}} {
		if got, ok := decodeStream(wire.Encode(&s)); !ok || got.Doubted != s.Doubted || got.Forgotten != s.Forgotten || got.Lineage != s.Lineage {
			t.Errorf("%+v came back as %+v", s, got)
		}
	}
}

func TestAnArgumentThatWasLoggedWithoutItsValueIsWhole(t *testing.T) {
	value := strings.Repeat("x", 1000)
	argument := `{"value":"` + value + `"}`
	w := Write{
		ID: ParseRequestID("a"), Run: Run{Method: "put", Argument: []byte(`{"value":""}`), shared: 2, offset: 10},
		Effects: []function.Effect{{Op: function.Delete, Key: "old"}, {Op: function.Put, Key: "k", Value: []byte(value)}},
	}
	var got Write
	stored := wire.Encode(&w)
	if err := wire.Decode(stored, &got); err != nil || string(got.Argument()) != argument || len(stored) > 1100 {
		t.Errorf("%d bytes are stored, and give the argument %.40q: %v", len(stored), got.Argument(), err)
	}
}
