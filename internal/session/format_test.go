package session

import (
	"reflect"
	"testing"

	"tagalong/internal/member"
)

func TestTokensOfEveryFormatAreRead(t *testing.T) {
	want := Token{
		Route: Route{Epoch: 3, Owner: 1, Voters: []member.ID{1}},
		Past:  Past{Born: 7, Seq: 9, Pending: []Position{{Stream: 4, At: 2}}},
	}
	for text, nextVersion := range map[string]uint64{"AQMAAAABAQAAAAEAAAAAAAAABwkBBAIAAAA": 0, "AgMAAAABAQAAAAEAAAAAAAAABwkBBAIABgAA": 6} {
		want.Past.NextVersion = nextVersion
		if got, err := Parse(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives %+v, %v", text, got, err)
		}
	}
}
