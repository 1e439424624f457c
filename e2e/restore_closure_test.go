package e2e

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

func wantClosed(t *testing.T, r localtest.Response) {
	t.Helper()
	if r.Status != http.StatusServiceUnavailable || !strings.Contains(r.Body, "closed until a restore has ended") || !strings.Contains(r.Body, `"applied":"no"`) {
		t.Errorf("got %v, from a function that is closed", r)
	}
}

// awaitClosedWallet looks into a group that takes no calls.
func awaitClosedWallet(t *testing.T, c *localtest.Cluster, group, want string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if dump := c.Must("dump", group); !strings.Contains(dump, `"count": `+want+"\n") {
			return errors.New(dump)
		}
		return nil
	})
}

// restoreUntil starts a restore, and gives it once it has come to a request for a path. That waits until goOn.
func restoreUntil(t *testing.T, c *localtest.Cluster, path string, args ...string) (restore *localtest.Process, goOn func()) {
	reached, resumed := make(chan struct{}), make(chan struct{})
	arrive, goOn := sync.OnceFunc(func() { close(reached) }), sync.OnceFunc(func() { close(resumed) })
	front := inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == path && r.Method != http.MethodGet {
			arrive()
			<-resumed
		}
		return false
	})
	t.Cleanup(goOn)
	restore = localtest.Start(t, append([]string{"restore", "--url", front, "--token", c.Token}, args...)...)
	localtest.Eventually(t, func() error {
		select {
		case <-reached:
			return nil
		default:
			return errors.New("the restore has yet to ask for " + path + ": " + restore.Output())
		}
	})
	return restore, goOn
}

func TestARestoreClosesItsFunctionsUntilItHasEnded(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	minted := "kv/" + strings.TrimPrefix(strings.TrimSpace(c.Must("mint", "kv")), "kv/")
	for _, level := range levels {
		c.Create("e1", "kv/"+level, level)
		c.MustCall("e1", "kv/"+level, "add", addOne)
	}
	c.Must("backup", file)
	c.Must("deploy", walletSource(t), "--export", "first")
	addToAll := func() {
		for _, level := range levels {
			c.MustCall("e1", "kv/"+level, "add", addOne)
		}
	}
	wantCounts := func(t *testing.T, want string) {
		t.Helper()
		for _, level := range levels {
			wantJSON(t, c.MustCall("e2", "kv/"+level, "add", addOne), `{"count":`+want+`}`)
		}
	}
	stories(t, c, story{"beside an edge that is out", func(t *testing.T, c *localtest.Cluster) {
		addToAll()
		c.Fault("pause", "e1")
		restore, goOn := restoreUntil(t, c, "/v1/bulk/import", file, "--overwrite")
		c.Fault("resume", "e1")
		for _, entry := range []string{"e1", "e2", "r3"} {
			for _, group := range []string{"kv/strict", "kv/bounded", "kv/causal", "kv/new", minted} {
				if r := c.Call(entry, group, "add", addOne); r.Failure() == nil {
					t.Errorf("%s takes a write at %s: %v", group, entry, r)
				}
				wantClosed(t, c.Call(entry, group, "count", countIt))
			}
		}
		wantFailure(t, c.Run("delete", "kv/strict"), "is closed")
		wantFailure(t, c.Run("patch", "kv/strict", localtest.WriteFile(t, "dump", `{"keys":[]}`), "--if-version", "2"), "is closed")
		c.MustCall("e2", "wallet/ann", "credit", "7")
		if out := c.Run("status").Stdout; !strings.Contains(out, "closed to callers: inventory, kv,") || strings.Contains(out, "wallet,") {
			t.Errorf("status says: %s", out)
		}
		c.Fault("pause", "e4")
		if goOn(); restore.Wait().Code != 0 {
			t.Fatal(restore.Output())
		}
		c.Fault("resume", "e4")
		wantCounts(t, "2")
		wantJSON(t, c.MustCall("e4", minted, "add", addOne), `{"count":1}`)
		wantWallet(t, c, "wallet/ann", "7")
	}}, story{"killed and run again", func(t *testing.T, c *localtest.Cluster) {
		restore, _ := restoreUntil(t, c, "/v1/bulk/import", file, "--overwrite")
		restore.Stop(syscall.SIGKILL)
		c.Restart("e2")
		c.AwaitReady("e2")
		wantClosed(t, c.Call("e2", "kv/strict", "add", addOne))
		if out := c.Run("status").Stdout; !strings.Contains(out, "--overwrite") || !strings.Contains(out, "--abandon") {
			t.Errorf("status says: %s", out)
		}
		c.Must("restore", file, "--overwrite")
		wantCounts(t, "2")
	}}, story{"abandoned", func(t *testing.T, c *localtest.Cluster) {
		restore, goOn := restoreUntil(t, c, "/v1/bulk/import", file, "--overwrite")
		if out := c.Must("restore", "--abandon"); !strings.Contains(out, "Reopened inventory, kv") || !strings.Contains(out, "and others not") {
			t.Error(out)
		}
		wantCounts(t, "3")
		goOn()
		wantFailure(t, restore.Wait(), "this restore has stopped")
		wantCounts(t, "4")
		c.MustCall("e1", "wallet/ann", "pay", "bob") // nothing is held
		awaitWallet(t, c, "wallet/bob", "10")
		wantFailure(t, c.Run("restore", "--abandon"), "nothing to abandon")
		if out := c.Run("status").Stdout; strings.Contains(out, "restore") {
			t.Errorf("status says: %s", out)
		}
	}}, story{"a group that can't be closed", func(t *testing.T, c *localtest.Cluster) {
		broken := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/v1/groups/kv/strict/hold" {
				http.Error(w, "out of order", http.StatusBadGateway)
				return true
			}
			return r.URL.Path == "/v1/bulk/hold" // which leaves all to be done singly
		})
		wantFailure(t, localtest.Run(t, "restore", file, "--overwrite", "--url", broken, "--token", c.Token), "kv/strict: it could not be closed")
		wantClosed(t, c.Call("e2", "kv/bounded", "add", addOne))
		c.Must("restore", "--abandon")
		wantJSON(t, c.MustCall("e2", "kv/strict", "count", countIt), `{"count":4}`)
		wantJSON(t, c.MustCall("e2", "kv/bounded", "add", addOne), `{"count":2}`)
	}})
}

