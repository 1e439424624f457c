package e2e

import (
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

func awaitEnd(t *testing.T, c *localtest.Cluster, group string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(c.Do("e2", "GET", "/v1/groups/"+group, "").Body, "was deleted"); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s doesn't end", group)
		}
	}
	wantFailure(t, c.Run("call", group, "poke"), "was deleted")
}
