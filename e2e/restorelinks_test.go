package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/knownbug"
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

// The first restore stands for one that is killed just as it has ended the last hold.
func TestFinishingARestoreEmptiesNoGroupThatItHadKept(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "100")
	c.Must("backup", file)
	live := localtest.Up(t, "", "--placement", "static")
	live.Must("deploy", source, "--export", "first", "--name", "shop")
	live.MustCall("e1", "shop/main", "pay", "ann")
	live.Must("restore", file)
	awaitWallet(t, live, "wallet/ann", "110")
	live.Must("restore", file, "--overwrite")
	got := live.MustCall("e1", "shop/main", "show", "").Body
	knownbug.Shows(t, "late-interrupted-restore-empties-live-function", func() error {
		if got != "-10" {
			return fmt.Errorf("shop/main shows %s, want -10", got)
		}
		return nil
	})
}
