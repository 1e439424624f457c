package api_test

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers/legacy"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

// The Go client uses every endpoint, through a proxy that holds both sides to the OpenAPI file.
func TestOpenAPIDescribesTheServer(t *testing.T) {
	ctx, n := t.Context(), apitest.Start(t, "a", "b").Nodes[0]
	spec, err := openapi3.NewLoader().LoadFromData([]byte(request(t, n, "GET /openapi.yaml", "", "Authorization", "").want(t, 200).body))
	if err != nil {
		t.Fatal(err)
	}
	router, err := legacy.NewRouter(spec) // which validates it
	if err != nil {
		t.Fatal(err)
	}
	used := make(chan string, 100)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		route, names, err := router.FindRoute(r)
		if err != nil {
			t.Errorf("%s %s: %v", r.Method, r.URL, err)
			return
		}
		used <- route.Method + " " + route.Path
		options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true, SkipSettingDefaults: true}
		input := &openapi3filter.RequestValidationInput{Request: r, PathParams: names, Route: route, Options: options}
		if err := openapi3filter.ValidateRequest(context.Background(), input); err != nil {
			t.Errorf("%s %s: %v", r.Method, r.URL, err)
		}
		got := httptest.NewRecorder()
		n.API.ServeHTTP(got, r)
		body := got.Body.Bytes()
		if err := openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: input, Status: got.Code, Header: got.Header(), Body: io.NopCloser(bytes.NewReader(body)), Options: options,
		}); err != nil {
			t.Errorf("%s %s: %v", r.Method, r.URL, err)
		}
		maps.Copy(w.Header(), got.Header())
		w.WriteHeader(got.Code)
		_, _ = w.Write(body)
	}))
	defer proxy.Close()

	admin := client.NewAdmin(proxy.URL, client.Config{Token: apitest.AdminToken})
	defer admin.Close()
	check := func(ok bool, err error) {
		t.Helper()
		if err != nil || !ok {
			t.Errorf("wrong answer, or %v", err)
		}
	}
	check(true, admin.Ready(ctx))
	reply, err := admin.Call(ctx, client.Request{Function: "f", Group: "g", Method: "put", Argument: []byte(`{}`), ID: "1"}, "token")
	check(string(reply.Result) == `{}` && reply.Node == "a" && reply.Level == client.Strict, err)
	names, err := admin.Mint(ctx, "f", "alice/", 2)
	check(len(names) == 2, err)
	check(true, admin.Create(ctx, "f", "g", client.Causal))
	check(client.CodeOf(admin.Create(ctx, "f", "g", client.Strict)) == client.Conflict, nil)
	check(true, admin.Move(ctx, "f", "g", "b"))
	archive, err := admin.Export(ctx, "f", "g")
	check(len(archive) > 0, err)
	remains, err := admin.Remains(ctx, "f", "g")
	check(len(remains) > 0, err)
	_, _, err = admin.ListDeleted(ctx, "f", "")
	check(true, err)
	_, _, err = admin.ListRevived(ctx, "f", "")
	check(true, err)
	check(true, admin.Import(ctx, "f", "h", archive))
	check(true, admin.ImportWith(ctx, "f", "h", archive, client.ImportOptions{Seen: 7, DespiteMessages: true}))
	check(true, admin.HoldMessages(ctx, "f", "h", time.Second))
	items, err := admin.BulkExport(ctx, []client.BulkItem{{Group: call.Group{Function: "f", Name: "h"}}, {Group: call.Group{Function: "f", Name: "none"}}})
	check(len(items) == 1 && bytes.Equal(items[0].Archive, archive), err)
	items, err = admin.BulkImport(ctx, items, time.Second)
	check(len(items) == 1, err)
	items, err = admin.BulkHold(ctx, items, 0)
	check(len(items) == 1, err)
	page, err := admin.Changes(ctx, "f", client.FeedQuery{})
	check(len(page.Changes) == 1, err)
	check(true, admin.Acknowledge(ctx, "f", "warehouse", page.Cursor))
	feed, err := admin.SetFeedRetention(ctx, "f", client.FeedRetention{KeepSeconds: new(int64(3600))})
	check(feed.KeepSeconds == 3600 && feed.MaxBytes == 4<<30, err)
	feed, err = admin.DropReader(ctx, "f", "warehouse")
	check(feed.Readers[0].Dropped && feed.KeepSeconds == 3600, err)
	feed, err = admin.ReinstateReader(ctx, "f", "warehouse")
	check(!feed.Readers[0].Dropped, err)
	feed, err = admin.Feed(ctx, "f")
	check(len(feed.Readers) == 1, err)
	patched, err := admin.Patch(ctx, "f", "h", 1, client.Contents{Keys: page.Changes[0].Keys})
	check(patched.Version == 2, err)
	failing, err := admin.FailingGroups(ctx, "")
	check(len(failing.Groups) == 2, err)
	failed, _, err := admin.Failed(ctx, "f", "h", "")
	check(len(failed) == 1, err)
	retried, err := admin.RetryFailed(ctx, "f", "h")
	check(retried == 1, err)
	discarded, err := admin.DiscardFailed(ctx, "f", "h", "1")
	check(len(discarded) == 1, err)
	radio := 16.5
	_, err = admin.ChangeConditions(ctx, client.ConditionsChange{RadioMs: &radio})
	check(true, err)
	check(true, admin.FinishUpgrade(ctx, client.ClusterVersion{Version: 8, Barred: []string{"e2"}}))
	conditions, err := admin.Conditions(ctx)
	check(conditions == client.Conditions{RadioMs: radio, OutageShare: 0.02}, err)
	check(true, admin.AcceptClocks(ctx))
	store, err := admin.SetEndpoint(ctx, "store", client.EndpointSettings{URL: "https://store.example/v1?key=k", Headers: map[string]string{"X-Key": "k"}})
	check(store.Origin == "https://store.example" && len(store.SigningSecrets) == 1, err)
	check(true, admin.ReleaseRequests(ctx))
	check(true, admin.RemoveEndpoint(ctx, "store"))
	kept, err := admin.KeepCounts(ctx)
	check(kept > time.Minute, err)
	step, err := admin.RaiseBarrier(ctx, client.RestoreStep{Restore: "a restore", Step: 1, Close: []string{"f"}})
	check(true, err)
	check(true, admin.Revive(step, "f", "g", client.Strict))
	check(true, admin.HoldMessages(step, "f", "g", 0))
	check(true, admin.NoteRestoreProgress(step, client.RestoreProgress{Backup: time.Now(), Stage: "ended", Failed: 1}))
	check(true, admin.NoteRestoreProgress(step, client.RestoreProgress{Stage: "releasing"})) // as if it came late
	progress, err := admin.RestoreProgress(ctx)
	check(progress.Stage == "ended" && progress.Failed == 1, err)
	check(true, admin.Delete(ctx, "f", "g"))
	info, err := admin.Inspect(ctx, "f", "h")
	check(info.Consistency == client.Causal, err)
	groups, _, err := admin.List(ctx, "f", "")
	check(slices.Equal(groups, []string{"h"}), err)

	_, err = admin.Rollback(ctx, "f", 0)
	check(client.CodeOf(err) == client.Conflict, nil)
	second, err := admin.Deploy(ctx, "f", []byte("wasm"), "")
	check(second.Version == 2, err)
	third, err := admin.Rollback(ctx, "f", 0)
	check(third.Version == 3 && third.Code != second.Code, err)
	check(true, admin.PrepareBound(ctx, "f", time.Second))
	functions, err := admin.Functions(ctx)
	check(len(functions) == 3, err)
	staged, err := admin.Release(ctx, []byte("next"), map[string]uint64{"f": 4}, 0.01)
	check(len(staged) == 1 && staged[0].Stage.Share == 0.01, err)
	staged, err = admin.SetShare(ctx, "f", 1, 5)
	check(len(staged) == 1 && staged[0].Stage == nil && staged[0].Code != third.Code, err)
	staged, err = admin.RollbackModule(ctx, "f", 6)
	check(len(staged) == 1 && staged[0].Code == third.Code, err)
	module, err := admin.Module(ctx, second.Code.Module)
	check(len(module) > 0, err)
	n.API.FunctionLog(call.Group{Function: "f", Name: "g"}, "put", "two\nlines")
	var lines []client.LogLine
	err = admin.Logs(ctx, "f", client.LogQuery{}, func(line client.LogLine) { lines = append(lines, line) })
	check(len(lines) == 1 && lines[0].Text == "two\nlines", err)

	recovered, err := admin.Recover(ctx, client.Recovery{Groups: []call.Group{{Function: "f", Name: "g"}}, DryRun: true})
	check(len(recovered.Groups) == 1, err)
	shortfall, err := admin.Shortfall(ctx, client.Absence{Nodes: []string{"a"}, Out: []string{"b"}})
	check(len(shortfall.Needed) == 1, err)
	check(true, admin.SetStanding(ctx, "b", "draining"))
	members, err := admin.Members(ctx)
	check(len(members) == 2 && members[1].Standing == "draining", err)
	status, err := admin.Status(ctx, client.StatusQuery{Node: "b", Links: true})
	check(len(status.Nodes) == 1, err)
	_, _ = admin.Call(ctx, client.Request{Function: "$f", Group: "g", Method: "put", Argument: []byte(`{}`)})
	logged, err := admin.Calls(ctx, client.CallQuery{Outcome: "failed"})
	check(len(logged.Calls) == 1, err)
	_, err = admin.ChangeGameConfig(ctx, client.ConfigChange{Set: []client.NamedValue{{Name: "xp", ConfigValue: client.ConfigValue{Value: []byte("2"), From: time.Now()}}}})
	check(true, err)
	config, err := admin.GameConfig(ctx)
	check(len(config.Config["xp"]) == 1, err)
	_, err = admin.ChangeLockouts(ctx, client.LockoutChange{Close: &client.Closure{Message: "soon"}, Ban: []client.Ban{{Player: "eve"}}})
	check(true, err)
	lockouts, err := admin.Lockouts(ctx)
	check(lockouts.Closure != nil && len(lockouts.Bans) == 1, err)
	overview, err := admin.Overview(ctx)
	check(len(overview.Nodes) == 2, err)
	joining, err := admin.Enrol(ctx, "c")
	check(joining != "", err)
	check(true, admin.Revoke(ctx, "b"))
	check(true, admin.SetPlayers(ctx, client.Players{CallBurst: 7}))
	players, err := admin.Players(ctx)
	check(players.CallBurst == 7 && players.GroupBurst == 50, err)
	token, err := admin.MintToken(ctx, "alice", time.Minute)
	check(token.Token != "", err)
	for _, path := range []string{"/v1/entries?lat=1&lon=2", "/metrics", "/v1/targets", "/openapi.yaml", "/v1/socket"} {
		request(t, &apitest.Node{URL: proxy.URL, HTTP: proxy}, "GET "+path, "")
	}
	scraping, err := admin.AddCredential(ctx, "metrics")
	check(scraping != "", err)
	check(true, admin.RemoveCredential(ctx, "server"))
	credentials, err := admin.Credentials(ctx)
	check(len(credentials) == 2, err)
	check(true, admin.ReplacePlayers(ctx, client.Players{}))
	check(true, admin.UpdatePlayers(ctx, []byte(`{"origins": null}`)))
	rotated, err := admin.Rotate(ctx, "admin")
	check(rotated != "", err)

	close(used)
	var exercised, described []string
	for endpoint := range used {
		exercised = append(exercised, endpoint)
	}
	for path, item := range spec.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	served := slices.DeleteFunc(n.API.Endpoints(), func(e string) bool { return strings.Contains(e, "/debug/") })
	for _, list := range []*[]string{&exercised, &described, &served} {
		*list = slices.Compact(slices.Sorted(slices.Values(*list)))
	}
	if !slices.Equal(served, described) || !slices.Equal(served, exercised) {
		t.Errorf("served %q\ndescribed %q\nexercised %q", served, described, exercised)
	}
}
