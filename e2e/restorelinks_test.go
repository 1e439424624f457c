package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestOverwritingKeepsAGroupAtWhichAMessageHasOnlyFailed(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first", "--name", "shop")
	c.MustCall("e1", "shop/main", "credit", "100")
	c.Must("backup", file)
	c.Must("deploy", source, "--export", "picky")
	c.MustCall("e1", "wallet/ann", "credit", "7")
	c.MustCall("e1", "shop/main", "pay", "ann")
	localtest.Eventually(t, func() error {
		if out := c.Run("failed", "shop/main").Stdout; !strings.Contains(out, "too much") {
			return fmt.Errorf("the message hasn't failed: %s", out)
		}
		return nil
	})
	c.Must("restore", file, "--overwrite")
	wantWallet(t, c, "wallet/ann", "7")

	// The receipt that it has kept must not pass for that of a later message.
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "shop/main", "pay", "ann")
	awaitWallet(t, c, "wallet/ann", "17")
}

// besideAShop gives a backup of wallets, and a cluster without them in which two shops have paid Ann.
func besideAShop(t *testing.T) (live *localtest.Cluster, file string) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)
	live = localtest.Up(t, "", "--placement", "static")
	live.Must("deploy", source, "--export", "first", "--name", "shop")
	live.MustCall("e1", "shop/main", "pay", "ann")
	live.MustCall("e1", "shop/late", "pay", "ann")
	return live, file
}

func TestFinishingARestoreEmptiesNoGroupThatItHadKept(t *testing.T) {
	for _, flags := range [][]string{nil, {"--overwrite"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			live, file := besideAShop(t)
			var releasing atomic.Bool
			ending := inFrontOf(t, live.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == "/v1/bulk/hold" && r.URL.Query().Get("hold_ms") == "0" {
					leaveOut(r, func(group string) bool { return group == "shop/late" })
					releasing.Store(true)
					return false
				}
				return releasing.Load() && r.URL.Path == "/v1/groups/shop/late/hold" && stall(r)
			})
			first := exec.Command(localtest.Binary(t), append([]string{"restore", file, "--url", ending, "--token", live.Token}, flags...)...)
			if err := first.Start(); err != nil {
				t.Fatal(err)
			}
			kill := sync.OnceFunc(func() { _, _ = first.Process.Kill(), first.Wait() })
			defer kill()
			localtest.Eventually(t, func() error {
				if !releasing.Load() {
					return errors.New("the restore has yet to end a hold")
				}
				return nil
			})
			kill()
			if out := live.Run("status").Stdout; !strings.Contains(out, "is unfinished") {
				t.Errorf("status says: %s", out)
			}
			live.Must("restore", file, "--overwrite")
			wantWallet(t, live, "shop/main", "-10")
			wantWallet(t, live, "shop/late", "-10")
			awaitWallet(t, live, "wallet/ann", "120")
			if out := live.Run("status").Stdout; strings.Contains(out, "restore") {
				t.Errorf("status says: %s", out)
			}
		})
	}
}

// stall keeps a request until its sender has gone.
func stall(r *http.Request) bool {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
	return true
}

// The first restore also stands for one that is killed just before it exits, and for one in which some group failed.
func TestASecondRestoreAsksBeforeItEmptiesAFunctionThatTheFirstKept(t *testing.T) {
	live, file := besideAShop(t)
	live.Must("restore", file)
	awaitWallet(t, live, "wallet/ann", "120")
	wantFailure(t, live.Run("restore", file, "--overwrite"), "--linked keep")
	wantWallet(t, live, "shop/main", "-10")
	live.MustCall("e1", "shop/main", "pay", "ann") // nothing is held
	awaitWallet(t, live, "wallet/ann", "130")

	live.Must("restore", file, "--overwrite", "--linked", "keep")
	wantWallet(t, live, "wallet/ann", "100")
	live.MustCall("e1", "shop/main", "pay", "ann")
	awaitWallet(t, live, "wallet/ann", "110")
	wantWallet(t, live, "shop/main", "-30")

	live.Must("restore", file, "--overwrite", "--linked", "empty")
	wantWallet(t, live, "wallet/ann", "100")
	wantWallet(t, live, "shop/main", "0")
}

func TestARestoreAsksEachTimeBeforeItEmptiesALinkedGroup(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)
	c.Must("deploy", source, "--export", "first", "--name", "shop")
	c.MustCall("e1", "shop/early", "pay", "ann")
	awaitWallet(t, c, "wallet/ann", "110")
	c.MustCall("e1", "shop/main", "credit", "500")
	first := c.Run("restore", file, "--overwrite", "--json")
	wantFailure(t, first, `"shop/early"`)
	if err := sameJSON(first.Stdout, `{"linked_groups":[{"function":"shop","group":"early"}]}`); err != nil {
		t.Error(err)
	}
	wantWallet(t, c, "shop/early", "-10")
	wantWallet(t, c, "wallet/ann", "110")
	restore, goOn := restoreUntil(t, c, "/v1/bulk/import", file, "--overwrite", "--linked", "empty")
	wantClosed(t, c.Call("e1", "shop/early", "credit", "1"))
	if goOn(); restore.Wait().Code != 0 {
		t.Fatal(restore.Output())
	}
	wantWallet(t, c, "shop/early", "0")

	c.MustCall("e1", "shop/main", "pay", "ann")
	awaitWallet(t, c, "wallet/ann", "110")
	second := c.Run("restore", file, "--overwrite")
	wantWallet(t, c, "shop/main", "490")
	wantFailure(t, second, "--linked keep")
}

