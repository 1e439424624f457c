package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMintedNamesOutlastTheirNodes(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	mint := func() string {
		return strings.TrimSpace(c.Must("mint", "kv", "--url", c.Node("e1").URL, "--token", c.Token))
	}
	name := mint()
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	c.Fault("start", "e1")
	c.AwaitReady("e1")
	wantJSON(t, c.MustCall("e2", name, "add", addOne), `{"count":1}`)
	c.Must("delete", name)

	mint()
	c.Fault("kill", edges...)
	wantFailure(t, c.Run("backup", file), "just born on nodes that are out of reach")
	if _, err := os.Stat(file + ".partial"); err != nil {
		t.Error(err)
	}
}
