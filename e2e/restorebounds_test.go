package e2e

import (
	"path/filepath"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestARestoreLowersBoundsWhileAnEdgeIsOut(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "patient")
	c.Must("deploy", source, "--export", "prompt")
	c.MustCall("e1", "wallet/ann", "credit", "7")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)

	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Fault("kill", "e2")
	fresh.Must("restore", file)
	wantWallet(t, fresh, "wallet/ann", "7")

	// Here the edge may be answering by the long bound.
	c.Must("deploy", source, "--export", "patient")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Fault("kill", "e2")
	wantFailure(t, c.Run("restore", file, "--overwrite"), "wallet/ann: its function could not be turned back")
	wantJSON(t, c.MustCall("e1", "kv/ann", "count", countIt), `{"count":1}`)
}
