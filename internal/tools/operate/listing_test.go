package operate

import (
	"context"
	"slices"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestAListThatMayLackAGroupMakesTheBackupPartial(t *testing.T) {
	for name, wholeAt := range map[string]int{"the nodes return": 2, "they stay out": 99} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			begun := 0
			list := func(_ *client.Admin, _ context.Context, _, cursor string) ([]string, string, error) {
				if cursor != "" {
					return nil, "", call.Errorf(call.NoQuorum, "the list may lack groups")
				}
				if begun++; begun < wholeAt {
					return []string{"old"}, "doubt", nil
				}
				return []string{"old", "newborn"}, "", nil
			}
			var failed failures
			var saved []string
			err := Connect([]string{"http://unused"}, "").saveListed(t.Context(), list, "f", &failed, func(g call.Group) { saved = append(saved, g.Name) })
			want, partial := []string{"old", "newborn"}, begun < wholeAt
			if partial {
				want = want[:1]
			}
			if err != nil || !slices.Equal(saved, want) || len(failed.list()) > 0 != partial {
				t.Errorf("saved %q, and failed on %v: %v", saved, failed.list(), err)
			}
		})
	}
}
