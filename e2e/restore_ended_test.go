package e2e

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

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
	minted := decode[struct{ Names []string }](t, c.Do("e1", http.MethodPost, "/v1/names/trade", `{"count":1}`).Body).Names[0]
	trades := []string{"trade/closed", "trade/" + minted}
	for _, trade := range trades {
		c.Must("call", trade, "poke")
	}
	c.Must("backup", file)
	for range 2 {
		for _, trade := range trades {
			c.Must("call", trade, "close")
		}
		for _, trade := range trades {
			awaitEnd(t, c, trade)
		}
		localtest.Eventually(t, func() error {
			if listed := c.Must("list", "trade"); strings.Contains(listed, "closed") || strings.Contains(listed, minted) {
				return errors.New("the directory still lists " + listed)
			}
			return nil
		})
		refused := c.Run("restore", file, "--overwrite", "--json")
		wantFailure(t, refused, "--skip-ended")
		wantFailure(t, refused, "--revive")
		if out := refused.Stdout; !strings.Contains(out, `"ended_groups"`) || !strings.Contains(out, "closed") || strings.Contains(out, `"ended"`) {
			t.Errorf(`the groups belong in "ended_groups", since "ended" is a time in the report of a restore: %s`, out)
		}
		out := c.Must("restore", file, "--overwrite", "--revive")
		for _, trade := range trades {
			if got := strings.TrimSpace(c.Must("call", trade, "poke")); got != "2" || !strings.Contains(out, trade) {
				t.Fatalf("%s holds %s after a restore that said: %s", trade, got, out)
			}
		}
	}
}