func TestARestoreBacksOutIfPlayersHaveOvertakenItsPlan(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)

	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("deploy", source, "--export", "first")
	restore, goOn := restoreUntil(t, fresh, "/v1/barrier", file)
	fresh.MustCall("e1", "wallet/ann", "credit", "5")
	goOn()
	wantFailure(t, restore.Wait(), "its functions are open again")
	wantWallet(t, fresh, "wallet/ann", "5")

	fresh.Must("deploy", source, "--export", "first", "--name", "shop")
	restore, goOn = restoreUntil(t, fresh, "/v1/barrier", file, "--overwrite")
	fresh.MustCall("e1", "shop/main", "pay", "ann")
	awaitWallet(t, fresh, "wallet/ann", "15")
	goOn()
	wantFailure(t, restore.Wait(), `"shop/main"`)
	fresh.MustCall("e1", "shop/main", "pay", "ann")
	awaitWallet(t, fresh, "wallet/ann", "25")
}

func TestOnePlayerIsNotImportedAcrossATradeUnasked(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", walletSource(t), "--export", "first")
	for _, group := range []string{"wallet/ann", "wallet/bob", "wallet/cat"} {
		c.MustCall("e1", group, "credit", "100")
	}
	c.MustCall("e1", "wallet/cat", "pay", "dan")
	awaitWallet(t, c, "wallet/dan", "10")
	c.Must("backup", file)
	archive := c.Must("export", "wallet/ann", "-")
	c.MustCall("e1", "wallet/cat", "credit", "1")
	c.MustCall("e1", "wallet/ann", "pay", "bob")
	awaitWallet(t, c, "wallet/bob", "110")

	wantFailure(t, c.Run("import", "--backup", file, "wallet/ann"), `messages with "wallet/bob"`)
	wantFailure(t, c.Run("import", "--backup", file, "wallet/bob"), "--despite-messages")
	wantRefusal(t, c.Do("r1", http.MethodPut, "/v1/groups/wallet/ann/archive", archive), http.StatusConflict, "conflict")
	c.Must("import", "--backup", file, "wallet/cat")
	for group, want := range map[string]string{"wallet/ann": "90", "wallet/bob": "110", "wallet/cat": "90"} {
		wantWallet(t, c, group, want)
	}
	c.Must("import", "--backup", file, "wallet/ann", "--despite-messages")
	wantWallet(t, c, "wallet/ann", "100")
}

func TestALaterFileIsNotImportedIntoARestoredClusterUnasked(t *testing.T) {
	c, earlier, later := up(t), filepath.Join(t.TempDir(), "earlier"), filepath.Join(t.TempDir(), "later")
	c.Must("deploy", walletSource(t), "--export", "first")
	for _, group := range []string{"wallet/ann", "wallet/bob", "wallet/cat"} {
		c.MustCall("e1", group, "credit", "100")
	}
	c.Must("backup", earlier)
	c.MustCall("e1", "wallet/ann", "pay", "bob")
	c.MustCall("e1", "wallet/ann", "pay", "newer")
	c.MustCall("e1", "wallet/cat", "credit", "1")
	awaitWallet(t, c, "wallet/bob", "110")
	awaitWallet(t, c, "wallet/newer", "10")
	c.Must("backup", later)

	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("restore", earlier)
	for _, group := range []string{"wallet/ann", "wallet/bob", "wallet/newer"} {
		wantFailure(t, fresh.Run("import", "--backup", later, group), "--despite-messages")
	}
	fresh.Must("import", "--backup", later, "wallet/cat")
	for group, want := range map[string]string{"wallet/ann": "100", "wallet/bob": "100", "wallet/cat": "101", "wallet/newer": "0"} {
		wantWallet(t, fresh, group, want)
	}
}

// The fifth release's command begins so.
func TestARestoreThatClosesNothingIsRefused(t *testing.T) {
	c := up(t)
	refused := c.Do("r1", http.MethodPost, "/v1/barrier", `{"restore":"earlier","step":1,"after":0}`)
	if wantRefusal(t, refused, http.StatusBadRequest, "bad_request"); !strings.Contains(refused.Body, "use the tagalong command of the nodes' release") {
		t.Error(refused)
	}
	if now := c.Do("r1", http.MethodGet, "/v1/barrier", ""); decode[struct{ Barrier uint64 }](t, now.Body).Barrier != 0 {
		t.Error(now)
	}
}
