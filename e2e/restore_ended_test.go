package e2e

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/knownbug"
	"tagalong/internal/tools/localtest"
)

func deployTrade(t *testing.T, c *localtest.Cluster) {
	c.Must("deploy", filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
		define("trade", { consistency: "strict", lifespanMs: 1000, methods: {
			poke: write("any", (call) => { call.after("open", 3_600_000, "close"); return call.add("n", 1); }),
			close: write("any", (call) => call.cancelTimer("open")),
		} });`)), "--name", "trade")
}

func TestARestoreDropsNoEndedGroupUnasked(t *testing.T) {
	c := up(t)
	deployTrade(t, c)
	stake := func(group, want string) {
		t.Helper()
		if got := strings.TrimSpace(c.Must("call", group, "poke")); got != want {
			t.Fatalf("%s holds %s, not %s", group, got, want)
		}
	}
	stake("trade/open", "1")
	stake("trade/closed", "1")
	file := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", file)
	stake("trade/open", "2")
	c.Must("restore", file, "--overwrite")
	stake("trade/open", "2")

	c.Must("call", "trade/closed", "close")
	awaitEnd(t, c, "trade/closed")
	refused := c.Run("restore", file, "--overwrite")
	wantFailure(t, refused, "--skip-ended")
	wantFailure(t, refused, "trade/closed")
	if out := c.Run("restore", file, "--overwrite", "--json").Stdout; !strings.Contains(out, `"ended_groups"`) || !strings.Contains(out, "closed") || strings.Contains(out, `"ended"`) {
		t.Errorf(`the groups belong in "ended_groups", since "ended" is a time in the report of a restore: %s`, out)
	}
	stake("trade/open", "3")

	if out := c.Must("restore", file, "--overwrite", "--skip-ended"); !strings.Contains(out, "trade/closed") {
		t.Errorf("the group that was left out isn't named: %s", out)
	}
	stake("trade/open", "2")
	awaitEnd(t, c, "trade/closed")
}

func TestARestoreInPlaceBringsBackAGroupThatHasEnded(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	deployTrade(t, c)
	c.Must("call", "trade/closed", "poke")
	c.Must("backup", file)
	c.Must("call", "trade/closed", "close")
	awaitEnd(t, c, "trade/closed")
	knownbug.Shows(t, "ended-groups-block-restore-in-place", func() error {
		for _, command := range [][]string{{"restore", file, "--overwrite"}, {"call", "trade/closed", "poke"}} {
			if r := c.Run(command...); r.Code != 0 {
				return errors.New(r.Stderr)
			}
		}
		return nil
	})
}
