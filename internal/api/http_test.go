package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

type answer struct {
	*http.Response
	body    string
	problem schema.Problem
}

// request sends one as the admin, unless the header pairs say otherwise.
func request(t testing.TB, n *apitest.Node, line, body string, header ...string) answer {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	r, err := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	r.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	response, err := n.HTTP.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	return read(t, response)
}

func read(t testing.TB, response *http.Response) answer {
	t.Helper()
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	a := answer{Response: response, body: string(data)}
	if a.StatusCode >= 400 && (a.Header.Get("Content-Type") != schema.ProblemType || json.Unmarshal(data, &a.problem) != nil || a.problem.Detail == "") {
		t.Fatalf("%s is no problem document: %s", a.Status, data)
	}
	return a
}

func (a answer) want(t testing.TB, status int) answer {
	t.Helper()
	if a.StatusCode != status {
		t.Fatalf("got %s %.200s, want %d", a.Status, a.body, status)
	}
	return a
}

func (a answer) into(t testing.TB, value any) {
	t.Helper()
	if err := json.Unmarshal([]byte(a.want(t, 200).body), value); err != nil {
		t.Fatal(err)
	}
}

func awaitNothingHeld(t *testing.T, n *apitest.Node) {
	t.Helper()
	apitest.Await(t, "all memory is given back", func() bool {
		requests, sockets := n.API.BytesHeld()
		return requests == 0 && sockets == 0
	})
}

func TestCallCarriesItsHeadersBothWays(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(_ call.Request, done func(call.Reply)) {
		done(call.Reply{Result: []byte(`{"n":1}`), Node: "b", Level: call.Strict, Epoch: 1<<64 - 1, Session: "next", Saved: call.SavedYes, Path: call.ColdRoute | call.Failover, FunctionVersion: 3})
	})
	a := request(t, n, "POST /v1/call/f/g/put", "argument", "Idempotency-Key", "id 1", "Tagalong-Session", "last", "Tagalong-Timeout-Ms", "250").want(t, 200)
	for name, want := range map[string]string{
		"Tagalong-Node": "b", "Tagalong-Epoch": "18446744073709551615", "Tagalong-Version": "0", "Tagalong-Session": "next", "Tagalong-Saved": "yes",
		"Tagalong-Path": "cold_route,failover", "Tagalong-Function-Version": "3", "Content-Type": "application/json",
	} {
		if got := a.Header.Get(name); got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
	if got := n.Received()[0]; a.body != `{"n":1}` || string(got.Argument) != "argument" || got.ID != "id 1" || got.Session != "last" || got.Timeout != 250*time.Millisecond {
		t.Errorf("the node got %+v and the client %q", got, a.body)
	}
	awaitNothingHeld(t, n)
}

