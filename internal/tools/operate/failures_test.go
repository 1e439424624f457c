package operate

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func TestOnlyAnOutageOfTheClusterEndsWorkOnItsGroups(t *testing.T) {
	const groups, sound = 640, 50
	w, whole := newWarehouse(t, groups, false)
	file := w.backUp(t, whole)
	for _, clusterOut := range []bool{false, true} {
		t.Run(strconv.FormatBool(clusterOut), func(t *testing.T) {
			t.Parallel()
			var out atomic.Bool
			node := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
				number, _ := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(r.URL.Path, "/v1/groups/f/"), "/archive"))
				switch {
				case strings.HasPrefix(r.URL.Path, "/v1/bulk/"): // leaves all to be done singly
				case number >= sound || out.Load():
					out.Store(clusterOut)
					answer.WriteHeader(http.StatusServiceUnavailable)
					_ = json.NewEncoder(answer).Encode(schema.ProblemOf(call.Reply{Err: call.Errorf(call.NoQuorum, "out of reach"), Sole: true}))
				default:
					w.ServeHTTP(answer, r)
				}
			}))
			defer node.Close()
			c := Connect([]string{node.URL}, "token")
			summary, err := c.Backup(t.Context(), new(bytes.Buffer))
			if clusterOut {
				if err == nil || !strings.Contains(err.Error(), "in a row") {
					t.Errorf("got %v", err)
				}
				return
			}
			if err != nil || summary.Groups != sound || len(summary.Failed) != groups-sound {
				t.Errorf("%d groups were saved, and %d failed: %v", summary.Groups, len(summary.Failed), err)
			}
			if restored, err := c.Restore(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true}); err != nil || len(restored.Failed) != groups-sound {
				t.Errorf("%d groups were not restored: %v", len(restored.Failed), err)
			}
		})
	}
}

func TestAFailureThatMayBeMendedCountsBehindOneThatLasts(t *testing.T) {
	var f failures
	all := call.Group{Function: "wallet", Name: everyOther}
	if f.add(all, beyondMending{errors.New("the backup could not save it")}); len(f.mayMend()) > 0 {
		t.Error("a lasting failure may be mended")
	}
	if f.add(all, errors.New("its deploy found no quorum")); len(f.mayMend()) == 0 {
		t.Error("a deploy that another run may make is taken for lasting")
	}
}
