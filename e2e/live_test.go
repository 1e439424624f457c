package e2e

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

func wantMatch(t *testing.T, text, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		t.Errorf("%q is not in:\n%s", pattern, text)
	}
}

func asPlayer(c *localtest.Cluster, player string) []string {
	return []string{"Authorization", "Bearer " + strings.TrimSpace(c.Must("token", player))}
}

// wantFunctionError allows for an entry that has sent a slow write again, and can't yet speak for that attempt.
func wantFunctionError(t *testing.T, r localtest.Response) {
	t.Helper()
	if r.Applied == "unknown" && strings.Contains(r.Header.Get("Tagalong-Path"), "retried") {
		r.Applied = "no"
	}
	wantRefusal(t, r, 422, "function_error")
}

func TestFailuresShow(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var collected bytes.Buffer
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		collected.Write(body)
	}))
	t.Cleanup(collector.Close)
	dir := filepath.Join(t.TempDir(), "cluster")
	up := exec.Command(localtest.Binary(t), "up", "--dir", dir, "--placement", "static", "--city", localtest.WriteFile(t, "city.toml", localtest.SmallCity()))
	up.Env = append(os.Environ(), "OTEL_EXPORTER_OTLP_ENDPOINT="+collector.URL, "OTEL_BSP_SCHEDULE_DELAY=50")
	c := localtest.Await(t, localtest.StartCommand(t, up), dir)
	c.Must("deploy", "testdata/stall")
	ann := asPlayer(c, "ann")
	c.MustCall("e1", "stall/ann", "buy", `"lamp"`, ann...)
	c.Move("stall/ann", "e1")
	if status := c.Must("status"); strings.Contains(status, "crashes") {
		t.Error(status)
	}

	ids := map[string]string{}
	for _, ware := range []string{"dear", "odd", "endless"} {
		id := localtest.NewID()
		ids[ware] = id[1]
		wantFunctionError(t, c.Insist("e2", "stall/ann", "buy", `"`+ware+`"`, slices.Concat(within(30_000), ann, localtest.Fresh(id))...))
	}
	wantMatch(t, c.Must("status"), `! stall.buy crashes: \d+ runs of version 1, the last .* ago: the function ran out of fuel`)
	metrics := c.Do("e1", "GET", "/metrics", "").Body
	for _, outcome := range []string{"crash", "refusal"} {
		wantMatch(t, metrics, `tagalong_method_outcomes_total{function="stall",method="buy",outcome="`+outcome+`",staged="false",version="1"} [1-9]`)
	}
	wantMatch(t, c.Do("e2", "GET", "/metrics", "").Body, `tagalong_calls_on_time_total [01]\n`) // the refusal at most
	wantMatch(t, c.Must("logs", "stall"), `e1 stall/ann buy: buying  \[v1, player ann, `+ids["dear"])
	calls := c.Must("calls", "--player", "ann")
	wantMatch(t, calls, `player ann +stall/ann +buy v1 +`+ids["dear"]+` +e2>e1 +[\d.]+ +refused +too few coins`)
	wantMatch(t, calls, ids["odd"]+` .* crashed +panic: no such ware`)
	if crashed := decode[client.LoggedCalls](t, c.Must("calls", "stall", "--outcome", "crashed", "--json")).Calls; len(crashed) != 2 || crashed[0].PartsMs["function"] == 0 {
		t.Errorf("the crashes are %+v", crashed)
	}
	wantMatch(t, c.Must("calls", "--player", "bob"), "No such call")
	wantFailure(t, c.Run("calls", "--outcome", "slow"), "late refused crashed failed")

	const trace = "4bf92f3577b34da6a3ce929d0e0e4736"
	c.MustCall("e2", "stall/ann", "buy", `"lamp"`, "Traceparent", "00-"+trace+"-00f067aa0ba902b7-01")
	traceID, _ := hex.DecodeString(trace)
	localtest.Eventually(t, func() error {
		mu.Lock()
		defer mu.Unlock()
		if spans := bytes.Count(collected.Bytes(), traceID); spans < 4 || !bytes.Contains(collected.Bytes(), []byte("stall.buy")) {
			return fmt.Errorf("the collector has %d spans of the trace", spans)
		}
		return nil
	})

	c.Fault("kill", "e2")
	if r := c.Run("calls", "--player", "ann"); r.Code != 0 || !strings.Contains(r.Stderr, "e2 did not answer") {
		t.Error(r)
	}
}

func TestSwitches(t *testing.T) {
	c := up(t)
	c.Must("deploy", "testdata/stall")
	stories(t, c, story{"config", configReachesCalls}, story{"lockouts", playersAreKeptOut}, story{"a backup has both", switchesAreBackedUp})
}