func TestARestoreOfAnotherBackupDoesNotHideAnUnfinishedOne(t *testing.T) {
	c, source, dir := up(t), walletSource(t), t.TempDir()
	older, newer := filepath.Join(dir, "older"), filepath.Join(dir, "newer")
	c.Must("deploy", source, "--export", "first", "--name", "shop")
	c.MustCall("e1", "shop/main", "credit", "1")
	c.Must("backup", older)
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.MustCall("e1", "wallet/bob", "credit", "100")
	c.Must("backup", newer)
	c.MustCall("e1", "wallet/ann", "pay", "bob")
	awaitWallet(t, c, "wallet/bob", "110")

	// Ann gets her money back, and Bob still has it too.
	broken := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/bulk/import" {
			leaveOut(r, func(group string) bool { return group == "wallet/bob" })
		}
		return r.URL.Path == "/v1/groups/wallet/bob/archive" && stall(r)
	})
	first := exec.Command(localtest.Binary(t), "restore", newer, "--overwrite", "--url", broken, "--token", c.Token)
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	kill := sync.OnceFunc(func() { _, _ = first.Process.Kill(), first.Wait() })
	defer kill()
	awaitClosedWallet(t, c, "wallet/ann", "100")
	kill()

	second := c.Run("restore", older, "--overwrite")
	awaitClosedWallet(t, c, "wallet/bob", "110")
	if out := c.Run("status").Stdout; !strings.Contains(out, "is unfinished") {
		t.Errorf("status says: %s", out)
	}
	wantFailure(t, c.Run("backup", filepath.Join(dir, "mixed")), "is unfinished")
	wantFailure(t, second, `"wallet"`)

	c.Must("restore", newer, "--overwrite")
	wantWallet(t, c, "wallet/bob", "100")
	c.Must("restore", older, "--overwrite")
}

func TestAnAbandonedRestoresFirstRequestStopsNoLaterOne(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	var delayed atomic.Pointer[[]byte]
	var abandoned atomic.Bool
	var arrive sync.Once
	var late atomic.Int64
	front := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.Method == http.MethodPost && r.URL.Path == "/v1/barrier" && !abandoned.Load():
			body, _ := io.ReadAll(r.Body)
			delayed.Store(&body)
			http.Error(w, "out of order", http.StatusBadGateway)
			return true
		case r.URL.Path == "/v1/bulk/import":
			arrive.Do(func() { late.Store(int64(c.Do("r1", http.MethodPost, "/v1/barrier", string(*delayed.Load())).Status)) })
		}
		return false
	})
	restore := []string{"restore", file, "--overwrite", "--url", front, "--token", c.Token}
	wantFailure(t, localtest.Run(t, restore...), "unfinished")
	abandoned.Store(true)
	if later := localtest.Run(t, restore...); later.Code != 0 || late.Load() != http.StatusConflict {
		t.Errorf("the late request got %d, and the later restore %v", late.Load(), later)
	}
}

func TestARestoreOvertakesOneThatRaisesABarrierMeanwhile(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.Must("backup", file)
	var once sync.Once
	front := inFrontOf(t, c.Node("r1").URL, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && r.URL.Path == "/v1/barrier" {
			once.Do(func() {
				if raised := c.Do("r1", http.MethodPost, "/v1/barrier", `{"restore":"earlier","step":1,"close":[]}`); raised.Failure() != nil {
					t.Error(raised)
				}
			})
		}
		return false
	})
	if run := localtest.Run(t, "restore", file, "--overwrite", "--url", front, "--token", c.Token); run.Code != 0 {
		t.Error(run)
	}
}

func TestARestoreSendsAKeptReceiverNoMessageThatMayHaveRun(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first", "--name", "shop")
	c.MustCall("e1", "shop/main", "pay", "ann") // both fail, for want of the function
	c.MustCall("e1", "shop/main", "pay", "bob")
	failed := func(want int) (all []struct{ ID, Cause string }) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if all = decode[struct{ Failed []struct{ ID, Cause string } }](t, c.Must("failed", "shop/main", "--json")).Failed; len(all) != want {
				return fmt.Errorf("it keeps %v", all)
			}
			return nil
		})
		return all
	}
	failed(2)
	c.Must("backup", file)
	c.Must("deploy", source, "--export", "first")
	failed(0)
	c.Must("restore", file, "--overwrite", "--linked", "keep")
	failed(0)

	// The first restore has broken the sender's history, so the second can't tell.
	if out := c.Must("restore", file, "--overwrite", "--linked", "keep"); !strings.Contains(out, "2 messages may have run") {
		t.Error(out)
	}
	c.Must("retry")
	unsure := failed(2)
	if !strings.Contains(unsure[0].Cause, "may have run") {
		t.Error(unsure)
	}
	wantWallet(t, c, "wallet/ann", "10")
	c.Must("retry", "shop/main", unsure[0].ID)
	c.Must("discard", "shop/main", unsure[1].ID)
	awaitWallet(t, c, "wallet/ann", "20")
	failed(0)
	wantWallet(t, c, "wallet/bob", "10")
}
