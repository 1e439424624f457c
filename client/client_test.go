package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

type rig struct {
	*testing.T
	*apitest.Cluster
	a, b, c *apitest.Node
	pool    *client.Pool
}

func start(t *testing.T, cfg client.Config) *rig {
	cluster := apitest.Start(t, "a", "b", "c")
	if cfg.TokenSource == nil && cfg.Token == "" {
		cfg.Token = apitest.AdminToken
	}
	r := &rig{t, cluster, cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2], client.NewPool(cfg)}
	t.Cleanup(r.pool.Close)
	return r
}

// bothWays runs a test over WebSockets and over plain HTTP.
func bothWays(t *testing.T, test func(*rig)) {
	t.Run("socket", func(t *testing.T) { test(start(t, client.Config{})) })
	t.Run("http", func(t *testing.T) { test(start(t, client.Config{HTTP: true})) })
}

func entries(nodes ...*apitest.Node) (list []client.Entry) {
	for _, n := range nodes {
		list = append(list, client.Entry{Name: n.Name, URL: n.URL})
	}
	return list
}

func (r *rig) player(nodes ...*apitest.Node) *client.Client {
	return r.pool.NewClient(client.Options{Entries: entries(nodes...)})
}

func put(argument string) client.Request {
	return client.Request{Function: "f", Group: "g", Method: "put", Argument: []byte(argument), Timeout: 30 * time.Second}
}

func (r *rig) call(p *client.Client, req client.Request) client.Reply {
	r.Helper()
	reply, err := p.Call(r.Context(), req)
	if err != nil {
		r.Fatal(err)
	}
	return reply
}

func (r *rig) awaitEntry(p *client.Client, n *apitest.Node) {
	r.Helper()
	apitest.Await(r, "the entry is "+n.Name, func() bool { return p.Entry() == n.Name })
}

func hang(call.Request, func(call.Reply)) {}

func refuse(code call.Code, maybe bool) func(call.Request, func(call.Reply)) {
	return func(_ call.Request, done func(call.Reply)) {
		done(call.Reply{Err: &call.Error{Code: code, Detail: "scripted", MaybeApplied: maybe}})
	}
}

func TestNamesAndLargeArguments(t *testing.T) {
	bothWays(t, func(r *rig) {
		p := r.player(r.a)
		for _, name := range []string{"/", "..", ".", "é ?#%2F"} {
			req := put(strings.Repeat("x", call.MaxArgumentBytes))
			req.Group = name
			reply, calls := r.call(p, req), r.a.Received()
			if len(reply.Result) != len(req.Argument) || calls[len(calls)-1].Group.Name != name {
				r.Errorf("%q arrived as %q", name, calls[len(calls)-1].Group.Name)
			}
		}
		if _, err := p.Call(r.Context(), put(strings.Repeat("x", 3<<20))); client.CodeOf(err) != client.TooLarge {
			r.Errorf("got %v", err)
		}
	})
}

func TestARequestIDArrivesAsItIsOrIsRefused(t *testing.T) {
	for id, fitsHTTP := range map[string]bool{"a b\tc": true, "\u00a0a\u3000": true, " a": false, "a\t": false, " ": false, "a\nb": false} {
		for _, plain := range []bool{false, true} {
			r, req := start(t, client.Config{HTTP: plain}), put("")
			req.ID = id
			_, err := r.player(r.a).Call(r.Context(), req)
			if calls := r.a.Received(); plain && !fitsHTTP {
				if client.CodeOf(err) != client.BadRequest || len(calls) > 0 {
					t.Errorf("%q gave %v, and was sent %d times", id, err, len(calls))
				}
			} else if err != nil || calls[0].ID != id {
				t.Errorf("%q gave %v, and arrived in %+v", id, err, calls)
			}
		}
	}
}

func TestOverTLS(t *testing.T) {
	a := apitest.Start(t, "a").Nodes[0]
	url, trusting := a.ServeTLS(t)
	trust := trusting.Transport.(*http.Transport).TLSClientConfig
	large := make([]byte, call.MaxResultBytes) // more than the kernel takes at once
	a.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Result: large}) })
	for _, plain := range []bool{false, true} {
		pool := client.NewPool(client.Config{Token: apitest.AdminToken, TLS: trust, HTTP: plain})
		reply, err := pool.NewClient(client.Options{Entries: []client.Entry{{URL: url}}}).Call(t.Context(), put(""))
		if pool.Close(); err != nil || len(reply.Result) != len(large) {
			t.Errorf("got %d bytes, %v", len(reply.Result), err)
		}
	}
}

