package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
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
}

func TestARestoreWaitsOutAnOldBoundBeforeItChangesAnything(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "prompt")
	c.MustCall("e1", "wallet/ann", "credit", "7")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	c.Must("deploy", source, "--export", "patient")
	c.MustCall("e1", "wallet/ann", "credit", "7")
	c.MustCall("e1", "kv/ann", "add", addOne)

	c.Fault("kill", "e2")
	restore := startWaiting(t, c, "restore", file, "--overwrite")
	if progress := c.Do("r1", http.MethodGet, "/v1/restore", "").Body; strings.Contains(progress, "importing") {
		t.Errorf("the restore has begun: %s", progress)
	}
	c.Fault("start", "e2")
	if got := restore.Wait(); got.Code != 0 {
		t.Fatal(got)
	}
	wantWallet(t, c, "wallet/ann", "7")
	wantJSON(t, c.MustCall("e1", "kv/ann", "count", countIt), `{"count":1}`)
}

func TestADeployAndARollbackWaitOutAnOldBound(t *testing.T) {
	c, source := up(t), walletSource(t)
	for _, lowering := range [][]string{{"deploy", source, "--export", "prompt"}, {"rollback", "wallet"}} {
		c.Must("deploy", source, "--export", "patient")
		c.Fault("partition", "e1,e2")
		command := startWaiting(t, c, lowering...)
		c.Fault("heal")
		if got := command.Wait(); got.Code != 0 {
			t.Fatal(got)
		}
	}
}

// startWaiting gives a command once it has said that it waits.
func startWaiting(t *testing.T, c *localtest.Cluster, args ...string) *localtest.Process {
	p := localtest.Start(t, append(args, "--dir", c.Dir)...)
	p.AwaitOutput("Waiting: ")
	return p
}
