package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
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

func TestARestoreThatIsOvertakenAsItEndsItsHoldsSaysSo(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	var once sync.Once
	front := inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/bulk/hold" && strings.Contains(c.Do("r1", http.MethodGet, "/v1/restore", "").Body, "releasing") {
			once.Do(func() { c.Run("restore", file, "--overwrite") })
		}
		return false
	})
	wantFailure(t, localtest.Run(t, "restore", file, "--overwrite", "--url", front, "--token", c.Token), "the later one takes its place")
}

func TestABackupIsPartialUntilARestoresFailuresAreMended(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	broken := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/groups/kv/ann/archive" {
			http.Error(w, "out of order", http.StatusBadGateway)
			return true
		}
		return r.URL.Path == "/v1/bulk/import" // which leaves all to be done singly
	})
	wantFailure(t, localtest.Run(t, "restore", file, "--overwrite", "--url", broken, "--token", c.Token), "kv/ann: ")
	wantFailure(t, c.Run("backup", file), "kv/*: a restore")
	if out := c.Run("status").Stdout; !strings.Contains(out, "the functions stay closed to callers") {
		t.Errorf("status says: %s", out)
	}
	wantClosed(t, c.Call("e1", "kv/bob", "add", addOne))

	// No further run would mend what a backup lacks.
	c.Must("restore", "--abandon")
	c.MustCall("e1", "kv/bob", "add", addOne)
	wantFailure(t, c.Run("restore", file+".partial", "--overwrite"), "kv/bob: ")
	c.Must("backup", file)
}

func TestARestoreTurnsBackCodeThatCameWhileItPlanned(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.Must("backup", file)
	var once sync.Once
	var deployed atomic.Bool
	front := inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/barrier" { // as the restore that this one stops may
			once.Do(func() { deployed.Store(c.Run("deploy", source, "--export", "picky").Code == 0) })
		}
		return false
	})
	if run := localtest.Run(t, "restore", file, "--overwrite", "--url", front, "--token", c.Token); run.Code != 0 || !deployed.Load() {
		t.Fatal(run, deployed.Load())
	}
	c.MustCall("r1", "wallet/ann", "credit", "10") // which the picky code refuses
}

// A group with timers or messages is created and held before its import, so it is refused in another way.
func TestADeletedGroupThatWasBusyFailsNoRestore(t *testing.T) {
	c, dir, file := up(t), scaffold(t, "purse"), filepath.Join(t.TempDir(), "backup")
	edit(t, dir, "testdata/purse.go", "", "")
	c.Must("deploy", dir)
	c.MustCall("e1", "purse/timed", "beat", "{}")
	c.MustCall("e1", "purse/sender", "pay", `{"function":"absent","to":"bob"}`)
	awaitFailed(t, c, 1)
	c.Must("backup", file)
	c.Must("discard", "purse/sender", "--all")
	c.Must("delete", "purse/timed")
	c.Must("delete", "purse/sender")
	if out := c.Must("restore", file, "--overwrite"); !strings.Contains(out, "  purse/sender\n  purse/timed\n") {
		t.Error(out)
	}
	if out := c.Run("status").Stdout; strings.Contains(out, "restore") {
		t.Errorf("status says: %s", out)
	}
}

func TestAFailureThatNoRestoreCanMendLeavesBackupsWhole(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.Must("deploy", source, "--export", "first", "--name", "purse")
	c.MustCall("e1", "wallet/gone", "credit", "1")
	c.Must("backup", file)
	c.Must("delete", "wallet/gone")
	if out := c.Must("restore", file, "--overwrite"); !strings.Contains(out, "and 0 groups") || !strings.Contains(out, "  wallet/gone\n") {
		t.Error(out)
	}
	if out := c.Run("status").Stdout; strings.Contains(out, "restore") {
		t.Errorf("status says: %s", out)
	}
	c.Must("backup", file+"-2")

	other := localtest.Up(t, "", "--placement", "static")
	other.Must("deploy", source, "--export", "first")
	other.Create("r1", "wallet/gone", "causal")
	restored := other.Run("restore", file, "--overwrite")
	wantFailure(t, restored, "wallet/gone: ")
	for _, advice := range []string{restored.Stderr, other.Run("status").Stdout} {
		if strings.Contains(advice, "--overwrite") || !strings.Contains(advice, "another run would not") {
			t.Errorf("the advice is: %s", advice)
		}
	}
	other.Must("backup", file+"-3")

	c.Must("deploy", source, "--export", "relaxed", "--name", "purse")
	c.MustCall("e1", "purse/ann", "credit", "1")
	wantFailure(t, c.Run("restore", file+"-2", "--overwrite"), "purse/*: ")
	c.Must("backup", file+"-4")
}
