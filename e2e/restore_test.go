package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/localtest"
)

// walletSource gives the folder of testdata/wallet.go.
func walletSource(t *testing.T) string {
	dir := scaffold(t, "wallet")
	edit(t, dir, "testdata/wallet.go", "", "")
	return dir
}

func wantWallet(t *testing.T, c *localtest.Cluster, group, want string) {
	t.Helper()
	if got := c.MustCall("e1", group, "show", "").Body; got != want {
		t.Errorf("%s shows %q, want %q", group, got, want)
	}
}

func awaitWallet(t *testing.T, c *localtest.Cluster, group, want string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if got := c.MustCall("e1", group, "show", "").Body; got != want {
			return fmt.Errorf("%s shows %q, want %q", group, got, want)
		}
		return nil
	})
}

func TestRestoredAndImportedGroupsAreMigrated(t *testing.T) {
	c, source, dir := up(t), walletSource(t), t.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	c.Must("deploy", source, "--export", "first")
	for _, name := range []string{"live", "idle", "exported"} {
		c.MustCall("e1", "wallet/"+name, "credit", "77")
	}
	c.Must("export", "wallet/exported", file("first.group"))
	c.Must("backup", file("first.backup"))
	c.Must("deploy", source, "--export", "second")
	wantWallet(t, c, "wallet/live", "77 1>2")
	c.Must("export", "wallet/live", file("second.group"))
	c.Must("backup", file("second.backup"))
	c.MustCall("e1", "wallet/exported", "credit", "1")
	for _, group := range []string{"wallet/exported", "wallet/renamed"} {
		c.Must("import", group, file("first.group"))
		wantWallet(t, c, group, "77 1>2")
	}
	last := c.MustCall("e1", "wallet/live", "credit", "1")

	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("restore", file("first.backup"))
	fresh.Must("deploy", source, "--export", "second")
	wantWallet(t, fresh, "wallet/idle", "77 1>2")
	for _, header := range []string{"Tagalong-Version", "Tagalong-Epoch"} {
		if got := fresh.MustCall("e1", "wallet/live", "show", "").Number(header); got <= last.Number(header) {
			t.Errorf("%s went from %d to %d", header, last.Number(header), got)
		}
	}
	fresh.Must("restore", file("second.backup"), "--overwrite")
	wantWallet(t, fresh, "wallet/idle", "77 1>2")
	wantWallet(t, fresh, "wallet/live", "77 1>2")

	// Here the second edition is version 1, as the first was where the archives were made.
	c.Must("deploy", source, "--export", "second", "--name", "purse")
	wantFailure(t, c.Run("import", "purse/old", file("first.group")), `function "wallet"`)
	archive, _ := os.ReadFile(file("first.group"))
	wantRefusal(t, c.Do("r1", http.MethodPut, "/v1/groups/purse/old/archive", string(archive)), http.StatusConflict, "conflict")
	wantFailure(t, c.Run("inspect", "purse/old"), "not_found")
	wantFailure(t, c.Run("import", "presence/old", file("first.group"), "--from", "wallet"), "is causal")
	c.Must("import", "purse/old", file("first.group"), "--from", "wallet")
	c.Must("import", "purse/new", file("second.group"), "--from", "wallet")
	patch := func(dump string) localtest.Result {
		version := decode[struct{ Version uint64 }](t, c.Must("dump", "purse/old")).Version
		return c.Run("patch", "purse/old", localtest.WriteFile(t, "dump.json", dump), "--if-version", fmt.Sprint(version))
	}
	unmigrated := c.Must("dump", "purse/old")
	wantFailure(t, patch(c.Must("dump", "purse/new")), "has a migration")
	if r := patch(unmigrated); r.Code != 0 {
		t.Error(r)
	}
	wantWallet(t, c, "purse/old", "77 0>1")
	wantFailure(t, patch(unmigrated), "has a migration")
	wantWallet(t, c, "purse/new", "77 1>2")
}

