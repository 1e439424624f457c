package e2e

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tagalong/internal/tools/localtest"
)

// testdata/release-1.tar.zst is what the release of commit da3cb78 left behind. Never rewrite it.
//
// It holds the folder of six nodes, a backup, and what the clients knew. The function is testdata/book.go. A group at
// each level, and a dormant one beside it, counted coins under the first version; then the second was deployed. The
// former were prepared, and took notes from three edges, through the backup and a restart. At the end their messages
// were held, the causal group's owner was frozen while its sites went on, one site took a note all alone, and the
// nodes were killed.

// writers is what the clients of one group knew.
type writers struct{ Sent, Acknowledged, BeforeBackup, Sessions []string }

func TestTheFirstReleasesFolderOpensWhole(t *testing.T) {
	t.Parallel()
	dir, clients := unpackRelease(t, "release-1")
	openWhole(t, filepath.Join(dir, "cluster"), clients)
}

// openWhole resumes a release's folder, twice, and leaves it running.
func openWhole(t *testing.T, dir string, clients map[string]writers) *localtest.Cluster {
	c := localtest.Resume(t, dir)
	for _, level := range levels {
		w := clients[level]
		for _, session := range w.Sessions {
			c.MustCall("r3", "book/"+level, "show", "", "Tagalong-Session", session)
		}
		// With no waiting: the tokens name every write that was acknowledged.
		if err := lacksNotes(show(c, level, "Tagalong-Session", strings.Join(w.Sessions, ",")), w.Acknowledged); err != nil {
			t.Errorf("%s: %v", level, err)
		}
		wantBook(t, c, level, w.Acknowledged)
		inParallel(len(w.Sent), 16, func(i int) {
			if r := c.Insist("e2", "book/"+level, "note", w.Sent[i], "Idempotency-Key", w.Sent[i]); r.Status != http.StatusOK {
				t.Errorf("a repeat of note %s of %s: %v", w.Sent[i], level, r)
			}
		})
		wantBook(t, c, level, w.Sent)
		wantMigrated(t, c, level)
	}
	awaitHealth(c)

	c.Stop(syscall.SIGTERM)
	c = localtest.Resume(t, dir) // as brought up to date
	for _, level := range levels {
		c.Move("book/"+level, "e3")
		wantBook(t, c, level, clients[level].Sent)
		wantMigrated(t, c, level)
	}
	wantRefusal(t, c.Insist("e1", "book/deleted", "tally", "x"), http.StatusNotFound, "not_found")
	awaitHealth(c)
	wantNothingSetAside(t, c)
	return c
}

func TestTheFirstReleasesBackupIsRestoredWhole(t *testing.T) {
	c := up(t)
	dir, clients := unpackRelease(t, "release-1")
	// Only letters wrote the inboxes, so the backup can't show that they need no migration.
	backup := filepath.Join(dir, "backup")
	asked := c.Run("restore", backup, "--json")
	if wantFailure(t, asked, "had been migrated"); !strings.Contains(asked.Stdout, "inbox") {
		t.Fatalf("the restore doesn't name the groups that may be migrated again: %v", asked)
	}
	wantFailure(t, c.Run("inspect", "book/strict"), "no function")
	c.Must("restore", backup, "--hooks", "current")
	wantRestoredBooks(t, c, clients)
	c.Must("restore", backup, "--hooks", "none", "--overwrite")
	if got := show(c, "dormant-strict"); got["#coins"] != "77" {
		t.Errorf("a group that was to be kept as it is has %v", got)
	}
}

func wantRestoredBooks(t *testing.T, c *localtest.Cluster, clients map[string]writers) {
	for _, level := range levels {
		saved := clients[level].BeforeBackup
		inParallel(len(saved), 16, func(i int) { c.Insist("e2", "book/"+level, "note", saved[i], "Idempotency-Key", saved[i]) })
		wantBook(t, c, level, saved)
		wantMigrated(t, c, level)
	}
}

