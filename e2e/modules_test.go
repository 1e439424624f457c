package e2e

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// writeModule makes a folder define a function for each name, at a level, which answers with its name and an edition.
func writeModule(t *testing.T, dir, edition string, levels map[string]string) {
	t.Helper()
	source := `package main
import "tagalong/guest"
func main() {}
func define(name string, level guest.Level) *guest.Function {
	return guest.Define(name, level).Write("who", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.Log("asked")
		return []byte("{\"who\":\"" + name + " ` + edition + `\"}"), nil
	})
}
`
	for _, name := range slices.Sorted(maps.Keys(levels)) {
		source += fmt.Sprintf("var _ = define(%q, guest.%s)\n", name, levels[name])
	}
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAModuleOfSeveralFunctionsTakesOneCommand(t *testing.T) {
	t.Parallel()
	source, dir := scaffold(t, "backend"), filepath.Join(t.TempDir(), "cluster")
	levels := map[string]string{"bag": "Strict", "raid": "Strict"}
	writeModule(t, source, "1", levels)
	c := localtest.Await(t, localtest.Start(t, "dev", source, "--dir", dir, "--city", "near-0"), dir)
	wantEditions := func(editions map[string]string) {
		t.Helper()
		for name, edition := range editions {
			wantJSON(t, c.MustCall("n-r1", name+"/a", "who", "{}"), fmt.Sprintf(`{"who":"%s %s"}`, name, edition))
		}
	}
	c.AwaitOutput("raid is at version 1")
	wantEditions(map[string]string{"bag": "1", "raid": "1"})

	levels["shop"] = "Strict"
	writeModule(t, source, "2", levels)
	c.AwaitOutput("shop is at version 1")
	wantEditions(map[string]string{"bag": "2", "raid": "2", "shop": "2"})
	for name := range levels {
		c.AwaitOutput(name + "/a who: asked")
	}

	// From here on it is another folder, which dev doesn't watch.
	source = scaffold(t, "raid")
	writeModule(t, source, "3", levels)
	wantMatch(t, c.Run("deploy", source).Stderr, `also defines \["bag" "shop"\], which were not shipped`)
	wantEditions(map[string]string{"bag": "2", "raid": "3", "shop": "2"})
	c.Must("deploy", source, "--all")
	wantEditions(map[string]string{"bag": "3", "raid": "3", "shop": "3"})

	renamed := filepath.Join(filepath.Dir(source), "backend")
	if err := os.Rename(source, renamed); err != nil {
		t.Fatal(err)
	}
	if out := c.Must("deploy", renamed); strings.Count(out, " is at version ") != 3 {
		t.Errorf("it printed %s", out)
	}
	levels["raid"] = "Causal" // while it has a strict group
	writeModule(t, renamed, "4", levels)
	wantFailure(t, c.Run("deploy", renamed), `None of ["bag" "raid" "shop"] was deployed`)
	wantEditions(map[string]string{"bag": "3", "raid": "3", "shop": "3"})
}
