package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

func TestGroupsEndAfterTheirLifeSpan(t *testing.T) {
	c := up(t)
	script := func(ms string) string {
		return filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
			define("match", { consistency: "causal", localWrites: true, feed: true, lifespanMs: `+ms+`, methods: {
				poke: write("any", (call) => call.add("n", 1)),
				stay: write("any", (call) => call.after("stay", 3_600_000, "poke")),
				leave: write("any", (call) => call.cancelTimer("stay")),
			} });`))
	}
	wantFailure(t, c.Run("deploy", script("5"), "--name", "match"), "its life span must be from a second")
	wantFailure(t, c.Run("deploy", script("0"), "--name", "match"), "must be a number above 0")
	wantFailure(t, c.Run("deploy", script(`"1h"`), "--name", "match"), "must be a number")
	c.Must("deploy", script("1000"), "--name", "match")

	minted := "match/" + strings.TrimPrefix(strings.TrimSpace(c.Must("mint", "match")), "match/")
	c.MustCall("e1", "match/held", "stay", "")
	c.MustCall("e1", "match/chosen", "poke", "")
	c.MustCall("e1", minted, "poke", "")
	awaitEnd(t, c, "match/chosen")
	awaitEnd(t, c, minted)
	c.MustCall("e2", "match/held", "leave", "")
	awaitEnd(t, c, "match/held")
}

// The new cluster has only the last code, under the number of the first.
func TestStateFromOtherVersionsKeepsItsLifeAndItsForm(t *testing.T) {
	t.Parallel()
	deploy := func(c *localtest.Cluster, settings string) {
		c.Must("deploy", "--name", "bag", hookedBag(t, "gold", `consistency: "strict",`+settings))
	}
	const step = `migrations: [{ name: "gems", step() {} }],`
	old, fresh, backup := localtest.Up(t, ""), localtest.Up(t, ""), filepath.Join(t.TempDir(), "backup")
	deploy(old, "")
	old.MustCall("r1", "bag/ann", "add", "")
	unmigrated := localtest.WriteFile(t, "ann.json", old.Must("dump", "bag/ann"))
	deploy(old, step+"lifespanMs: 86_400_000,")
	old.MustCall("r1", "bag/ann", "add", "")
	for _, c := range []*localtest.Cluster{old, fresh} {
		deploy(c, step+"lifespanMs: 1000,")
	}
	old.Must("backup", backup)
	fresh.Must("restore", backup)

	fresh.MustCall("r1", "bag/brief", "add", "")
	localtest.Eventually(t, func() error {
		if r := fresh.Call("r1", "bag/brief", "show", ""); !strings.Contains(r.Body, "was deleted") {
			return fmt.Errorf("a new group doesn't end: %v", r)
		}
		return nil
	})
	wantJSON(t, fresh.MustCall("r1", "bag/ann", "show", ""), "200")
	now := decode[struct{ Version uint64 }](t, fresh.Must("dump", "bag/ann"))
	wantFailure(t, fresh.Run("patch", "bag/ann", unmigrated, "--if-version", fmt.Sprint(now.Version)), "migrations")
}

func awaitEnd(t *testing.T, c *localtest.Cluster, group string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(c.Do("e2", "GET", "/v1/groups/"+group, "").Body, "was deleted"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s doesn't end", group)
		}
	}
	wantFailure(t, c.Run("call", group, "poke"), "was deleted")
}
