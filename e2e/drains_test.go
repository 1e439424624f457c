package e2e

import (
	"net/http"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestADrainGoesByTheRoot(t *testing.T) {
	c := up(t)
	// As when two commands have each counted four.
	wantRefusal(t, c.Do("r1", http.MethodPut, "/v1/members/r3/standing", `{"standing":"draining"}`), http.StatusConflict, "conflict")

	c.Must("remove", "e1")
	seen := c.Do("r1", http.MethodGet, "/v1/status?node=e1", "").Body
	c.Must("drain", "--undo", "e1")
	behind := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/status" {
			_, _ = w.Write([]byte(seen))
		}
		return r.URL.Path == "/v1/status"
	})
	wantFailure(t, localtest.Run(t, "drain", "e1", "--url", behind, "--token", c.Token), "has changed")
}
