package e2e

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

var releases = flag.String("releases", "", "the `commits`, joined by commas, whose folders and backups must open whole")

// The first two releases have recorded folders. The later ones are built from the history.
func TestEarlierReleasesOpenWhole(t *testing.T) {
	if *releases == "" {
		t.Skip("needs -releases")
	}
	for commit := range strings.SplitSeq(*releases, ",") {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			backup := filepath.Join(t.TempDir(), "backup")
			cut := leftoverWrites
			if commit == sixthRelease {
				cut = sheetWrites
			}
			dir, clients := writeBooks(t, otherRelease(t, commit), backup, cut)
			opened := openWhole(t, dir, clients)
			wantJSON(t, opened.MustCall("r3", cutOffGroup, "dump", `{}`, "Tagalong-Session", clients[cutOffGroup].Sessions[0]), cut.dump)
			opened.Stop(syscall.SIGTERM)

			c := localtest.Resume(t, dir)
			c.Must("upgrade", "finish")
			c.Stop(syscall.SIGTERM)
			openWhole(t, dir, clients).Stop(syscall.SIGTERM)

			fresh := localtest.Up(t, "")
			fresh.Must("restore", backup)
			wantRestoredBooks(t, fresh, clients)
		})
	}
}

// cutOffGroup is left with writes that only a cut-off site holds.
const cutOffGroup = "kv/cut-off"

const sixthRelease = "e568804f"

// cutWrites are methods and arguments that a cut-off site takes, and the state that they leave.
type cutWrites struct {
	calls [][2]string
	dump  string
}

var (
	leftoverWrites = cutWrites{[][2]string{{"add", addOne}, {"put", `{"key":"word","value":"late"}`}}, `{"values":{"word":"late"},"counts":{"k":2}}`}
	sheetWrites    = cutWrites{[][2]string{{"put", `{"key":"local/word","value":"late"}`}}, `{"values":{"local/word":"late"},"counts":{"k":1}}`}
)

// writeBooks plays the story of release-1.tar.zst on a release, but with other last faults, and kills the nodes.
func writeBooks(t *testing.T, release, backup string, cut cutWrites) (dir string, clients map[string]writers) {
	c, _ := upWith(t, release, localtest.WriteFile(t, "city.toml", localtest.SmallCity()))
	c.Command, clients = release, map[string]writers{}
	book := filepath.Join(t.TempDir(), "book")
	if out, err := exec.Command(release, "init", book).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	edit(t, book, "testdata/book.go", "", "")
	takeNotes := func() {
		for _, level := range levels {
			w := clients[level]
			for _, edge := range []string{"e1", "e2", "e3"} {
				note := fmt.Sprint(level, len(w.Sent))
				reply := c.MustCall(edge, "book/"+level, "note", note, "Idempotency-Key", note)
				w.Sent, w.Sessions = append(w.Sent, note), append(w.Sessions, reply.Header.Get("Tagalong-Session"))
			}
			if w.Acknowledged = w.Sent; w.BeforeBackup == nil {
				w.BeforeBackup = slices.Clone(w.Sent)
			}
			clients[level] = w
		}
	}
	c.Must("deploy", book, "--export", "first")
	for _, level := range levels {
		for _, group := range []string{"book/" + level, "book/dormant-" + level} {
			c.Create("e1", group, level)
			c.MustCall("e1", group, "count", "coins", localtest.NewID()...)
		}
		c.MustCall("e1", "book/"+level, "tally", "first", localtest.NewID()...)
	}
	c.Create("e1", "book/deleted", "strict")
	c.Must("delete", "book/deleted")
	c.Must("deploy", book, "--export", "second")
	for _, level := range levels {
		c.MustCall("e1", "book/"+level, "prepare", "", localtest.NewID()...)
	}
	takeNotes()
	c.Must("backup", backup)
	takeNotes()
	openSite(t, c, cutOffGroup, "count", "e4")
	c.MustCall("e4", cutOffGroup, "add", addOne, localtest.NewID()...)
	c.Fault("partition", "e4")
	for _, call := range cut.calls {
		last := writeLocally(t, c, "e4", cutOffGroup, call[0], call[1], localtest.NewID()[1])
		clients[cutOffGroup] = writers{Sessions: []string{last.Header.Get("Tagalong-Session")}}
	}
	for _, node := range c.Names() {
		c.Fault("kill", node)
	}
	c.Stop(syscall.SIGTERM)
	return c.Dir, clients
}
