package e2e

import (
	"bytes"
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
		wantRefusal(t, c.Insist("e2", "stall/ann", "buy", `"`+ware+`"`, slices.Concat(within(30_000), ann, id)...), 422, "function_error")
	}
	wantMatch(t, c.Must("status"), `! stall.buy crashes: \d+ runs of version 1, the last .* ago: the function ran out of fuel`)
	metrics := c.Do("e1", "GET", "/metrics", "").Body
	for _, outcome := range []string{"crash", "refusal"} {
		wantMatch(t, metrics, `tagalong_method_outcomes_total{function="stall",method="buy",outcome="`+outcome+`",version="1"} [1-9]`)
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
