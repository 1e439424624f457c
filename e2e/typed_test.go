package e2e

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestWhatOperatorsTypeAndReadIsTakenAsMeant(t *testing.T) {
	stories(t, up(t),
		story{"zero is no default", zeroIsNoDefault}, story{"JSON loses nothing", jsonLosesNothing},
		story{"origins work as typed", originsWorkAsTyped}, story{"logs name silent nodes", logsNameSilentNodes},
	)
}

func zeroIsNoDefault(t *testing.T, c *localtest.Cluster) {
	wantFailure(t, c.Run("players", localtest.WriteFile(t, "players", `{"calls_per_s": 0}`)), "must be above 0")
	wantRefusal(t, c.Do("r1", http.MethodPost, "/v1/tokens", `{"player":"ann","ttl_s":0}`), http.StatusBadRequest, "bad_request")
	for _, setting := range []string{"boundMs", "deadlineMs", "lifespanMs"} {
		script := localtest.WriteFile(t, "main.ts", `import { define, read } from "tagalong";
			define("f", { consistency: "bounded", `+setting+`: 0, methods: { get: read("any", () => 1) } });`)
		wantFailure(t, c.Run("deploy", filepath.Dir(script), "--name", "f"), setting+" must be a number above 0")
	}
	dir := scaffold(t, "wallet")
	edit(t, dir, "testdata/wallet.go", "func main() {}", `var _ = guest.Define("f", guest.Bounded).Bound(0)`+"\nfunc main() {}")
	wantFailure(t, c.Run("deploy", dir, "--export", "first"), "the Bound of function f must be above 0")
}

func jsonLosesNothing(t *testing.T, c *localtest.Cluster) {
	c.MustCall("e1", "kv/ann", "add", addOne)
	for entry, want := range map[string]string{
		`{"key": "a", "value": "1", "key": "b"}`: "is repeated", `{"value": "1"}`: "the entry has no",
	} {
		dump := "{\"keys\": [\n" + entry + "\n]}"
		refused := c.Run("patch", "kv/ann", localtest.WriteFile(t, "dump", dump), "--if-version", "1")
		wantFailure(t, refused, "line 2: ")
		wantFailure(t, refused, want)
		if r := c.Do("r1", http.MethodPut, "/v1/groups/kv/ann/contents?if_version=1", dump); r.Status != http.StatusBadRequest || !strings.Contains(r.Body, want) {
			t.Error(r)
		}
	}
	wantJSON(t, c.MustCall("e1", "kv/ann", "count", countIt), `{"count":1}`)
	wantFailure(t, c.Run("players", localtest.WriteFile(t, "players", "{\n\"call_burst\": 5,\n\"call_burst\": 6\n}")), `line 3: the field "call_burst" is repeated`)
	for path, body := range map[string]string{
		"/v1/players": `{"call_burst":5,"call_burst":6}`, "/v1/conditions": `{"radio_ms":5,"radio_ms":6}`,
		"/v1/endpoints/store": `{"url":"https://store.example","headers":{"A":"1","A":"2"}}`,
	} {
		if r := c.Do("r1", http.MethodPut, path, body); r.Status != http.StatusBadRequest || !strings.Contains(r.Body, "is repeated") {
			t.Errorf("%s gives %v", path, r)
		}
	}
}

func originsWorkAsTyped(t *testing.T, c *localtest.Cluster) {
	wantFailure(t, c.Run("players", localtest.WriteFile(t, "players", `{"origins": ["play.example"]}`)), "SCHEME://HOST")
	c.Must("players", localtest.WriteFile(t, "players", `{"origins": [" HTTPS://Play.Example:443/ "]}`))
	player := "Bearer " + strings.TrimSpace(c.Must("token", "ann"))
	for origin, want := range map[string]int{"https://play.example": http.StatusOK, "https://other.example": http.StatusForbidden} {
		wantStatus(t, c.Insist("r1", "inventory/ann", "list", "{}", "Authorization", player, "Origin", origin), want)
	}
}

func logsNameSilentNodes(t *testing.T, c *localtest.Cluster) {
	if r := c.Run("logs", "kv"); r.Code != 0 || r.Stderr != "" {
		t.Error(r)
	}
	following := c.Start("logs", "kv", "--follow")
	c.Fault("pause", "e3")
	if r := c.Run("logs", "kv", "--json"); r.Code != 0 || r.Stdout != "" || !strings.Contains(r.Stderr, "e3 did not answer") {
		t.Error(r)
	}
	following.AwaitOutput("e3 did not answer")
	c.Fault("resume", "e3")
}