func TestRetriesKeepTheirIDAndTellTheTruth(t *testing.T) {
	for _, maybe := range []bool{false, true} {
		bothWays(t, func(r *rig) {
			r.a.Script(func(req call.Request, done func(call.Reply)) {
				if len(r.a.Calls) < 3 {
					refuse(call.NoQuorum, maybe && len(r.a.Calls) == 1)(req, done)
				} else {
					refuse(call.FunctionError, false)(req, done)
				}
			})
			reply, err := r.player(r.a).Call(r.Context(), put(""))
			if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.FunctionError || e.MaybeApplied != maybe || reply.Attempts != 3 {
				r.Errorf("got %+v after %d attempts", e, reply.Attempts)
			}
			for _, req := range r.a.Received() {
				if req.ID != reply.ID || req.ID[14] != '7' {
					r.Errorf("sent ID %q, reported %q", req.ID, reply.ID)
				}
			}
		})
	}
}

func TestCallThatNeverLeftIsNotApplied(t *testing.T) {
	bothWays(t, func(r *rig) {
		r.a.Stop()
		req := put("")
		req.Once = true
		_, err := r.player(r.a).Call(r.Context(), req)
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.Unavailable || e.MaybeApplied {
			r.Errorf("got %+v", e)
		}
	})
}

func TestCancelledCallMayBeApplied(t *testing.T) {
	bothWays(t, func(r *rig) {
		ctx, cancel := context.WithCancel(r.Context())
		r.a.Script(func(call.Request, func(call.Reply)) { cancel() })
		_, err := r.player(r.a).Call(ctx, put(""))
		if e, _ := errors.AsType[*client.Error](err); e == nil || !e.MaybeApplied || !errors.Is(err, context.Canceled) {
			r.Errorf("got %v", err)
		}
	})
}

func TestSilentEntryIsHedged(t *testing.T) {
	bothWays(t, func(r *rig) {
		p := r.player(r.a, r.b)
		r.a.Script(hang)
		r.b.Script(refuse(call.FunctionError, false))
		_, err := p.Call(r.Context(), put(""))
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.FunctionError || !e.MaybeApplied {
			r.Errorf("the attempt at a may yet run, but got %+v", e)
		}
		r.b.Script(nil)
		if reply := r.call(p, put("")); reply.Entry != "b" {
			r.Errorf("answered by %s", reply.Entry)
		}
	})
}

// Every call looks like one to a silent entry, and a hedge helps none of them.
func TestOverloadIsNotMultipliedByHedges(t *testing.T) {
	bothWays(t, func(r *rig) {
		const calls = 40
		held := make(chan func(call.Reply), 3*calls)
		for _, n := range r.Nodes {
			n.Script(func(_ call.Request, done func(call.Reply)) { held <- done })
		}
		p, attempts := r.player(r.a, r.b), make(chan int, calls)
		r.awaitEntry(p, r.a)
		req := put("")
		req.Timeout = time.Hour
		for range calls {
			p.Go(req, func(reply client.Reply, _ error) { attempts <- reply.Attempts })
		}
		apitest.Await(r, "two calls are hedged", func() bool { return len(held) >= calls+2 })
		_ = p.Close()
		total := 0
		for range calls {
			total += <-attempts
		}
		if total != calls+2 {
			r.Errorf("%d calls took %d attempts", calls, total)
		}
	})
}

func TestHedgeBudgetFailsNoCall(t *testing.T) {
	bothWays(t, func(r *rig) {
		const calls = 5
		r.a.Script(hang)
		p, ended := r.player(r.a, r.b), make(chan error, calls)
		r.awaitEntry(p, r.a)
		req := put("")
		req.Timeout = 6 * time.Second
		for range calls {
			p.Go(req, func(_ client.Reply, err error) { ended <- err })
		}
		for range calls {
			if err := <-ended; err != nil {
				r.Error(err)
			}
		}
	})
}

