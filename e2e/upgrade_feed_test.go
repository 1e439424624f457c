package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestAFeedOfTheLastReleaseKeepsItsChangesAndCursors(t *testing.T) {
	c, upgrade := upWithLastRelease(t)
	deploy := func(feed string) localtest.Result {
		return c.Run("deploy", "--name", "purse", filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
define("purse", { consistency: "strict", feed: `+feed+`, methods: { earn: write("none", (call) => call.add("coins", 1)) } });`)))
	}
	if r := deploy("true"); r.Code != 0 {
		t.Fatal(r)
	}
	var groups []string
	for i := range 20 {
		groups = append(groups, fmt.Sprint("p", i))
	}
	earn := func() {
		for _, group := range groups {
			c.MustCall("e1", "purse/"+group, "earn", "")
		}
	}
	earn()
	lines := awaitFeed(t, c, "purse", groups...)
	cursor := lines[len(lines)-1].Cursor
	for _, nodes := range [][]string{{"r1"}, {"e1", "r2"}, {"r3", "e2", "e3", "e4"}} {
		upgrade(nodes...)
		earn()
		awaitFeed(t, c, "purse", groups...)
	}
	const complete = `{ complete: ["warehouse"] }`
	awaitHealth(c)
	c.Must("upgrade", "finish")
	if r := deploy(complete); r.Code != 0 {
		t.Fatal(r)
	}
	c.Must("feed", "purse", "--gib", "100")
	earn()
	awaitFeed(t, c, "purse", groups...)
	seen := map[string]bool{}
	for _, line := range changeLines(t, c.Must("changes", "purse", "--as", "warehouse", "--from", cursor)) {
		if line.Version > 1 {
			seen[fmt.Sprint(line.Group, " ", line.Version)] = true
		}
	}
	if len(seen) != 4*len(groups) {
		t.Errorf("the old cursor is followed by %d writes", len(seen))
	}
	if rest := c.Must("changes", "purse", "--as", "warehouse"); rest != "" {
		t.Errorf("after its acknowledgement the reader gets %s", rest)
	}
}
