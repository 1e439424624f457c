package client

import (
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/session"
)

// A thousand calls are in flight at all times, and the player reaches a new site every two thousand.
func TestASessionStaysSmallHoweverCallsOverlap(t *testing.T) {
	const inFlight, calls = 1000, 100_000
	held, carried := "", make([]string, inFlight)
	for i := range uint64(calls) {
		got := session.Token{
			Route: session.Route{Voters: []member.ID{1, 2, 3}},
			Past:  session.Past{Born: 7, Seq: i, Pending: []session.Position{{Stream: i / (2 * inFlight), At: i}}},
		}
		held = advance(held, carried[i%inFlight], got.String())
		if carried[i%inFlight] = held; len(held) > 100 {
			t.Fatalf("after %d calls the session has %d bytes", i, len(held))
		}
	}
}