func wantBook(t *testing.T, c *localtest.Cluster, level string, notes []string) {
	t.Helper()
	if got := c.Inspect("r1", "book/"+level).Consistency; got != level {
		t.Errorf("book/%s is %s", level, got)
	}
	beats := show(c, level)["#beats"]
	localtest.Eventually(t, func() error {
		got, inbox := show(c, level), show(c, "inbox-"+level)
		if got["#beats"] == beats {
			return fmt.Errorf("the repeating timer of %s stands at %s", level, beats)
		}
		want := map[string]string{
			"#gold": "77", "#first": "1", "#debt": fmt.Sprint(-1 << 60), "#soon": "1", "#beats": got["#beats"], "eight": "8 bytes!", "lasting": "灯",
		}
		wantInbox := map[string]string{}
		for key := range got {
			if note, ok := strings.CutPrefix(key, "note/"); ok {
				want[key], wantInbox["#"+note] = note, "1"
			}
		}
		want["#notes"] = strconv.Itoa(len(wantInbox))
		if inbox["#gold"] == "0" { // only letters wrote it, so that release's backup can't show that it needs no migration
			delete(inbox, "#gold")
		}
		return errors.Join(lacksNotes(got, notes), differences(level, got, want), differences("the inbox of "+level, inbox, wantInbox))
	})
	if archive := c.Do("r1", http.MethodGet, "/v1/groups/book/"+level+"/archive", ""); !strings.Contains(archive.Body, "late") {
		t.Errorf("%s has lost the timer that is not yet due: %v", level, archive)
	}
}

func wantMigrated(t *testing.T, c *localtest.Cluster, level string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		return differences("dormant-"+level, show(c, "dormant-"+level), map[string]string{"#gold": "77"})
	})
}

func lacksNotes(book map[string]string, notes []string) error {
	for _, note := range notes {
		if book["note/"+note] != note {
			return fmt.Errorf("note %s is missing", note)
		}
	}
	return nil
}

func differences(what string, got, want map[string]string) error {
	both := maps.Clone(got)
	maps.Copy(both, want)
	for key := range both {
		if got[key] != want[key] {
			return fmt.Errorf("%s has %s=%q, want %q", what, key, got[key], want[key])
		}
	}
	return nil
}

func show(c *localtest.Cluster, group string, headers ...string) map[string]string {
	keys := map[string]string{}
	for line := range strings.Lines(c.MustCall("e1", "book/"+group, "show", "", headers...).Body) {
		key, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "=")
		keys[key] = value
	}
	return keys
}

func unpackRelease(t *testing.T, name string) (dir string, clients map[string]writers) {
	t.Helper()
	dir = t.TempDir()
	if err := unpack("testdata/"+name+".tar.zst", dir); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(dir, "clients.json"))
	if err != nil {
		t.Fatal(err)
	}
	return dir, decode[map[string]writers](t, string(text))
}

func unpack(path, dir string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacker.Close()
	for archive := tar.NewReader(unpacker); ; {
		entry, err := archive.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		content, err := io.ReadAll(archive)
		if to := filepath.Join(dir, entry.Name); err == nil && entry.Typeflag == tar.TypeReg {
			err = errors.Join(os.MkdirAll(filepath.Dir(to), 0o700), os.WriteFile(to, content, 0o600))
		}
		if err != nil {
			return err
		}
	}
}

// testdata/release-1-restored.tar.zst is the folder of a cluster into which da3cb78 restored its own backup. Never rewrite it.
// The function is testdata/wallet.go. Three groups were credited under the first edition. After the second was deployed,
// one was credited again, one was only read, and one was left dormant.
func TestGroupsThatTheFirstReleaseRestoredAreNotMigratedAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := unpack("testdata/release-1-restored.tar.zst", dir); err != nil {
		t.Fatal(err)
	}
	c, backup := localtest.Resume(t, filepath.Join(dir, "cluster")), filepath.Join(dir, "backup")
	c.Must("backup", backup)
	c.Must("deploy", walletSource(t), "--export", "second") // as built today, so it is a third version
	wantWallet(t, c, "wallet/written", "78 1>2 2>3")
	for group, test := range map[string]struct{ answer, want string }{"wallet/read": {"none", "77 1>2 2>3"}, "wallet/dormant": {"current", "77 1>3"}} {
		wantRefusal(t, c.Insist("e1", group, "show", ""), http.StatusUnprocessableEntity, "function_error")
		file := localtest.WriteFile(t, "export", c.Must("export", group, "-"))
		wantFailure(t, c.Run("import", group, file), "--hooks")
		c.Must("import", group, file, "--hooks", test.answer)
		wantWallet(t, c, group, test.want)
	}

	fresh := localtest.Up(t, "")
	wantFailure(t, fresh.Run("restore", backup), "whether 2 groups")
	fresh.Must("restore", backup, "--hooks", "none")
	wantWallet(t, fresh, "wallet/written", "78 1>2")
	wantWallet(t, fresh, "wallet/read", "77 1>2")
}