func TestAnyNameArrivesAsItWasWritten(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for sent, want := range map[string]string{
		"%2F": "/", "a%2Fb": "a/b", ".": ".", "..": "..", "%2E%2E": "..", "%252F": "%2F", "a+b%20c": "a+b c", "$x": "$x",
		"é%2Fü": "é/ü", "%F0%9F%8F%AE": "🏮", "a%0D%0Ab%00": "a\r\nb\x00", "%3F%23": "?#", "move": "move", "{group}": "{group}",
	} {
		conn, err := net.Dial("tcp", n.HTTP.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = fmt.Fprintf(conn, "POST /v1/call/f/%s/get HTTP/1.1\r\nHost: x\r\nauthorization: bearer %s\r\n\r\n", sent, apitest.AdminToken)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		read(t, response).want(t, 200)
		_ = conn.Close()
		if calls := n.Received(); calls[len(calls)-1].Group.Name != want {
			t.Errorf("%s arrived as %q, want %q", sent, calls[len(calls)-1].Group.Name, want)
		}
	}
}

func TestBadRequestsNeverReachTheNode(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	for _, c := range []struct {
		line, body string
		header     []string
		status     int
	}{
		{"POST /v1/call/f/g/get", "", []string{"Authorization", ""}, 401},
		{"POST /v1/call/f/g/get", "", []string{"Authorization", "Bearer a.b.c"}, 401},
		{"GET /metrics", "", []string{"Authorization", "Bearer wrong"}, 401},
		{"GET /debug/pprof/heap", "", []string{"Authorization", ""}, 401},
		{"POST /v1/call/$directory/g/get", "", nil, 404},
		{"POST /v1/call/%24root/g/get", "", nil, 404},
		{"POST /v1/call/f/g/$migrate", "", nil, 404},
		{"GET /v1/groups/$root/g/archive", "", nil, 404},
		{"GET /v1/groups/$root", "", nil, 404},
		{"PUT /v1/functions/$root", "x", nil, 400},
		{"POST /v1/call/f//get", "", nil, 400},
		{"POST /v1/call/f/%FF/get", "", nil, 400},
		{"POST /v1/call/f/" + strings.Repeat("g", call.MaxNameBytes+1) + "/get", "", nil, 400},
		{"POST /v1/call/f/a/b/get", "", nil, 404},
		{"GET /v1/call/f/g/get", "", nil, 405},
		{"POST /v1/call/f/g/get", "", []string{"Tagalong-Timeout-Ms", "-1"}, 400},
		{"POST /v1/call/f/g/put", "", []string{"Tagalong-After", "1"}, 400},
		{"POST /v1/call/f/g/get", "", []string{"Idempotency-Key", strings.Repeat("k", call.MaxRequestIDBytes+1), schema.FreshID, "1"}, 413},
		{"POST /v1/call/f/g/get", strings.Repeat("x", 8*call.MaxArgumentBytes), nil, 413},
		{"PUT /v1/groups/f/g", `{"consistency":"eventual"}`, nil, 400},
		{"PUT /v1/groups/f/g", `{"consistancy":"causal"}`, nil, 400},
		{"PUT /v1/groups/f/g", `{"consistency":"causal"}]`, nil, 400},
		{"PUT /v1/groups/f/g", ``, nil, 400},
		{"POST /v1/groups/f/g/move", `{}`, nil, 400},
		{"GET /v1/entries?lat=91", "", nil, 400},
		{"GET /v1/entries?lat=NaN", "", nil, 400},
		{"GET /v1/socket", "", nil, 400},
	} {
		a := request(t, n, c.line, c.body, c.header...)
		if a.StatusCode != c.status || a.problem.Applied != "no" {
			t.Errorf("%.60s %v: got %s %.200s, want %d", c.line, c.header, a.Status, a.body, c.status)
		}
	}
	if calls := n.Received(); len(calls) > 0 {
		t.Errorf("the node got %+v", calls)
	}
	request(t, n, "GET /v1/groups/f/g", "").want(t, 404)
	request(t, n, "POST /v1/call/f/g/put", strings.Repeat("x", call.MaxArgumentBytes)).want(t, 200)
	request(t, n, "PUT /v1/groups/f/g", "\uFEFF{\"consistency\": \"causal\"}\r\n").want(t, 200)
	awaitNothingHeld(t, n)
}

func TestEveryCodeHasItsStatus(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(req call.Request, done func(call.Reply)) {
		done(call.Reply{Err: &call.Error{Code: call.Code(req.Argument), Detail: "<why>\n", MaybeApplied: req.Method == "put"}})
	})
	for code, status := range map[string]int{
		"bad_request": 400, "unauthenticated": 401, "forbidden": 403, "not_found": 404, "conflict": 409, "request_expired": 410, "session_lost": 410, "too_large": 413,
		"function_error": 422, "overloaded": 429, "no_quorum": 503, "stale": 503, "session_behind": 503, "timeout": 504,
	} {
		for method, applied := range map[string]string{"get": "no", "put": "unknown"} {
			if p := request(t, n, "POST /v1/call/f/g/"+method, code).want(t, status).problem; string(p.Code) != code || p.Applied != applied || p.Detail != "<why>\n" {
				t.Errorf("%s gave %+v", code, p)
			}
		}
	}
}

func TestACallCarriesTheTimeThatItWasSent(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	const id, idTime = "018bcfe5-6800-7000-8000-000000000000", 1_700_000_000_000
	for i, c := range []struct {
		header []string
		want   time.Time
	}{
		{[]string{schema.RequestID, id}, time.Time{}},
		{[]string{schema.RequestID, id, schema.FreshID, "1"}, time.UnixMilli(idTime)},
		{[]string{schema.RequestID, id, schema.FreshID, "1", schema.SentMs, "5"}, time.UnixMilli(5)},
	} {
		request(t, n, "POST /v1/call/f/g/get", "", c.header...).want(t, 200)
		if got := n.Received()[i].Sent; !got.Equal(c.want) {
			t.Errorf("%q gave %v", c.header, got)
		}
	}
	request(t, n, "POST /v1/call/f/g/get", "", schema.SentMs, "noon").want(t, 400)
}

func TestAStallRefusesNoCall(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "POST /v1/call/f/g/get", "").want(t, 200)
	n.Behind.Store(int64(3 * time.Second))
	request(t, n, "POST /v1/call/f/g/get", "").want(t, 200)
}

func TestOverloadIsRefusedEarlyAndPasses(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var held []func(call.Reply)
	n.Script(func(_ call.Request, done func(call.Reply)) { held = append(held, done) })
	var callers sync.WaitGroup
	large := strings.Repeat("x", call.MaxArgumentBytes)
	for i := range 15 { // as many as fit in 16 MiB
		callers.Go(func() { request(t, n, "POST /v1/call/f/g/put", large).want(t, 200) })
		n.Await(t, "the call is in flight", func() bool { return len(held) > i })
	}
	request(t, n, "POST /v1/call/f/g/put", large).want(t, 429)
	request(t, n, "GET /healthz", "", "Authorization", "").want(t, 200)
	n.Turn(func() {
		for _, done := range held {
			done(call.Reply{})
		}
		n.OnCall = nil
	})
	callers.Wait()
	awaitNothingHeld(t, n)
	request(t, n, "POST /v1/call/f/g/put", large).want(t, 200)
}