func TestThirdEntryServesWhenADomainIsOut(t *testing.T) {
	for _, script := range []func(call.Request, func(call.Reply)){hang, refuse(call.NoQuorum, false)} {
		bothWays(t, func(r *rig) {
			r.a.Script(script)
			r.b.Script(script)
			if reply := r.call(r.player(r.a, r.b, r.c), put("")); reply.Entry != "c" {
				r.Errorf("answered by %s", reply.Entry)
			}
		})
	}
}

func TestNoticesSteerTheClient(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a, r.b, r.c)
	r.call(p, put(""))

	r.b.API.Health("a", false)
	r.awaitEntry(p, r.b)
	r.b.API.Health("b", false) // so its word on a is void
	r.awaitEntry(p, r.a)
	r.a.API.Health("a", false)
	r.awaitEntry(p, r.c)
	r.Turn(func() { r.a.Approaches = nil })
	r.a.API.Health("a", true)
	r.awaitEntry(p, r.a)
	r.Await(t, "a alone is told of the group", func() bool {
		return len(r.a.Approaches) > 0 && r.a.Approaches[0].Session == "s" && len(r.b.Approaches)+len(r.c.Approaches) == 0
	})
}

func TestAReturnOutranksTheWordOfAStandbyThatHasGoneOut(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a, r.b, r.c)
	r.call(p, put(""))

	r.b.API.Health("a", false) // and b never takes it back
	r.awaitEntry(p, r.b)
	r.a.API.Health("b", false)
	r.awaitEntry(p, r.c)
	r.a.API.Health("a", true)
	r.awaitEntry(p, r.a)
	r.a.API.Health("b", true)
	r.b.API.Health("a", true)
	r.b.API.Health("a", false) // a later word counts
	r.awaitEntry(p, r.b)
}

func TestIdleClientSitsOutAnOutage(t *testing.T) {
	r := start(t, client.Config{})
	idle, busy := r.player(r.a, r.b), r.player(r.a, r.b)
	idle.Follow("f", "idle")
	r.call(idle, put(""))
	r.call(busy, put(""))
	announced := func(group string) (times int) {
		for _, approach := range r.a.Approaches {
			if approach.Group.Name == group {
				times++
			}
		}
		return times
	}
	r.Turn(func() { r.a.Approaches = nil })
	r.b.API.Health("a", false)
	apitest.Await(t, "calls go to the standby", func() bool { return r.call(busy, put("")).Entry == "b" })
	r.b.API.Health("a", true)
	apitest.Await(t, "calls go to the entry again", func() bool { return r.call(busy, put("")).Entry == "a" })
	r.Await(t, "only the client that left announces its return", func() bool { return announced("g") > 0 && announced("idle") == 0 })
}

func TestCallsInFlightFollowANotice(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a, r.b)
	// Other calls keep a talking, so only the notice can move the one that hangs.
	r.a.Script(func(req call.Request, done func(call.Reply)) {
		if string(req.Argument) != "stuck" {
			done(call.Reply{})
		}
	})
	r.call(p, put(""))
	answered := make(chan client.Reply, 1)
	p.Go(put("stuck"), func(reply client.Reply, _ error) { answered <- reply })
	r.Await(t, "a has the call", func() bool {
		return slices.ContainsFunc(r.a.Calls, func(c call.Request) bool { return string(c.Argument) == "stuck" })
	})
	r.b.API.Health("a", false)
	for len(answered) == 0 {
		r.call(p, put(""))
	}
	if reply := <-answered; reply.Entry != "b" || !slices.ContainsFunc(r.a.Received(), func(c call.Request) bool { return c.ID == reply.ID }) {
		t.Errorf("got %+v", reply)
	}
}

func TestLostSocketIsSurvived(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a, r.b)
	r.a.Script(func(call.Request, func(call.Reply)) { go r.a.API.Close() })
	if reply := r.call(p, put("")); reply.Entry != "b" {
		t.Errorf("answered by %s", reply.Entry)
	}
}

