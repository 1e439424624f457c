package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/tools/localtest"
)

// backUpAPayment saves a message from wallet/ann to wallet/bob on its way, and then lets it arrive.
func backUpAPayment(t *testing.T) (c *localtest.Cluster, file string) {
	c, file = up(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", walletSource(t), "--export", "first")
	c.MustCall("e1", "wallet/ann", "credit", "10")
	c.MustCall("e1", "wallet/escrow", "credit", "10")
	hold := func(ms int) {
		wantStatus(t, c.Do("r1", http.MethodPut, "/v1/groups/wallet/ann/hold", fmt.Sprintf(`{"for_ms":%d}`, ms)), http.StatusOK)
	}
	hold(600_000)
	c.MustCall("e1", "wallet/ann", "pay", "bob")
	c.Must("backup", file)
	hold(0)
	awaitWallet(t, c, "wallet/bob", "10")
	return c, file
}

func TestARestoreUndoesNoDeletedSendersMessageUnasked(t *testing.T) {
	c, file := backUpAPayment(t)
	c.MustCall("e1", "wallet/escrow", "pay", "bob")
	awaitWallet(t, c, "wallet/bob", "20")
	c.Must("delete", "wallet/ann")
	c.Must("delete", "wallet/escrow")
	c.Must("restore", file, "--overwrite", "--skip-ended")
	wantWallet(t, c, "wallet/bob", "0")
	wantFailure(t, c.Run("restore", file, "--overwrite"), `"wallet/escrow"`)
	wantFailure(t, c.Run("inspect", "wallet/escrow"), "deleted")
	if revived := decode[struct{ Revived []any }](t, c.Must("restore", file, "--overwrite", "--revive", "--json")).Revived; len(revived) != 2 {
		t.Errorf("it has revived %v", revived)
	}
	awaitWallet(t, c, "wallet/bob", "10")
	wantWallet(t, c, "wallet/ann", "0")
	c.MustCall("e1", "wallet/escrow", "pay", "bob")
	awaitWallet(t, c, "wallet/bob", "20")
}

func TestARestoreKeepsAMessageWhoseReceiverHasTakenItAndGone(t *testing.T) {
	c, file := backUpAPayment(t)
	c.Must("delete", "wallet/bob")
	if out := c.Must("restore", file, "--overwrite"); !strings.Contains(out, "1 messages may have run") {
		t.Error(out)
	}
	if out := c.Must("failed", "wallet/ann"); !strings.Contains(out, "may have run") {
		t.Error(out)
	}
}

func TestARestoreBringsBackNoWithdrawnLoginKey(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	set := func(c *localtest.Cluster, settings string) {
		c.Must("players", localtest.WriteFile(t, "players", settings))
	}
	key := func(name string) string {
		return `{"issuer":"i","audience":"a","origins":["https://` + name + `.example"],` +
			`"jwks":{"keys":[{"kid":"` + name + `","kty":"OKP","crv":"Ed25519","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}}`
	}
	set(c, key("leaked"))
	set(c, `{"call_burst":77}`)
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("backup", file)
	saved := c.Must("players")
	for _, withdrawal := range []string{key("new"), `{"jwks":null,"issuer":null,"audience":null,"origins":null}`} {
		set(c, withdrawal)
		want := c.Must("players")
		set(c, `{"call_burst":5}`)
		if out, got := c.Must("restore", file, "--overwrite"), c.Must("players"); got != want || !strings.Contains(out, "another login service") {
			t.Errorf("the restore says %s, and leaves %s", out, got)
		}
	}
	fresh := localtest.Up(t, "", "--placement", "static")
	if out, got := fresh.Must("restore", file), fresh.Must("players"); got != saved || strings.Contains(out, "login") {
		t.Errorf("the restore says %s, and gives a new cluster %s", out, got)
	}
}

func TestARestoreGivesEachVersionItsNumber(t *testing.T) {
	c, source, file := up(t), walletSource(t), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", source, "--export", "first")
	c.Must("deploy", source, "--export", "picky")
	c.MustCall("e1", "wallet/ann", "credit", "77")
	c.MustCall("e1", "kv/ann", "add", addOne)
	c.Must("deploy", source, "--export", "second")
	c.Must("deploy", source, "--export", "second", "--name", "kv")
	// The backup is as if an upgrade had stored the wallet's code twice, in a cluster that began with other samples.
	all := decode[schema.Functions](t, c.Do("r1", http.MethodGet, "/v1/functions", "").Body)
	first := func(name string) int {
		return slices.IndexFunc(all.Functions, func(d client.Deployment) bool { return d.Name == name })
	}
	picky := all.Functions[first("wallet")+1].Code
	for _, name := range []string{"wallet", "inventory", "score", "presence", "kv", "trade"} {
		all.Functions[first(name)].Code = picky
	}
	upgraded := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Path == "/v1/functions" && json.NewEncoder(w).Encode(all) == nil
	})
	if r := localtest.Run(t, "backup", file, "--url", upgraded, "--token", c.Token); r.Code != 0 {
		t.Fatal(r)
	}
	fresh := localtest.Up(t, "", "--placement", "static")
	for range 2 {
		fresh.Must("restore", file, "--overwrite")
		wantWallet(t, fresh, "wallet/ann", "77 1>3") // a hook is told the first number of the code that wrote
		wantWallet(t, fresh, "kv/ann", "0 1>2")
	}
}

