package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestABackupSavesWhatTheRestOfTheDirectoryLists(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	const groups = 40
	inParallel(groups, 8, func(i int) { c.MustCall("e1", fmt.Sprint("kv/g", i), "add", addOne) })
	// As when a shard of the first page is out.
	short := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		out := r.URL.Path == "/v1/groups/kv" && r.URL.Query().Get("cursor") == ""
		if out {
			http.Error(w, "out of order", http.StatusServiceUnavailable)
		}
		return out
	})
	r := localtest.Run(t, "backup", file, "--url", short, "--token", c.Token)
	if wantFailure(t, r, "kv/*"); !strings.Contains(r.Stdout, fmt.Sprint(groups, " groups")) {
		t.Error(r)
	}
}
