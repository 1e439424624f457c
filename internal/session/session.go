// Package session is the token that a client keeps for each group: where the group was, and how much of it the client has seen.
//
// None is signed. A false route costs its bearer a hop, and a false past has only its bearer refused.
package session

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

const (
	version  = 2
	maxBytes = 32 << 10
	// A node does work for each voter and each position, so a token that a client made up can name only so many.
	maxVoters  = 16
	maxPending = 256
	maxParts   = 256
	// The first five releases' clients send again a write that was answered "local", with that answer's token after this mark.
	receiptMark = "~"
	// Those tokens have their site's signature as a position in this stream.
	signatureStream = 1 << 56
)

// Route is where a group was last known to be. It is only ever a hint.
type Route struct {
	Epoch  uint64
	Owner  member.ID
	Voters []member.ID // in order of succession
}

// Known reports whether the route names any node.
func (r *Route) Known() bool { return len(r.Voters) > 0 }

// Equal reports whether two routes say the same.
func (r *Route) Equal(other *Route) bool {
	return r.Epoch == other.Epoch && r.Owner == other.Owner && slices.Equal(r.Voters, other.Voters)
}

// Code implements wire.Value.
func (r *Route) Code(c *wire.Coder) {
	wire.Uint(c, &r.Epoch)
	wire.Fixed32(c, &r.Owner)
	wire.Each(c, &r.Voters, wire.Fixed32)
}

// Token is a session token. The zero Token is that of a new client.
type Token struct {
	Route Route
	Past  Past
	Wrote Position // only an earlier release sets it, and nothing reads it
}

// Code implements wire.Value.
func (t *Token) Code(c *wire.Coder) {
	t.Route.Code(c)
	t.Past.codeInToken(c)
	t.Wrote.Code(c)
}

// firstFormat is a token as format 1 holds it.
type firstFormat Token

func (t *firstFormat) Code(c *wire.Coder) {
	t.Route.Code(c)
	t.Past.CodeUnversioned(c)
	t.Wrote.Code(c)
}

func (t *Token) String() string { return new(Codec).Format(t) }

// A Codec turns tokens into text and back, in scratch space that it keeps.
type Codec struct {
	coder      wire.Coder
	data, text []byte
	token      Token
}

// Format gives a token's text.
func (c *Codec) Format(t *Token) string {
	c.data = c.coder.Append(append(c.data[:0], version), t)
	c.text = base64.RawURLEncoding.AppendEncode(c.text[:0], c.data)
	if len(t.Past.Sheets) > 0 {
		c.data = c.coder.Append(c.data[:0], &t.Past.Sheets)
		c.text = base64.RawURLEncoding.AppendEncode(append(c.text, sheetsFollow...), c.data)
	}
	return string(c.text)
}

func (c *Codec) decode(text string) (_ Token, ok bool) {
	var err error
	text, sheets, namesSheet := strings.Cut(text, sheetsFollow)
	c.text, c.token = append(c.text[:0], text...), Token{}
	if namesSheet {
		if data, err := base64.RawURLEncoding.DecodeString(sheets); err != nil || wire.Decode(data, &c.token.Past.Sheets) != nil {
			return Token{}, false
		}
	}
	if c.data, err = base64.RawURLEncoding.AppendDecode(c.data[:0], c.text); err != nil || len(c.data) == 0 {
		return Token{}, false
	}
	var format wire.Value
	switch c.data[0] {
	case version:
		format = &c.token
	case 1:
		format = (*firstFormat)(&c.token)
	default:
		return Token{}, false
	}
	rest, err := c.coder.Next(c.data[1:], format)
	c.token.Past.Pending = slices.DeleteFunc(c.token.Past.Pending, func(p Position) bool { return p.Stream == signatureStream })
	return c.token, err == nil && len(rest) == 0 && len(c.token.Route.Voters) <= maxVoters && len(c.token.Past.Pending) <= maxPending
}

var (
	errMalformed = errors.New("the session token is not one that Tagalong gave out")
	errTooMany   = fmt.Errorf("a call may bring %d session tokens at most", maxParts)
	errTooWide   = fmt.Errorf("the session tokens name unsaved writes at more than %d sites", maxSheets)
)

// Parse reads a token, or several joined by commas.
func Parse(text string) (Token, error) { return new(Codec).Parse(text) }

// Parse is the function of that name.
func (c *Codec) Parse(text string) (merged Token, err error) {
	if len(text) > maxBytes {
		return Token{}, errMalformed
	}
	var parts []Past
	several := strings.Contains(text, ",")
	for part := range strings.SplitSeq(text, ",") {
		part = demandOf(part)
		if part == "" {
			continue
		}
		t, ok := c.decode(part)
		if !ok {
			return Token{}, errMalformed
		}
		if merged.merge(t); merged.Past.tooWide() {
			return Token{}, errTooWide
		}
		if several {
			parts = append(parts, t.Past)
		}
	}
	if len(parts) > 1 {
		if merged.Past, err = joinParts(parts); err != nil {
			return Token{}, err
		}
	}
	return merged, nil
}

// demandOf gives the token that a part of a list demands, or nothing.
// A receipt demands only a sheet. Its write then waits for that, or is lost with it, and never runs without what it had seen there.
func demandOf(part string) string {
	token, isReceipt := strings.CutPrefix(strings.TrimSpace(part), receiptMark)
	if isReceipt && !NamesSheet(token) {
		return ""
	}
	return token
}

func (p *Past) tooWide() bool { return len(p.Pending) > maxPending || len(p.Sheets) > maxSheets }

// joinParts gives the past of the last part's group.
func joinParts(parts []Past) (Past, error) {
	if len(parts) > maxParts {
		return Past{}, errTooMany
	}
	joined, ofOthers := (&Past{Parts: parts}).Of(parts[len(parts)-1].Born), 0
	for _, part := range parts {
		if joined.Sheets = joined.Sheets.With(part.Sheets); len(joined.Sheets) > maxSheets {
			return Past{}, errTooWide
		}
		if part.Born != joined.Born {
			ofOthers += len(part.Pending)
		}
	}
	if max(len(joined.Pending), ofOthers) > maxPending {
		return Past{}, errTooWide
	}
	return joined, nil
}

func (t *Token) merge(later Token) {
	if t.Past.Born != later.Past.Born {
		*t = Token{Route: later.Route, Past: later.Past}
		return
	}
	if later.Route.Known() && later.Route.Epoch >= t.Route.Epoch {
		t.Route = later.Route
	}
	t.Past.Join(later.Past)
}

// Advance gives the token that a client should hold after a reply. The reply's token covers the one that its call carried,
// but not what the client has got since from calls that ran beside it.
func Advance(held, carried, got Token) Token {
	held.Past.Pending = slices.DeleteFunc(slices.Clone(held.Past.Pending), func(p Position) bool {
		covers := func(q Position) bool { return q.Stream == p.Stream && q.At >= p.At }
		return carried.Past.Born == held.Past.Born && slices.ContainsFunc(carried.Past.Pending, covers)
	})
	held.Past.Sheets = slices.DeleteFunc(slices.Clone(held.Past.Sheets), carried.Past.Sheets.Covers)
	held.merge(got)
	return held
}
