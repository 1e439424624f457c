package route

import (
	"bytes"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

func TestATimingFollowsAllThatAnEarlierVersionReads(t *testing.T) {
	timed := Answer{Timing: call.Timing{Queue: 1, Function: 2, Commit: 3}}
	for _, pair := range [][2]wire.Value{{&Answer{}, &timed}, {&Offer{Needed: 2}, &Offer{Needed: 2, Answer: timed}}} {
		want := append(wire.Encode(pair[0]), 2, 4, 6)
		if got := wire.Encode(pair[1]); !bytes.Equal(got, want) {
			t.Errorf("a timed %T is %x, want %x", pair[1], got, want)
		}
		if err := wire.Decode(want, pair[0]); err != nil || !bytes.Equal(wire.Encode(pair[0]), want) {
			t.Errorf("%x reads as %+v (%v)", want, pair[0], err)
		}
	}
}
