package e2e

import (
	"path/filepath"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestRankedReadsAgreeWithScansThroughoutAGroupsLife(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "far-6")
	c.Must("deploy", filepath.Join(localtest.Root(), "e2e/testdata/crowd"), "--all")
	names, groups := c.Names(), []string{"strict/g", "bounded/g", "causal/g"}
	here, there := names[len(names)-1], names[len(names)-2]
	play := func(entries ...string) { // a call fails if they disagree
		t.Helper()
		for range 4 {
			for _, group := range groups {
				for _, entry := range entries {
					c.MustCall(entry, group, "stir", "10")
					c.MustCall(entry, group, "compare", "")
				}
			}
		}
	}
	archives := map[string]string{}
	for _, group := range groups {
		c.MustCall(here, group, "stir", "2000")
		archives[group] = filepath.Join(t.TempDir(), "archive")
		c.Must("export", group, archives[group])
	}
	play(here, there)

	for _, group := range groups {
		c.Move(group, there)
	}
	play(here, there)

	for _, group := range groups {
		c.Must("import", group, archives[group])
	}
	play(here, there)

	c.Fault("kill", there)
	play(here)
	c.Fault("start", there)
	c.AwaitReady(there)
	play(there, here)
}