func TestClientsShareSocketsButNotKnowledge(t *testing.T) {
	r := start(t, client.Config{})
	var far atomic.Bool
	near := r.player(r.a, r.b)
	distant := r.pool.NewClient(client.Options{Entries: entries(r.a, r.b), Delay: func(string) time.Duration {
		if far.Load() {
			return time.Hour
		}
		return 0
	}})
	r.call(distant, put(""))
	far.Store(true)
	r.b.API.Health("a", false)
	r.awaitEntry(near, r.b)
	if distant.Entry() != "a" {
		t.Error("the notice outran the radio")
	}

	before := runtime.NumGoroutine()
	for range 2000 {
		r.call(r.player(r.a, r.b), put(""))
	}
	apitest.Await(t, "idle clients hold no goroutine", func() bool { return runtime.NumGoroutine() < before+20 })
}

func TestLaterCallCarriesEveryEarlierToken(t *testing.T) {
	bothWays(t, func(r *rig) {
		// A token lists all the writes that it stands for, and replies leave in any order.
		var held []func()
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			seen := strings.Fields(strings.ReplaceAll(req.Session, ",", " "))
			reply := call.Reply{Level: call.Causal, Node: "a", Session: strings.Join(slices.Compact(slices.Sorted(slices.Values(append(seen, string(req.Argument))))), " ")}
			if held = append(held, func() { done(reply) }); len(held) == 8 || req.Method == "get" {
				for _, release := range slices.Backward(held) {
					release()
				}
				held = nil
			}
		})
		p := r.player(r.a)
		var writers sync.WaitGroup
		for w := range 8 {
			writers.Go(func() {
				for i := range 5 {
					r.call(p, put(fmt.Sprint(w, "-", i)))
				}
			})
		}
		writers.Wait()
		last := put("end")
		last.Method = "get"
		if session := r.call(p, last).Session; len(strings.Fields(session)) != 41 || p.Session("f", "g") != session {
			r.Errorf("the read saw %q, and the client holds %q", session, p.Session("f", "g"))
		}
	})
}

func saves(n *apitest.Node, saved call.Saved) {
	n.Script(func(req call.Request, done func(call.Reply)) {
		reply := call.Reply{Level: call.Causal, Node: n.Name, Saved: saved, Session: n.Name + string(req.Argument)}
		if saved == call.SavedLocal {
			reply.Session += ".sheet"
		}
		done(reply)
	})
}

func TestCausalGroupStaysWithItsCutOffSite(t *testing.T) {
	r := start(t, client.Config{})
	saves(r.a, call.SavedYes)
	p := r.player(r.a, r.b)
	r.b.Script(refuse(call.SessionBehind, false))
	r.call(p, put("1"))
	r.a.API.Health("a", false)
	r.awaitEntry(p, r.b)
	if reply := r.call(p, put("2")); reply.Entry != "a" {
		t.Errorf("answered by %s", reply.Entry)
	}
}

func TestCutOffSiteIsKeptAfterLeavingItsCell(t *testing.T) {
	r := start(t, client.Config{})
	saves(r.a, call.SavedLocal)
	p := r.player(r.a)
	r.call(p, put("1"))
	r.b.Script(refuse(call.SessionBehind, false))
	p.SetEntries(entries(r.b)...)
	r.awaitEntry(p, r.b)
	if reply := r.call(p, put("2")); reply.Entry != "a" {
		t.Errorf("answered by %s", reply.Entry)
	}
}

func TestWrongClockAndExpiredTokenAreCured(t *testing.T) {
	for _, plain := range []bool{false, true} {
		var admin *client.Admin
		var logins atomic.Int32
		r := start(t, client.Config{HTTP: plain, TokenSource: func(ctx context.Context) (string, error) {
			logins.Add(1)
			token, err := admin.MintToken(ctx, "alice", time.Hour)
			return token.Token, err
		}})
		admin = client.NewAdmin(r.a.URL, client.Config{Token: apitest.AdminToken})
		r.Turn(func() { r.Skew = -24 * time.Hour })
		p := r.player(r.a)
		r.call(p, put(""))
		r.Turn(func() { r.Skew += 2 * time.Hour })
		apitest.Await(t, "the token is renewed", func() bool {
			r.call(p, put(""))
			time.Sleep(25 * time.Millisecond) // within the player's rate
			return logins.Load() > 1
		})
		r.call(p, put(""))
	}
}

