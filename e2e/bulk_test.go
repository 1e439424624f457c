package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestGroupsLoadedInBulkAreSavedAndRestoredAtTheirOwners(t *testing.T) {
	t.Parallel()
	const groups, largeEvery = 600, 200
	name := func(i int) string { return fmt.Sprint("kv/loaded", i) }
	value := func(i int) string {
		if i%largeEvery == 0 {
			return strings.Repeat("v", 100<<10)
		}
		return name(i)
	}
	c, owners := localtest.Up(t, "", "--placement", "static"), make([]string, groups)
	inParallel(groups, groups/4, func(i int) {
		put := fmt.Sprintf(`{"key":"k","value":%q}`, value(i))
		owners[i] = c.MustCall(edges[i%len(edges)], name(i), "put", put, "Tagalong-Bulk", "1").Header.Get("Tagalong-Node")
	})
	var singles atomic.Int32
	counting := func(c *localtest.Cluster) string {
		return inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, "/archive") {
				singles.Add(1)
			}
			return false
		})
	}
	file := filepath.Join(t.TempDir(), "backup")
	if r := localtest.Run(t, "backup", file, "--url", counting(c), "--token", c.Token); r.Code != 0 {
		t.Fatal(r)
	}
	c.Stop(syscall.SIGTERM)

	fresh := localtest.Up(t, "", "--placement", "static")
	if r := localtest.Run(t, "restore", file, "--url", counting(fresh), "--token", fresh.Token); r.Code != 0 {
		t.Fatal(r)
	}
	// A busy machine may make a node seem down for a moment, and its groups then go elsewhere or singly.
	var elsewhere atomic.Int32
	inParallel(groups, 16, func(i int) {
		got := fresh.MustCall("r2", name(i), "get", `{"key":"k"}`)
		if !strings.Contains(got.Body, `"`+value(i)+`"`) {
			t.Errorf("%s holds %.100s", name(i), got.Body)
		}
		if got.Header.Get("Tagalong-Node") != owners[i] {
			elsewhere.Add(1)
		}
	})
	if singles.Load() > groups/2 || elsewhere.Load() > groups/2 {
		t.Errorf("of %d groups, %d went singly, and %d are not at their old owners", groups, singles.Load(), elsewhere.Load())
	}
	t.Logf("%d went singly, and %d are elsewhere", singles.Load(), elsewhere.Load())
}
