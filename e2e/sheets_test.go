package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

func TestWritesInACut(t *testing.T) {
	stories(t, up(t),
		story{"players see each other move, and all sites agree afterwards", playersMoveInACut},
		story{"only a put or delete of a local key is taken", onlyLocalKeysAreTaken},
		story{"a lower ID is stale", lowerIDIsStale},
		story{"a local write survives a crash", localWriteSurvivesACrash},
		story{"a session is told of a lost write", sessionLosesALocalWrite},
	)
}

func playersMoveInACut(t *testing.T, c *localtest.Cluster) {
	const group = "presence/cell"
	at := func(player string, step int) string {
		return fmt.Sprintf(`{"player":%q,"lat":%d,"lon":2}`, player, step)
	}
	openSite(t, c, group, "nearby", "e1")
	sessions := map[string][]string{}
	move := func(entry, player string, step int, saved string) {
		t.Helper()
		r := c.MustCall(entry, group, "update", at(player, step), slices.Concat(localtest.NewID(), sessions[player])...)
		wantSaved(t, r, saved)
		sessions[player] = r.Session()
	}
	move("e1", "ann", 0, "yes")
	move("e1", "gone", 0, "yes")
	c.Fault("partition", "e1")
	wantSaved(t, c.MustCall("e1", group, "leave", `{"player":"gone"}`, localtest.NewID()...), "local")
	const steps = 20
	for step := 1; step <= steps; step++ {
		move("e1", "ann", step, "local")
		move("e1", "bob", step, "local")
		move("e2", "eve", step, "yes")
		wantJSON(t, c.MustCall("e1", group, "nearby", `{}`, sessions["ann"]...), `{"players":[`+at("ann", step)+","+at("bob", step)+`]}`)
	}
	for _, method := range []string{"nearby", "$flush"} {
		wantRefusal(t, c.Call("e2", group, method, `{}`, slices.Concat(sessions["ann"], within(500))...), http.StatusServiceUnavailable, "session_behind")
	}
	if metrics := string(c.Do("e1", "GET", "/metrics", "").Body); !strings.Contains(metrics, "tagalong_sheets 1\n") {
		t.Errorf("the metrics count no sheet:\n%s", metrics)
	}

	c.Fault("heal")
	healed, all := time.Now(), `{"players":[`+at("ann", steps)+","+at("bob", steps)+","+at("eve", steps)+`]}`
	for _, node := range c.Names() {
		localtest.Eventually(t, func() error { return sameJSON(string(c.MustCall(node, group, "nearby", `{}`).Body), all) })
	}
	if took := time.Since(healed); took > 30*time.Second {
		t.Errorf("the sites agreed only after %v", took)
	}
	if flushed := c.MustCall("e2", group, "$flush", ``, sessions["ann"]...); strings.Contains(flushed.Header.Get("Tagalong-Session"), ".") {
		t.Error("a flushed session names a sheet")
	}
	move("e1", "ann", steps+1, "yes")
}

const putLocal, getLocal = `{"key":"local/k","value":"v"}`, `{"key":"local/k"}`

func onlyLocalKeysAreTaken(t *testing.T, c *localtest.Cluster) {
	const group = "kv/some"
	openSite(t, c, group, "count", "e1")
	c.Fault("partition", "e1")
	defer c.Fault("heal")
	wantSaved(t, c.MustCall("e1", group, "put", putLocal, localtest.NewID()...), "local")
	wantSaved(t, c.MustCall("e1", group, "delete", getLocal, localtest.NewID()...), "local")
	for _, write := range []struct {
		method, argument string
		id               []string
	}{
		{"put", putLocal, nil},
		{"put", `{"key":"k","value":"v"}`, localtest.NewID()},
		{"cas", `{"key":"local/k","new":"v"}`, localtest.NewID()},
		{"add", `{"key":"local/k","n":1}`, localtest.NewID()},
	} {
		wantRefusal(t, c.Call("e1", group, write.method, write.argument, slices.Concat(localtest.Fresh(write.id), within(500))...), http.StatusServiceUnavailable, "no_quorum")
	}
}

func lowerIDIsStale(t *testing.T, c *localtest.Cluster) {
	const group = "kv/stale"
	c.Create("r1", group, "causal")
	first, second := localtest.NewID(), localtest.NewID()
	c.MustCall("e2", group, "delete", getLocal, localtest.NewID()...)
	stale := c.Insist("e3", group, "put", putLocal, localtest.Fresh(first)...)
	if wantRefusal(t, stale, http.StatusConflict, "stale_id"); stale.Applied != "no" || stale.Int("stamp_ms") == 0 {
		t.Errorf("it gets %v", stale)
	}
	raised := c.MustCall("e3", group, "put", putLocal, append(second, "Tagalong-Raise", "1")...)
	wantJSON(t, c.MustCall("e2", group, "get", getLocal, raised.Session()...), `{"value":"v"}`)
}

func localWriteSurvivesACrash(t *testing.T, c *localtest.Cluster) {
	const group = "kv/crash"
	openSite(t, c, group, "count", "e1")
	c.Fault("partition", "e1")
	local := c.MustCall("e1", group, "put", putLocal, localtest.NewID()...)
	wantSaved(t, local, "local")
	c.Fault("kill", "e1")
	c.Fault("start", "e1")
	c.Fault("heal")
	wantJSON(t, c.MustCall("e3", group, "get", getLocal, local.Session()...), `{"value":"v"}`)
	awaitHealth(c)
}

func sessionLosesALocalWrite(t *testing.T, c *localtest.Cluster) {
	for _, loss := range []string{"wipe", "old copy"} {
		group := "kv/local " + loss
		openSite(t, c, group, "count", "e1")
		saved := c.MustCall("e1", group, "add", addOne)
		c.Fault("partition", "e1")
		folder, old := c.Node("e1").DataDir, filepath.Join(t.TempDir(), "old")
		c.Fault("pause", "e1")
		if err := os.CopyFS(old, os.DirFS(folder)); err != nil {
			t.Fatal(err)
		}
		c.Fault("resume", "e1")
		local := c.MustCall("e1", group, "put", putLocal, localtest.NewID()...)
		wantSaved(t, local, "local")
		seen := c.MustCall("e1", group, "get", getLocal)
		wantJSON(t, seen, `{"value":"v"}`)

		c.Fault("kill", "e1")
		if c.Fault("wipe", "e1"); loss == "old copy" {
			if err := os.CopyFS(folder, os.DirFS(old)); err != nil {
				t.Fatal(err)
			}
		}
		c.Fault("heal")
		c.Fault("start", "e1")
		awaitHealth(c)
		for _, node := range []string{"e1", "e3", "r2"} {
			wantRefusal(t, c.Insist(node, group, "get", getLocal, seen.Session()...), http.StatusGone, "session_lost")
			wantJSON(t, c.MustCall(node, group, "count", countIt, saved.Session()...), `{"count":1}`)
		}
		lost := c.Insist("e3", group, "put", `{"key":"effect","value":"x"}`, local.Session()...)
		wantRefusal(t, lost, http.StatusGone, "session_lost")
		wantJSON(t, c.MustCall("e4", group, "dump", `{}`, lost.Session()...), `{"values":{},"counts":{"k":1}}`)
	}
}
