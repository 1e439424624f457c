package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// testdata/release-2.tar.zst is what the release of commit 4a0f031 left behind. Never rewrite it.
//
// It has the story of release-1.tar.zst, without the lone site's note, and with the samples. One group of those was
// exported, and imported under another name. Three names were minted: one was used before the backup, one in the moment
// before the nodes were killed, and one never. A server had a token.
type secondRelease struct{ Saved, Newborn, Unused, ServerToken string }

func unpackSecondRelease(t *testing.T) (string, map[string]writers, secondRelease) {
	dir, clients := unpackRelease(t, "release-2")
	text, err := os.ReadFile(filepath.Join(dir, "others.json"))
	if err != nil {
		t.Fatal(err)
	}
	return dir, clients, decode[secondRelease](t, string(text))
}

func wantSamples(t *testing.T, c *localtest.Cluster, groups ...string) {
	t.Helper()
	for _, group := range groups {
		wantJSON(t, c.MustCall("e1", group, "get", `{"key":"k"}`), `{"value":"v"}`)
	}
}

func TestTheSecondReleasesFolderOpensWhole(t *testing.T) {
	t.Parallel()
	dir, clients, others := unpackSecondRelease(t)
	c := openWhole(t, filepath.Join(dir, "cluster"), clients)
	listed := c.Must("list", "book")
	for name, used := range map[string]bool{others.Saved: true, others.Newborn: true, others.Unused: false} {
		if strings.Contains(listed, name) != used {
			t.Errorf("whether %s is listed should be %v", name, used)
		}
		c.MustCall("e3", "book/"+name, "tally", "x")
		if got := show(c, name)["#x"]; got != map[bool]string{true: "2", false: "1"}[used] {
			t.Errorf("%s counts %s", name, got)
		}
	}
	wantSamples(t, c, "kv/sample", "kv/imported")
	if r := c.Insist("e1", "book/strict", "show", "", "Authorization", "Bearer "+others.ServerToken); r.Status != http.StatusOK {
		t.Errorf("the server's token gives %v", r)
	}
}

func TestTheSecondReleasesBackupAndExportAreRestoredWhole(t *testing.T) {
	c := up(t)
	dir, clients, others := unpackSecondRelease(t)
	c.Must("restore", filepath.Join(dir, "backup"))
	wantRestoredBooks(t, c, clients)
	if got := show(c, others.Saved)["#x"]; got != "1" {
		t.Errorf("the group with a minted name counts %q", got)
	}
	c.Must("import", "kv/again", filepath.Join(dir, "export"))
	wantSamples(t, c, "kv/sample", "kv/imported", "kv/again")
}
