package e2e

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
	"tagalong/internal/tools/localtest/damage"
)

var everyHarm = flag.Bool("every-harm", false, "do every harm to each kind of file in a node's folder, not just one")

// kindsOfFile are all that a node's folder holds, with their numbers left out.
var kindsOfFile = []string{
	"store/MANIFEST-", "store/.sst", "store/LOG-", "store/.log", "store/FORMAT", "store/OPTIONS-",
	"store/marker.manifest..MANIFEST-", "store/marker.format-version..", "credentials.json", "lock", "boot", "store/.parity", "leases",
}

func TestDamageToANodesFolderIsNeverServed(t *testing.T) {
	t.Parallel()
	const victim, group = "e1", "inventory/ann"
	c := localtest.Up(t, cityWithSmallEdge(192), "--placement", "static")
	dir := c.Node(victim).DataDir
	var items []string
	grant := func(item string) {
		t.Helper()
		wantJSON(t, c.MustCall(victim, group, "grant", `{"item":"`+item+`","n":1}`, "Idempotency-Key", item), `{"count":1}`)
	}
	check := func(node string) {
		t.Helper()
		c.Move(group, node)
		wantJSON(t, c.MustCall(node, group, "list", `{}`), `{"items":{"`+strings.Join(items, `":1,"`)+`":1}}`)
	}
	// Each item goes to the disk apart from the others, so a store that loses a part of itself loses some and keeps some.
	fillStore := func() {
		for tables := 0; tables < 2 || len(filesOfKind(t, dir, "store/.sst")) < 2; tables++ {
			items = append(items, fmt.Sprint("item", len(items)))
			grant(items[len(items)-1])
			for range 3 {
				c.MustCall(victim, "kv/ballast", "put", `{"key":"k","value":"`+strings.Repeat(rand.Text(), 20_000)+`"}`)
			}
		}
	}

	c.Create(victim, group, "strict")
	c.Create(victim, "kv/ballast", "strict")
	for i, kind := range kindsOfFile {
		for round := 0; round == 0 || *everyHarm && round < 8; round++ {
			c.Move(group, victim)
			c.Move("kv/ballast", victim)
			fillStore()
			c.Fault("kill", victim)
			paths := filesOfKind(t, dir, kind)
			if len(paths) == 0 {
				t.Fatalf("%s has no %s", dir, kind)
			}
			path := paths[len(paths)-1]
			content, err := os.ReadFile(path)
			harms := damage.All(content, 1)
			harm := harms[(4+i+round)%len(harms)] // the first is a flip in the middle of the manifest
			if err != nil || harm.ToFile(path) != nil {
				t.Fatalf("can't harm %s", path)
			}
			t.Logf("%s: %s", path, harm.Name)

			c.Fault("start", victim)
			awaitHealth(c)
			check(victim)
			for _, item := range items {
				grant(item)
			}
			if check("e2"); t.Failed() {
				return
			}
		}
	}

	// And while it runs, with nothing in its caches.
	c.Move(group, victim)
	fillStore()
	restart(c, victim)
	for _, path := range filesOfKind(t, dir, "store/.sst") {
		if err := damage.Cut(0).ToFile(path); err != nil && !os.IsNotExist(err) {
			t.Fatal(err)
		}
	}
	check(victim)
	awaitHealth(c)
	check("e2")
}

var digits = regexp.MustCompile(`\d+`)

// filesOfKind lists a folder's files of one kind, the latest last, and fails if there is a kind that the test overlooks.
func filesOfKind(t *testing.T, dir, kind string) (paths []string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		found := digits.ReplaceAllString(path, "")
		passing := strings.HasPrefix(path, "store.aside") || strings.HasPrefix(path, "store/LAYER") || path == "store/PARITY" || strings.HasSuffix(path, ".dbtmp")
		switch {
		case err != nil || entry.IsDir() || passing:
		case found == kind:
			paths = append(paths, filepath.Join(dir, path))
		case !slices.Contains(kindsOfFile, found):
			t.Errorf("no test harms %s", path)
		}
		return nil
	})
	return paths
}