func TestOverwritingTurnsTheClusterBack(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	for _, group := range []string{"wallet/ann", "wallet/bob", "wallet/gone"} {
		c.MustCall("e1", group, "credit", "100")
	}
	c.MustCall("e1", "inventory/ann", "grant", `{"item":"gem","n":10}`)
	hold := func(ms int) {
		if r := c.Do("r1", http.MethodPut, "/v1/groups/wallet/ann/hold", fmt.Sprintf(`{"for_ms":%d}`, ms)); r.Failure() != nil {
			t.Fatal(r)
		}
	}
	hold(600_000)
	c.MustCall("e1", "wallet/ann", "pay", "bob") // the backup has this on its way
	c.Must("backup", file)
	hold(0)

	c.MustCall("e1", "wallet/ann", "pay", "bob")
	c.MustCall("e1", "wallet/ann", "pay", "cat")
	c.MustCall("e1", "wallet/bob", "credit", "5", "Idempotency-Key", "receipt 1")
	c.MustCall("e1", "trade/t1", "offer", `{"from":"ann","to":"bob","give":"gem","give_n":10,"want":"oil","want_n":1}`)
	c.Must("deploy", source, "--export", "first", "--name", "later")
	c.MustCall("e1", "later/apart", "credit", "3")
	c.MustCall("e1", "later/linked", "pay", "bob")
	c.Must("delete", "wallet/gone")
	awaitWallet(t, c, "wallet/bob", "135")
	awaitWallet(t, c, "wallet/cat", "10")

	if out := c.Must("restore", file, "--overwrite", "--linked", "empty"); !strings.Contains(out, "  wallet/gone\n") || !strings.Contains(out, "Emptied 3 newer groups, and kept 1") {
		t.Error(out)
	}
	wantRefusal(t, c.Insist("e1", "wallet/gone", "show", ""), http.StatusNotFound, "not_found")
	awaitWallet(t, c, "wallet/bob", "110")
	for group, want := range map[string]string{"wallet/ann": "90", "wallet/cat": "0", "later/linked": "0", "later/apart": "3"} {
		wantWallet(t, c, group, want)
	}
	wantRefusal(t, c.Insist("e1", "trade/t1", "cancel", `{}`), http.StatusUnprocessableEntity, "function_error")
	wantJSON(t, c.MustCall("e1", "inventory/ann", "list", `{}`), `{"items":{"gem":10}}`)

	// What was turned back can be done again, under the same names and IDs.
	c.MustCall("e1", "wallet/ann", "pay", "cat")
	c.MustCall("e1", "wallet/bob", "credit", "5", "Idempotency-Key", "receipt 1")
	awaitWallet(t, c, "wallet/cat", "10")
	wantWallet(t, c, "wallet/bob", "115")
}

func TestAGroupPastEveryLimitIsSavedRestoredAndMoved(t *testing.T) {
	c, dir := up(t), t.TempDir()
	const group, perSite, valueBytes = "kv/merged", 12, 480 << 10
	// Earlier releases' merges made such groups, and an import applies no limit.
	sites, merged := edges[:3], new(state.Archive)
	for i, site := range sites {
		c.Create("r1", "kv/"+site, "causal")
		for n := range perSite {
			value := fmt.Sprintf(`{"key":"%s-%d","value":%q}`, site, n, strings.Repeat("v", valueBytes))
			c.MustCall(site, "kv/"+site, "put", value, "Idempotency-Key", fmt.Sprint("receipt ", i, n))
		}
		part, err := state.ParseArchive([]byte(c.Must("export", "kv/"+site, "-")))
		if err != nil {
			t.Fatal(err)
		}
		part.Keys, merged = append(part.Keys, merged.Keys...), part
	}
	slices.SortFunc(merged.Keys, func(a, b state.Change) int { return strings.Compare(a.Key, b.Key) })
	c.Must("import", group, localtest.WriteFile(t, "merged", string(merged.Bytes())))
	wantWhole := func(c *localtest.Cluster, group string) error {
		if got := c.Inspect("r1", group).Bytes; got < len(sites)*perSite*valueBytes {
			return fmt.Errorf("%s has only %d bytes", group, got)
		}
		return nil
	}
	localtest.Eventually(t, func() error { return wantWhole(c, group) })
	c.Must("move", group, "e4")
	c.Must("backup", filepath.Join(dir, "backup"))
	archive := c.Must("export", group, "-")

	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("restore", filepath.Join(dir, "backup"))
	fresh.Must("import", "kv/copy", localtest.WriteFile(t, "whole", archive))
	for _, group := range []string{group, "kv/unborn"} {
		wantRefusal(t, fresh.Do("e1", http.MethodPut, "/v1/groups/"+group+"/archive", archive[:len(archive)-9]), http.StatusBadRequest, "bad_request")
	}
	wantFailure(t, fresh.Run("inspect", "kv/unborn"), "not_found")
	for _, group := range []string{group, "kv/copy"} {
		fresh.Must("move", group, "e2")
		if got := fresh.MustCall("e1", group, "get", `{"key":"e3-11"}`).Body; len(got) < valueBytes || wantWhole(fresh, group) != nil {
			t.Errorf("%s gives %.100q: %v", group, got, wantWhole(fresh, group))
		}
	}
}