func TestNoGroupEndsAmidARestoreIntoANewCluster(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	duel := filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
		define("duel", { consistency: "strict", lifespanMs: 1000, methods: { poke: write("any", (call) => call.add("n", 1)) } });`))
	c.Must("deploy", duel, "--name", "duel")
	c.Create("e1", "duel/park", "strict")
	wantStatus(t, c.Do("r1", http.MethodPut, "/v1/groups/duel/park/hold", `{"for_ms":600000}`), http.StatusOK) // which puts off its end, and isn't saved
	c.MustCall("e1", "duel/park", "poke", "")
	c.Must("backup", file)

	fresh := localtest.Up(t, "", "--placement", "static")
	var imported atomic.Bool
	broken := inFrontOf(t, fresh.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/v1/bulk/import" {
			imported.Store(true)
		} else if imported.Load() && r.URL.Path == "/v1/barrier" {
			http.Error(w, `{"error":"forbidden"}`, http.StatusForbidden)
			return true
		}
		return false
	})
	wantFailure(t, localtest.Run(t, "restore", file, "--url", broken, "--token", fresh.Token), "unfinished")
	fresh.Must("deploy", duel, "--name", "clock", "--export", "duel") // which the restore has not closed
	for _, later := range []string{"clock/later", "clock/latest"} {
		fresh.MustCall("e1", later, "poke", "")
		awaitEnd(t, fresh, later)
	}
	fresh.Must("restore", file, "--overwrite") // which would ask about a group that had ended
	awaitEnd(t, fresh, "duel/park")
}

func TestImportsAndPatchesUndoNothingUnseen(t *testing.T) {
	stories(t, up(t),
		story{"a late import is refused", lateImportIsRefused},
		story{"an undone request isn't answered as saved", undoneRequestIsRefused},
	)
}

func lateImportIsRefused(t *testing.T, c *localtest.Cluster) {
	file := filepath.Join(t.TempDir(), "export")
	c.MustCall("e1", "kv/late", "add", addOne)
	c.Must("export", "kv/late", file)
	late := make(chan func() localtest.Response, 10)
	paused := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			body, _ := io.ReadAll(r.Body)
			late <- func() localtest.Response { return c.Do("r1", r.Method, r.RequestURI, string(body)) }
			http.Error(w, `{"error":"forbidden"}`, http.StatusForbidden)
		}
		return r.Method == http.MethodPut
	})
	localtest.Run(t, "import", "kv/late", file, "--url", paused, "--token", c.Token)
	c.Must("import", "kv/late", file)
	c.MustCall("e1", "kv/late", "add", addOne)
	wantRefusal(t, (<-late)(), http.StatusConflict, "conflict")
	wantJSON(t, c.MustCall("e1", "kv/late", "count", countIt), `{"count":2}`)
}

func undoneRequestIsRefused(t *testing.T, c *localtest.Cluster) {
	dir := t.TempDir()
	add := func(id string) localtest.Response {
		return c.Insist("e1", "kv/undone", "add", addOne, "Idempotency-Key", id)
	}
	for _, id := range []string{"first", "second"} {
		add(id)
		c.Must("export", "kv/undone", filepath.Join(dir, id))
	}
	c.Must("import", "kv/undone", filepath.Join(dir, "first"))
	wantJSON(t, add("first"), `{"count":1}`)
	wantStatus(t, add("second"), http.StatusGone)
	c.Must("import", "kv/undone", filepath.Join(dir, "second"))
	wantJSON(t, add("second"), `{"count":2}`)
	wantJSON(t, c.MustCall("e1", "kv/undone", "count", countIt), `{"count":2}`)
}