func configReachesCalls(t *testing.T, c *localtest.Cluster) {
	var shows []func(string)
	for _, level := range levels {
		c.Create("r1", "stall/"+level, level)
		shows = append(shows, watchAt(t, c, "e1", c.Token, client.Request{Function: "stall", Group: level, Method: "price"}))
	}
	want := func(price string) {
		t.Helper()
		for i, level := range levels {
			wantJSON(t, c.MustCall("e2", "stall/"+level, "price", ""), price)
			shows[i](price)
		}
	}
	want("10")
	c.Must("config", "set", "price", "7")
	want("7")
	c.Must("config", "set", "price", "1", "--from", "2099-12-24 18:00", "--until", "02:00")
	c.Must("config", "set", "price", "5", "--until", "+1h")
	want("5")
	for cause, args := range map[string][]string{
		"must be JSON": {"set", "price", "five"}, "has passed": {"set", "price", "1", "--until", "2001-01-01"}, "not a time": {"set", "price", "1", "--from", "noon"},
		"no config": {"unset", "price", "prize"}, "limit is 65536": {"set", "long", `"` + strings.Repeat("x", 1<<16) + `"`},
	} {
		wantFailure(t, c.Run(append([]string{"config"}, args...)...), cause)
	}
	wantMatch(t, c.Must("config"), `price +no +- +- +7\nprice +no +2099-12-24 18:00:00 \S+ +2099-12-25 02:00:00 \S+ +1\nprice +yes .* 5\n`)

	c.Fault("kill", "e4")
	if r := c.Run("config", "set", "price", "8"); r.Code != 0 || !strings.Contains(r.Stderr, "e4 may not have heard") {
		t.Error(r)
	}
	want("8")
	c.Fault("start", "e4")
	awaitHealth(c)
	c.Move("stall/strict", "e4")
	wantJSON(t, c.MustCall("e4", "stall/strict", "price", ""), "8")
}

func playersAreKeptOut(t *testing.T, c *localtest.Cluster) {
	tokens := map[string][]string{"ann": asPlayer(c, "ann"), "bob": asPlayer(c, "bob"), "eve": asPlayer(c, "eve")}
	want := func(refusals map[string]string) {
		t.Helper()
		for player, token := range tokens {
			if r := c.Insist("e2", "stall/"+player, "buy", `"lamp"`, token...); (r.Status == 403) != (refusals[player] != "") || !strings.Contains(r.Detail, refusals[player]) {
				t.Errorf("%s got %v", player, r)
			}
		}
	}
	pool := client.NewPool(client.Config{Token: strings.TrimPrefix(tokens["eve"][1], "Bearer ")})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Timeout)
	defer cancel()
	var ended error
	for _, err := range pool.NewClient(client.Options{Entries: []client.Entry{{Name: "e1", URL: c.Node("e1").URL}}}).Watch(ctx, client.Request{Function: "stall", Group: "strict", Method: "price"}) {
		if ended = err; err == nil {
			c.Must("players", "ban", "eve", "--reason", "cheating")
			c.Must("config", "set", "price", "9")
		}
	}
	if client.CodeOf(ended) != client.Forbidden {
		t.Errorf("a banned player's watch ended with %v", ended)
	}
	want(map[string]string{"eve": "banned: cheating"})
	wantRefusal(t, c.Do("e2", "POST", "/v1/names/stall", `{"prefix":"eve/"}`, tokens["eve"]...), 403, "forbidden")

	c.Must("players", "close", "--message", "back at six", "--except", "bob,eve")
	want(map[string]string{"ann": "the game is closed: back at six", "eve": "banned"})
	c.MustCall("e2", "stall/ann", "buy", `"lamp"`)
	wantMatch(t, c.Must("status"), "the game is closed")
	c.Restart("e2")
	c.Must("players", "open")
	c.Must("players", "ban", "bob", "--for", "72h")
	want(map[string]string{"bob": "banned until", "eve": "banned"})
	c.Must("players", "unban", "bob")
	want(map[string]string{"eve": "banned"})
	wantFailure(t, c.Run("players", "ban", "ann", ""), "no player's ID")
	wantMatch(t, c.Must("players", "bans"), `REASON\neve +- +cheating\n$`)
}

func switchesAreBackedUp(t *testing.T, c *localtest.Cluster) {
	file := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", file)
	fresh := localtest.Up(t, "")
	fresh.Must("restore", file)
	for _, command := range [][]string{{"config"}, {"players", "bans"}} {
		if got, want := fresh.Must(command...), c.Must(command...); got != want {
			t.Errorf("%s gives %s, not %s", command, got, want)
		}
	}
}