func TestCloseLeavesCallsInDoubt(t *testing.T) {
	for _, connection := range []string{"keep-alive", "close"} {
		n := apitest.Start(t, "a").Nodes[0]
		n.Script(func(call.Request, func(call.Reply)) { go n.API.Close() })
		if a := request(t, n, "POST /v1/call/f/g/put", "", "Connection", connection).want(t, 504); a.problem.Applied != "unknown" {
			t.Errorf("got %+v", a.problem)
		}
	}
}

func TestMetricsHoldNoNames(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "POST /v1/call/f/secret/get", "").want(t, 200)
	request(t, n, "POST /v1/call/$secret/g/get", "").want(t, 404)
	text := request(t, n, "GET /metrics", "").want(t, 200).body
	if !strings.Contains(text, `tagalong_calls_total{code="ok"} 1`) || !strings.Contains(text, `tagalong_calls_total{code="not_found"} 1`) || strings.Contains(text, "secret") {
		t.Error(text)
	}
}

// An alert on their sum would miss one that is full.
func TestMetricsGiveEachBudgetOfRequestsApart(t *testing.T) {
	text := request(t, apitest.Start(t, "a").Nodes[0], "GET /metrics", "").want(t, 200).body
	for _, budget := range []string{"incoming", "calls", "watches", "answers"} {
		for _, metric := range []string{"request_bytes", "request_limit_bytes"} {
			if series := "tagalong_" + metric + `{budget="` + budget + `"}`; !strings.Contains(text, series) {
				t.Errorf("there is no %s", series)
			}
		}
	}
}

func TestStatusAndOverviewCoverEveryNode(t *testing.T) {
	c := apitest.Start(t, "a", "b", "c")
	a := c.Nodes[0]
	c.Turn(func() { c.Nodes[2].Mute = true })
	var status schema.ClusterStatus
	request(t, a, "GET /v1/status?links=true", "").into(t, &status)
	if b, silent := status.Nodes[1], status.Nodes[2]; b.Status.Name != "b" || b.Process.PeakRSSBytes == 0 || b.Received["peer"] != 2 || silent.Status != nil || silent.Error == "" {
		t.Errorf("got %+v", status)
	}

	// Each call and move must count once, however often the overview is gathered.
	for round := 1; round <= 2; round++ {
		request(t, a, "POST /v1/call/f/g/get", "").want(t, 200)
		request(t, c.Nodes[1], "POST /v1/call/f/g/get", "").want(t, 200)
		apitest.Await(t, "the overview has the calls", func() bool {
			var o schema.Overview
			request(t, a, "GET /v1/overview", "").into(t, &o)
			calls := 0
			for _, second := range o.Seconds {
				calls += int(second.Calls)
			}
			if calls > 2*round || len(o.Moves) != 2 || o.Nodes[1].State != "up" || o.Nodes[2].State != "silent" {
				t.Fatalf("got %+v", o)
			}
			return calls == 2*round
		})
	}
}

func FuzzPath(f *testing.F) {
	for _, name := range []string{"g", "/", "..", "%", "é/ü", "\xff", "", "$"} {
		f.Add(name, "/v1/groups/f/"+name)
	}
	n := apitest.Start(f, "a").Nodes[0]
	serve := func(target string) int {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader("POST " + target + " HTTP/1.1\r\nAuthorization: Bearer " + apitest.AdminToken + "\r\n\r\n")))
		if err != nil || strings.Contains(r.URL.Path, "rotate") {
			return 0
		}
		w := httptest.NewRecorder()
		n.API.ServeHTTP(w, r)
		return w.Code
	}
	f.Fuzz(func(t *testing.T, name, target string) {
		if status := serve(target); status >= 500 {
			t.Errorf("%q gave %d", target, status)
		}
		n.Turn(func() { n.Calls = nil })
		valid := name != "" && len(name) <= call.MaxNameBytes && utf8.ValidString(name)
		if status := serve("/v1/call/f/" + url.PathEscape(name) + "/get"); valid != (status == 200) || valid && n.Received()[0].Group.Name != name {
			t.Errorf("%q gave %d", name, status)
		}
	})
}

func TestDocumentedMetricsExist(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "POST /v1/call/f/g/get", "").want(t, 200)
	served := request(t, n, "GET /metrics", "").want(t, 200).body
	alerts, err := os.ReadFile("../../docs/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`tagalong_\w+`).FindAllString(string(alerts), -1) {
		if !strings.Contains(served, "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which isn't served", name)
		}
	}
	reference, err := os.ReadFile("../../docs/reference/metrics.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`# TYPE tagalong_(\w+)`).FindAllStringSubmatch(served, -1) {
		if !strings.Contains(string(reference), "`"+match[1]) {
			t.Errorf("the reference leaves out %s", match[1])
		}
	}
}
