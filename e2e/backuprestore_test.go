package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestABackupThatOverlapsARestoreIsPartial(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	// through runs a command, and another when the first asks for a path.
	through := func(path string, outer, inner []string) (outerRun, innerRun localtest.Result) {
		var once sync.Once
		ran := make(chan localtest.Result, 1)
		front := inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasPrefix(r.URL.Path, path) {
				once.Do(func() { ran <- c.Run(inner...) })
			}
			return false
		})
		outerRun = localtest.Run(t, append(outer, "--url", front, "--token", c.Token)...)
		if len(ran) == 0 {
			t.Fatal(outerRun)
		}
		return outerRun, <-ran
	}
	backup, restore := []string{"backup", file}, []string{"restore", file, "--overwrite"}
	restored, saved := through("/v1/bulk/import", restore, backup)
	wantFailure(t, saved, "kv/*: a restore")
	saved, again := through("/v1/bulk/export", backup, restore)
	if wantFailure(t, saved, "kv/*: a restore"); restored.Code != 0 || again.Code != 0 {
		t.Error(restored, again)
	}
	c.Must(backup...)

	// To run the first of two restores again would undo the second.
	overtaken, _ := through("/v1/bulk/import", restore, restore)
	if wantFailure(t, overtaken, "another restore has begun"); strings.Contains(overtaken.Stderr, "run it again") {
		t.Error(overtaken)
	}
}
