package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tagalong/internal/archives"
	"tagalong/internal/tools/localtest"
)

func TestARestoreSparesTheGroupsThatItsBackupCouldNotList(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	c.MustCall("e1", "kv/old", "add", addOne)
	unlisted := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/groups/kv" {
			http.Error(w, "out of order", http.StatusBadGateway)
		}
		return r.URL.Path == "/v1/groups/kv"
	})
	wantFailure(t, localtest.Run(t, "backup", file, "--url", unlisted, "--token", c.Token), "kv/*")
	c.MustCall("e1", "score/new", "add", `{"n":1}`)
	wantFailure(t, c.Run("restore", file+".partial", "--overwrite"), "kv/old: ")
	wantJSON(t, c.MustCall("e1", "kv/old", "count", countIt), `{"count":1}`)
	wantJSON(t, c.MustCall("r1", "score/new", "add", `{"n":0}`), `{"total":0}`)
}

func TestARestoreFollowsLinksThroughDeletedGroupsAndAfterAFailure(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first", "--name", "saved")
	c.MustCall("e1", "saved/ann", "credit", "100")
	c.Must("backup", file)
	c.Must("deploy", source, "--export", "first")
	for _, payment := range [][2]string{{"saved/ann", "lot"}, {"wallet/lot", "vault"}, {"wallet/vault", "cellar"}} {
		c.MustCall("e1", payment[0], "pay", payment[1])
		awaitWallet(t, c, "wallet/"+payment[1], "10")
	}
	c.MustCall("e1", "wallet/vault", "credit", "5")
	c.MustCall("e1", "wallet/apart", "credit", "3")
	c.Must("delete", "wallet/lot")
	broken := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		bad := r.Method == http.MethodPut && r.URL.Path == "/v1/groups/wallet/cellar/archive"
		if bad {
			http.Error(w, "out of order", http.StatusBadGateway)
		}
		return bad
	})
	wantFailure(t, localtest.Run(t, "restore", file, "--overwrite", "--linked", "empty", "--url", broken, "--token", c.Token), "wallet/cellar: ")
	if out := c.Must("restore", file, "--overwrite", "--linked", "empty"); !strings.Contains(out, "Emptied 2 newer groups, and kept 1") {
		t.Error(out)
	}
	for group, want := range map[string]string{"saved/ann": "100", "wallet/vault": "0", "wallet/cellar": "0", "wallet/apart": "3"} {
		wantWallet(t, c, group, want)
	}
}

func TestAnImportUnderAnotherNameLetsWaitingMessagesRun(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "ann")
	c.Must("deploy", walletSource(t), "--export", "first")
	c.Create("r1", "wallet/bob", "strict")
	hold := func(body string) {
		if r := c.Do("r1", http.MethodPut, "/v1/groups/wallet/bob/hold", body); r.Failure() != nil {
			t.Fatal(r)
		}
	}
	hold(`{"for_ms":600000}`)
	c.MustCall("e1", "wallet/shop", "pay", "bob")
	for _, total := range []string{"10", "20"} { // letters to one receiver have rising numbers, so the second is above bob's
		c.MustCall("e1", "wallet/shop", "pay", "ann")
		awaitWallet(t, c, "wallet/ann", total)
	}
	c.Must("export", "wallet/ann", file)
	c.Must("import", "wallet/bob", file)
	hold(`{"for_ms":0}`)
	awaitWallet(t, c, "wallet/bob", "30")
}

func TestAnArchiveOfUnknownOriginStopsOnlyTheMessagesThatWereImportedToo(t *testing.T) {
	c := up(t)
	c.Must("deploy", walletSource(t), "--export", "first")
	do := func(method, group, what, body string) string {
		r := c.Do("r1", method, "/v1/groups/wallet/"+group+"/"+what, body)
		if r.Failure() != nil {
			t.Fatal(r)
		}
		return r.Body
	}
	// As an earlier release would have exported it.
	nameless := func(group string) string {
		archive, err := archives.Parse([]byte(do(http.MethodGet, group, "archive", "")))
		if err != nil {
			t.Fatal(err)
		}
		archive.Source, archive.Born = "", 0
		return string(archive.Bytes())
	}
	for _, group := range []string{"bob", "cat"} {
		c.Create("r1", "wallet/"+group, "strict")
		do(http.MethodPut, group, "hold", `{"for_ms":600000}`)
	}
	c.MustCall("e1", "wallet/shop", "pay", "bob")
	c.MustCall("e1", "wallet/stall", "pay", "cat")
	stall := nameless("stall")
	c.MustCall("e1", "wallet/shop", "pay", "ann") // a later letter has a higher number
	awaitWallet(t, c, "wallet/ann", "10")
	do(http.MethodPut, "bob", "archive?despite_messages=true", nameless("ann"))
	do(http.MethodPut, "bob", "hold", `{"for_ms":0}`)
	awaitWallet(t, c, "wallet/bob", "20")

	// A pair that moves to another cluster, with a letter that ran between the two exports.
	do(http.MethodPut, "cat", "hold", `{"for_ms":0}`)
	awaitWallet(t, c, "wallet/cat", "10")
	cat := nameless("cat")
	c = localtest.Up(t, "", "--placement", "static")
	c.Must("deploy", walletSource(t), "--export", "first")
	do(http.MethodPut, "cat", "archive?despite_messages=true", cat)
	do(http.MethodPut, "stall", "archive?despite_messages=true", stall)
	c.MustCall("e1", "wallet/stall", "pay", "cat")
	c.MustCall("e1", "wallet/stall", "pay", "cat")
	awaitWallet(t, c, "wallet/cat", "30")
	time.Sleep(time.Second) // a third letter would follow at once
	wantWallet(t, c, "wallet/cat", "30")
}
