package catalog

import (
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/member"
)

// garbage holds the same undecodable value under every key, and a head of one.
type garbage struct{ function.State }

func (garbage) Get(key string) ([]byte, bool) {
	if key == headKey {
		return []byte{1, 0, 0, 0, 0, 0, 0, 0}, true
	}
	return []byte{0xff}, true
}

func (garbage) Scan(prefix, _ string, visit func(key, value []byte) bool) {
	visit([]byte(prefix), []byte{0xff})
}

func TestADamagedEntryOfTheRootIsNotTakenAsAbsent(t *testing.T) {
	for method, argument := range map[string]any{
		sinceMethod:  0,
		joinMethod:   Join{Profile: member.Profile{Name: "e1"}},
		deployMethod: struct{}{},
	} {
		outcome := emptyCopy().runs(&function.Invocation{Method: method, Argument: toJSON(argument), State: garbage{}})
		if outcome.Err == nil || outcome.Err.Detail != damagedRoot().Err.Detail {
			t.Errorf("%s gives %+v", method, outcome)
		}
	}
}
