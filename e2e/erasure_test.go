package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"tagalong/internal/knownbug"
)

func TestANewBackupDoesNotNameAnErasedPlayer(t *testing.T) {
	c, file, unpacked := up(t), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	c.Must("deploy", walletSource(t), "--export", "first")
	c.MustCall("e1", "wallet/cat", "credit", "100")
	c.MustCall("e1", "wallet/cat", "pay", "ann")
	awaitWallet(t, c, "wallet/ann", "10")
	c.Must("delete", "wallet/ann")
	c.Must("backup", file)
	if err := unpack(file, unpacked); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "erased-player-is-in-new-backups", func() error {
		if named, _ := filepath.Glob(filepath.Join(unpacked, "*", "wallet", "ann")); len(named) > 0 {
			return fmt.Errorf("the backup has %s", named)
		}
		return nil
	})
}