func TestWatchResumesAtEachEntry(t *testing.T) {
	bothWays(t, func(r *rig) {
		shows := func(n *apitest.Node, versions ...uint64) {
			n.Script(func(req call.Request, done func(call.Reply)) {
				if req.Resumed || req.ID != "" { // the owner answers, and is never behind
					req.After = versions[len(versions)-1] - 1
				}
				if i := slices.IndexFunc(versions, func(v uint64) bool { return v > req.After }); i >= 0 {
					done(call.Reply{Node: n.Name, Level: call.Bounded, Version: versions[i], Result: fmt.Append(nil, versions[i])})
				}
			})
		}
		shows(r.a, 5)
		shows(r.b, 4, 5, 6) // its copy is behind at first
		shows(r.c, 7)
		p := r.player(r.a)
		var seen []string
		for reply, err := range p.Watch(r.Context(), client.Request{Function: "f", Group: "g", Method: "get"}) {
			if err != nil {
				r.Fatal(err)
			}
			if seen = append(seen, string(reply.Result)); len(seen) == 1 {
				p.SetEntries(entries(r.b, r.c)...)
			} else if len(seen) == 2 {
				r.b.Stop()
			} else {
				break
			}
		}
		if !slices.Equal(seen, []string{"5", "6", "7"}) {
			r.Errorf("saw %q", seen)
		}
	})
}

func TestDialFindsTheNearestEntry(t *testing.T) {
	r := start(t, client.Config{})
	r.a.Stop()
	p, err := client.Dial(t.Context(), client.Config{Token: apitest.AdminToken}, r.a.URL, r.b.URL, r.c.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = p.Close() }()
	p.Follow("f", "rarely-called")
	if err := p.MoveTo(t.Context(), 2.1, 0); err != nil {
		t.Fatal(err)
	}
	r.awaitEntry(p, r.c)
	r.Await(t, "c is told of the group", func() bool { return len(r.c.Approaches) > 0 && r.c.Approaches[0].Group.Name == "rarely-called" })
	if _, err := client.Dial(t.Context(), client.Config{Token: "wrong"}, r.b.URL); client.CodeOf(err) != client.Unauthenticated {
		t.Errorf("got %v", err)
	}
}

func TestLogsFollowAFunctionAcrossNodes(t *testing.T) {
	r := start(t, client.Config{})
	group := call.Group{Function: "f", Name: "g"}
	r.b.API.FunctionLog(call.Group{Function: "f", Name: "other"}, "put", "not this")
	r.b.API.FunctionLog(group, "put", "before the move")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lines []string
	err := client.NewAdmin(r.a.URL, client.Config{Token: apitest.AdminToken}).Logs(ctx, "f", client.LogQuery{Group: "g", Follow: true}, func(line client.LogLine) {
		if lines = append(lines, line.Node+" "+line.Text); len(lines) == 1 {
			r.c.API.FunctionLog(group, "put", "after it")
		} else {
			cancel()
		}
	})
	if want := []string{"b before the move", "c after it"}; err != nil || !slices.Equal(lines, want) {
		t.Errorf("got %q, %v", lines, err)
	}
}

func TestPlainCallsToAStalledEntryTakeABoundedNumberOfConnections(t *testing.T) {
	const calls, most = 300, 128
	var arrived atomic.Int32
	release := make(chan struct{})
	entry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tagalong-Time-Ms", fmt.Sprint(time.Now().UnixMilli()))
		arrived.Add(1)
		<-release
	}))
	defer entry.Close()
	pool := client.NewPool(client.Config{HTTP: true, Token: "t"})
	defer pool.Close()
	p, ended := pool.NewClient(client.Options{Entries: []client.Entry{{URL: entry.URL}}}), make(chan error, calls)
	for range calls {
		p.Go(put("1"), func(_ client.Reply, err error) { ended <- err })
	}
	apitest.Await(t, "the entry has its share", func() bool { return arrived.Load() >= most })
	brief := put("2")
	brief.Timeout = 50 * time.Millisecond
	reply, _ := p.Call(t.Context(), brief)
	if got := arrived.Load(); got != most || reply.Err == nil {
		t.Errorf("%d calls are at the entry, and one that had to wait got %v", got, reply.Err)
	}
	close(release)
	for range calls {
		if err := <-ended; err != nil {
			t.Fatal(err)
		}
	}
}
