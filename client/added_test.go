package client

import (
	"strings"
	"testing"

	"tagalong/internal/session"
)

func TestAnAddedTokenStaysApartUntilACallHasCarriedIt(t *testing.T) {
	at := func(born, seq uint64) string {
		return (&session.Token{Past: session.Past{Born: born, Seq: seq}}).String()
	}
	for _, own := range []string{"", at(2, 20)} {
		added := at(2, 10)
		held := advance(withAdded(own, added), own, at(2, 21)) // the reply to a call from before
		if want := added + "," + at(2, 21); held != want {
			t.Errorf("the session is %q, and not %q", held, want)
		}
		if held = advance(advance(held, own, at(2, 22)), held, at(2, 23)); held != at(2, 23) {
			t.Errorf("once a call has carried it, the session is %q", held)
		}
	}
	held := at(4, 1)
	for seq := range uint64(1000) {
		held = withAdded(held, at(2, seq))
	}
	if all, err := session.Parse(held); err != nil || all.Past.Of(2).Seq != 999 || !strings.HasSuffix(held, at(4, 1)) {
		t.Errorf("a thousand tokens give %+v, %v", all.Past, err)
	}
}