// inFrontOf gives a way to a node on which some requests are answered by intercept.
func inFrontOf(t *testing.T, node string, intercept func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAdminCommandsDoWhatTheySay(t *testing.T) {
	stories(t, up(t),
		story{"a group that fails stops no other", failuresAreNamed}, story{"files are kept", filesAreKept},
		story{"files are durable", filesAreDurable}, story{"a level stays true", levelStaysTrue},
		story{"a redirect is a failure", redirectsFail}, story{"a dump creates nothing", dumpCreatesNothing},
	)
}

func failuresAreNamed(t *testing.T, c *localtest.Cluster) {
	file := filepath.Join(t.TempDir(), "backup")
	const groups = 100
	addToAll := func() {
		inParallel(groups, 8, func(i int) { c.MustCall("e1", fmt.Sprint("kv/g", i), "add", addOne) })
	}
	addToAll()
	c.Must("backup", file)
	addToAll()
	broken := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/v1/bulk/") {
			leaveOut(r, func(group string) bool { return group == "kv/g7" || group == "kv/g8" })
		}
		bad := r.URL.Path == "/v1/groups/kv/g7/archive" || r.URL.Path == "/v1/groups/kv/g8/archive"
		if bad {
			http.Error(w, "out of order", http.StatusBadGateway)
		}
		return bad
	})
	for _, args := range [][]string{{"backup", file}, {"restore", file, "--overwrite"}} {
		r := localtest.Run(t, append(args, "--url", broken, "--token", c.Token)...)
		wantFailure(t, r, "kv/g7: ")
		wantFailure(t, r, "kv/g8: ")
	}
	c.Must("restore", "--abandon")
	for i := range groups {
		want := map[bool]int64{false: 1, true: 2}[i == 7 || i == 8]
		if got := c.MustCall("e1", fmt.Sprint("kv/g", i), "count", countIt).Int("count"); got != want {
			t.Errorf("group %d has %d", i, got)
		}
	}
	wantFailure(t, c.Run("restore", file+".partial", "--overwrite"), "kv/g7: the backup could not save it")
	for _, group := range []string{"kv/g7", "kv/g9"} {
		wantJSON(t, c.MustCall("e1", group, "count", countIt), `{"count":2}`)
	}
}

func filesAreKept(t *testing.T, c *localtest.Cluster) {
	for _, command := range [][]string{{"export", "kv/g1"}, {"backup"}} {
		notes := localtest.WriteFile(t, "notes", "precious")
		wantFailure(t, c.Run(append(command, notes)...), "--overwrite")
		if text, _ := os.ReadFile(notes); string(text) != "precious" {
			t.Errorf("%s left %.20q", command[0], text)
		}
		c.Must(append(command, notes, "--overwrite")...)
		if text, _ := os.ReadFile(notes); string(text) == "precious" {
			t.Errorf("%s --overwrite wrote nothing", command[0])
		}
	}
	pipe := exec.Command(localtest.Binary(t), "import", "kv/piped", "-", "--dir", c.Dir)
	pipe.Stdin = strings.NewReader(c.Must("export", "kv/g9", "-"))
	if out, err := pipe.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	wantJSON(t, c.MustCall("e1", "kv/piped", "count", countIt), `{"count":2}`)
}

func filesAreDurable(t *testing.T, c *localtest.Cluster) {
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skip("this needs strace: ", err)
	}
	for _, command := range [][]string{{"export", "kv/g1", "--dir", c.Dir}, {"backup", "--dir", c.Dir}, {"secrets"}} {
		dir := t.TempDir()
		traced := append([]string{"-f", "-y", "-e", "trace=fsync,linkat,renameat,renameat2", "-e", "signal=none", localtest.Binary(t)}, command...)
		out, err := exec.Command("strace", append(traced, filepath.Join(dir, "saved"))...).CombinedOutput()
		folder := regexp.QuoteMeta(dir)
		if !regexp.MustCompile(`(?s)fsync\(\d+<`+folder+`/\.saved.*"`+folder+`/saved".*fsync\(\d+<`+folder+`>`).Match(out) || err != nil {
			t.Errorf("%s doesn't sync its file, name it, and sync its folder: %v\n%s", command[0], err, out)
		}
	}
}

