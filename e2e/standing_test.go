package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

type standing struct {
	Name, Standing        string
	Incarnation, Revision int
}

func standingOf(t *testing.T, c *localtest.Cluster, node string) standing {
	t.Helper()
	for _, m := range decode[struct{ Members []standing }](t, c.Do("r1", http.MethodGet, "/v1/members", "").Body).Members {
		if m.Name == node {
			return m
		}
	}
	t.Fatalf("there is no %s", node)
	return standing{}
}

func TestRefusedAndRepeatedChangesOfStandingDoNothing(t *testing.T) {
	stories(t, up(t),
		story{"a drain of a node that is down", drainWhileDown}, story{"a second removal", removeTwice},
		story{"a request that comes late", lateStanding}, story{"an answer that is lost", lostStanding},
		story{"a removal with no quorum", removeWithoutQuorum},
	)
}

func drainWhileDown(t *testing.T, c *localtest.Cluster) {
	before := standingOf(t, c, "e3")
	c.Fault("kill", "e3")
	wantFailure(t, c.Run("drain", "e3"), "doesn't answer")
	wantFailure(t, c.Run("remove", "e3"), "doesn't answer")
	c.Fault("start", "e3")
	awaitHealth(c)
	if after := standingOf(t, c, "e3"); after != before {
		t.Errorf("%+v became %+v", before, after)
	}
}

func removeTwice(t *testing.T, c *localtest.Cluster) {
	c.Must("remove", "e4")
	c.Fault("kill", "e4")
	before := standingOf(t, c, "e4")
	c.Must("remove", "e4")
	c.Must("remove", "--dead", "e4")
	c.Must("drain", "e4")
	wantRefusal(t, c.Do("r1", http.MethodPut, "/v1/members/e4/standing", `{"standing":"draining"}`), http.StatusConflict, "conflict")
	if after := standingOf(t, c, "e4"); after.Standing != "removed" || after.Revision != before.Revision {
		t.Errorf("%+v became %+v", before, after)
	}
	out := c.Must("status")
	if !strings.Contains(out, fmt.Sprint("\n", len(c.Names())-1, " nodes own")) || !strings.Contains(out, "Removed: e4.") || strings.Contains(out, "\ne4 ") {
		t.Errorf("status counts the node that is removed:\n%s", out)
	}
}

func lateStanding(t *testing.T, c *localtest.Cluster) {
	wantTooLate := func(seen standing, to string) {
		t.Helper()
		body := fmt.Sprintf(`{"standing":%q,"if_incarnation":%d,"if_revision":%d}`, to, seen.Incarnation, seen.Revision)
		wantRefusal(t, c.Do("r1", http.MethodPut, "/v1/members/e2/standing", body), http.StatusConflict, "conflict")
	}
	seen := standingOf(t, c, "e2")
	c.Must("drain", "e2")
	c.Must("drain", "--undo", "e2")
	wantTooLate(seen, "draining")

	seen = standingOf(t, c, "e2")
	c.Fault("kill", "e2")
	c.Fault("wipe", "e2")
	c.Fault("start", "e2")
	awaitHealth(c)
	wantTooLate(seen, "removed")
}

func lostStanding(t *testing.T, c *localtest.Cluster) {
	lossy := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusGatewayTimeout)
		}
		return r.Method == http.MethodPut
	})
	wantFailure(t, localtest.Run(t, "drain", "e1", "--url", lossy, "--token", c.Token), "the outcome is unknown")
}

// loseWatermark makes a node's kill look like a crash of its machine, after which it needs every other voter's word.
func loseWatermark(t *testing.T, node localtest.Node) {
	paths, _ := filepath.Glob("/dev/shm/tagalong-watermark-*")
	for _, path := range paths {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), node.DataDir+"\x00") {
			if err := os.Remove(path); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// The root's owner still takes writes, and would commit them once the empty r3 lets r2 vote again.
func removeWithoutQuorum(t *testing.T, c *localtest.Cluster) {
	c.MustCall("e1", "kv/kept", "add", addOne)
	c.Fault("kill", "r3")
	c.Fault("kill", "r2")
	loseWatermark(t, c.Node("r2"))
	c.Fault("start", "r2")
	r := localtest.Run(t, "remove", "--dead", "r3", "--url", c.Node("r1").URL, "--token", c.Token)
	if wantFailure(t, r, "nothing was changed"); strings.Contains(r.Stderr, "unknown") {
		t.Error(r)
	}
	c.Fault("wipe", "r3")
	c.Fault("start", "r3")
	awaitHealth(c)
	if r3 := standingOf(t, c, "r3"); r3.Standing != "active" {
		t.Errorf("the new disk is %+v", r3)
	}
}
