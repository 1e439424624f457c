// Package session is the token that a client keeps for each group: where the group was, and how much of it the client has seen.
//
// Tokens aren't signed. A false route costs its bearer a hop, and a false past makes only its bearer wait.
package session

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/state"
	"tagalong/internal/wire"
)

const (
	version  = 1
	maxBytes = 32 << 10
	// A node does work for each seat and each position, so a token that a client made up can name only so many.
	maxSeats   = 16
	maxPending = 256
)

// Route is where a group was last known to be. It is only ever a hint.
type Route struct {
	Epoch uint64
	Owner member.ID
	Seats []member.ID // in order of succession
}

// Known reports whether the route names any node.
func (r *Route) Known() bool { return len(r.Seats) > 0 }

// Code implements wire.Value.
func (r *Route) Code(c *wire.Coder) {
	wire.Uint(c, &r.Epoch)
	wire.Fixed32(c, &r.Owner)
	wire.Each(c, &r.Seats, wire.Fixed32)
}

// Token is a session token. The zero Token is that of a new client.
type Token struct {
	Route Route
	Past  state.Past
}

// Code implements wire.Value.
func (t *Token) Code(c *wire.Coder) {
	t.Route.Code(c)
	t.Past.Code(c)
}

func (t *Token) String() string {
	return base64.RawURLEncoding.EncodeToString(wire.Append(append(make([]byte, 0, 64), version), t))
}

var (
	errMalformed = errors.New("the session token is not one that Tagalong gave out")
	errTooWide   = fmt.Errorf("the session tokens name pending writes at more than %d sites", maxPending)
)

// Parse reads a token, or several joined by commas.
func Parse(text string) (merged Token, err error) {
	if len(text) > maxBytes {
		return Token{}, errMalformed
	}
	for part := range strings.SplitSeq(text, ",") {
		if part = strings.TrimSpace(part); part == "" {
			continue
		}
		var t Token
		data, err := base64.RawURLEncoding.DecodeString(part)
		if err != nil || len(data) == 0 || data[0] != version || wire.Decode(data[1:], &t) != nil {
			return Token{}, errMalformed
		}
		if len(t.Route.Seats) > maxSeats || len(t.Past.Pending) > maxPending {
			return Token{}, errMalformed
		}
		if merged.merge(t); len(merged.Past.Pending) > maxPending {
			return Token{}, errTooWide
		}
	}
	return merged, nil
}

func (t *Token) merge(later Token) {
	if t.Past.Born != later.Past.Born {
		*t = later
		return
	}
	if later.Route.Known() && later.Route.Epoch >= t.Route.Epoch {
		t.Route = later.Route
	}
	t.Past.Seq = max(t.Past.Seq, later.Past.Seq)
	for _, p := range later.Past.Pending {
		if i := slices.IndexFunc(t.Past.Pending, func(q state.Position) bool { return q.Stream == p.Stream }); i >= 0 {
			t.Past.Pending[i].At = max(t.Past.Pending[i].At, p.At)
		} else {
			t.Past.Pending = append(t.Past.Pending, p)
		}
	}
}

// Advance gives the token that a client should hold after a reply. The reply's token covers the one that its call carried,
// but not what the client has got since from calls that ran beside it.
func Advance(held, carried, got Token) Token {
	held.Past.Pending = slices.DeleteFunc(slices.Clone(held.Past.Pending), func(p state.Position) bool {
		covers := func(q state.Position) bool { return q.Stream == p.Stream && q.At >= p.At }
		return carried.Past.Born == held.Past.Born && slices.ContainsFunc(carried.Past.Pending, covers)
	})
	held.merge(got)
	return held
}