func levelStaysTrue(t *testing.T, c *localtest.Cluster) {
	source := walletSource(t)
	c.Must("deploy", source, "--export", "first")
	c.Must("deploy", source, "--export", "relaxed") // it has no groups yet
	c.MustCall("e1", "wallet/ann", "credit", "10")
	wantFailure(t, c.Run("deploy", source, "--export", "second"), `"wallet/ann" is not strict`)
	wantFailure(t, c.Run("rollback", "wallet"), `"wallet/ann" is not strict`)
	wantWallet(t, c, "wallet/ann", "10")
	archive := c.Must("export", "wallet/ann", "-")
	causal := localtest.WriteFile(t, "ann", archive)
	c.Must("delete", "wallet/ann")
	c.Create("r1", "wallet/bob", "strict")
	c.Must("rollback", "wallet")
	wantFailure(t, c.Run("import", "wallet/cat", causal), "is strict")
	bulk := schema.AppendBulk(nil, []schema.BulkItem{{Group: call.Group{Function: "wallet", Name: "cat"}, Archive: []byte(archive)}})
	if r := c.Do("r1", http.MethodPost, "/v1/bulk/import?hold_ms=1000", string(bulk)); r.Failure() != nil || r.Body != "" {
		t.Errorf("a bulk import gave %q, %v", r.Body, r.Failure())
	}
	wantFailure(t, c.Run("inspect", "wallet/cat"), "not_found")

	// The first release's archives name no code, so nothing shows that this function's owner chose their level.
	unnamed, err := state.ParseArchive([]byte(archive))
	if err != nil {
		t.Fatal(err)
	}
	unnamed.Function, unnamed.Writer, unnamed.WriterVersion = "", function.Code{}, 0
	if r := c.Do("r1", http.MethodPut, "/v1/groups/kv/cat/archive", string(unnamed.Bytes())); !strings.Contains(r.Body, "is strict") {
		t.Errorf("an import that names no code gave %q", r.Body)
	}
	early := localtest.WriteFile(t, "early", string(unnamed.Bytes()))
	wantFailure(t, c.Run("import", "kv/dog", early, "--hooks", "none"), "is strict")
	c.Create("r1", "kv/dog", "causal")
	c.Must("import", "kv/dog", early)
}

func redirectsFail(t *testing.T, c *localtest.Cluster) {
	dir, node := t.TempDir(), c.Node("r1").URL
	c.Must("export", "kv/g1", filepath.Join(dir, "group"))
	c.Must("backup", filepath.Join(dir, "backup"))
	front := inFrontOf(t, node, func(w http.ResponseWriter, r *http.Request) bool {
		http.Redirect(w, r, node+r.RequestURI, http.StatusMovedPermanently)
		return true
	})
	commands := [][]string{
		{"restore", filepath.Join(dir, "backup"), "--overwrite"}, {"import", "kv/g2", filepath.Join(dir, "group")}, {"delete", "kv/g2"},
		{"create", "kv/g2", "causal"}, {"players", localtest.WriteFile(t, "players", "{}")}, {"drain", "e1"},
	}
	inParallel(len(commands), len(commands), func(i int) {
		wantFailure(t, localtest.Run(t, append(commands[i], "--url", front, "--token", c.Token)...), "redirects to \""+node)
	})
}

func dumpCreatesNothing(t *testing.T, c *localtest.Cluster) {
	wantFailure(t, c.Run("dump", "wallet/mistyped"), "not_found")
	wantFailure(t, c.Run("inspect", "wallet/mistyped"), "not_found")
	c.MustCall("e1", "wallet/bob", "credit", "9007199254740993")
	want := `{"consistency":"strict","version":1,"function_version":3,"migrations":[],"keys":[{"key":"gold","count":9007199254740993}],"timers":[]}`
	if err := sameJSON(c.Must("dump", "wallet/bob"), want); err != nil {
		t.Error(err)
	}
}
