package client

import (
	"encoding/base64"
	"testing"

	"tagalong/internal/session"
	"tagalong/internal/wire"
)

type firstFormat struct{ session.Token }

func (t *firstFormat) Code(c *wire.Coder) {
	t.Route.Code(c)
	t.Past.CodeUnversioned(c)
	t.Wrote.Code(c)
}

func TestAClusterGetsTokensInItsOwnFormat(t *testing.T) {
	token := func(seq uint64) string {
		return base64.RawURLEncoding.EncodeToString(new(wire.Coder).Append([]byte{1}, &firstFormat{session.Token{Past: session.Past{Born: 7, Seq: seq}}}))
	}
	if _, err := session.Parse(token(1)); err != nil {
		t.Fatal(err)
	}
	if got, want := advance(token(2), token(1), token(3)), token(2)+","+token(3); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
