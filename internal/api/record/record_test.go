package record

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"tagalong/internal/call"
)

var examples = []Record{
	{Type: Auth, Token: "token"},
	{Type: Call, Tag: 300, Request: call.Request{Group: call.Group{Function: "f", Name: "é/"}, Method: "m", ID: "i", Session: "s", Timeout: time.Second, Argument: bytes.Repeat([]byte("x"), 20000)}},
	{Type: Call, Tag: 1, Request: call.Request{Argument: []byte("a"), Sent: time.UnixMilli(1800000000000), Order: call.Order{Nonce: 7, Firm: true, After: []call.Earlier{{ID: "i", Nonce: 1}}}}},
	{Type: Call, Tag: 1, Request: call.Request{Argument: []byte("a"), Sent: time.UnixMilli(1800000000000), Order: call.Order{Nonce: 7, GivenUp: true, CallOff: true, Unsure: true, NeverSure: true}}},
	{Type: Call, Tag: 1, Request: call.Request{Argument: []byte("a"), Order: call.Order{Nonce: 7, Stops: []string{call.AnyID, "i"}}}},
	{Type: Watch, Tag: 1, Request: call.Request{Argument: []byte("a"), Resumed: true}},
	{Type: Cancel, Tag: 1<<64 - 1},
	{Type: Approach, Arriving: true, Request: call.Request{Group: call.Group{Function: "f", Name: "g"}, Session: "s"}},
	{Type: Welcome, Node: "n", Time: 1800000000000, Expires: 1800000060000},
	{Type: Result, Tag: 1, Reply: call.Reply{Result: []byte("r"), Session: "s", Node: "n", Level: call.Causal, Epoch: 2, Version: 3, Saved: call.SavedLocal, FunctionVersion: 4, Created: true, Path: call.CaughtUp}},
	{Type: Error, Tag: 1, Reply: call.Reply{Err: &call.Error{Code: call.Stale, Detail: "d", MaybeApplied: true}, Node: "n", Version: 3}},
	{Type: Call, Tag: 1, Request: call.Request{Argument: []byte("a"), Timed: true}},
	{Type: Result, Tag: 1, Reply: call.Reply{Result: []byte("r"), Timing: call.Timing{Queue: time.Microsecond, Function: time.Millisecond, Commit: time.Second, Forwarding: time.Minute}}},
	{Type: Error, Tag: 1, Reply: call.Reply{Err: &call.Error{Code: call.Timeout}, Timing: call.Timing{Forwarding: time.Second}}},
	{Type: Health, Node: "n", Up: true},
}

func TestRecordsSurviveOneMessage(t *testing.T) {
	var message []byte
	for _, r := range examples {
		message = r.Append(message)
	}
	for _, want := range examples {
		var got Record
		var err error
		if message, err = got.Parse(message); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v (%v), want %+v", got, err, want)
		}
	}
}

// Clients in other languages depend on these bytes.
func TestLayoutIsAsDocumented(t *testing.T) {
	r := Record{Type: Call, Tag: 300, Request: call.Request{Group: call.Group{Function: "f", Name: "g"}, Method: "m", ID: "i", Timeout: 5 * time.Millisecond, Argument: []byte("{}")}}
	if got, want := string(r.Append(nil)), "\x02\x0f\xac\x02\x05\x01f\x01g\x01m\x01i\x00\x02{}"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if rest, err := r.Parse([]byte("\x07\x03\x09newer"[:5] + "!")); err != nil || r.Tag != 9 || string(rest) != "!" {
		t.Errorf("a record with unknown fields gave %+v, %q, %v", r, rest, err)
	}
}

func FuzzParse(f *testing.F) {
	for _, r := range examples {
		r.Request.Argument = nil
		f.Add(r.Append(nil))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var first, second Record
		rest, err := first.Parse(message)
		if err != nil {
			return
		}
		if len(rest) >= len(message) {
			t.Fatal("no progress")
		}
		if rest, err = second.Parse(first.Append(nil)); err != nil || len(rest) > 0 || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v (%v)", first, second, err)
		}
	})
}
