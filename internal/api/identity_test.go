package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/players"
	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

func bearer(token string) []string { return []string{"Authorization", "Bearer " + token} }

func addCredential(t *testing.T, n *apitest.Node, name string) string {
	var token schema.Token
	request(t, n, "POST /v1/credentials", fmt.Sprintf(`{"name":%q}`, name)).into(t, &token)
	return token.Token
}

func TestLimitedTokensCanDoNothingElse(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	server, metrics := addCredential(t, n, "server_shop"), addCredential(t, n, "metrics")
	names := strings.NewReplacer("{function}", "f", "{method}", "put", "...", "heap")
	for token, allowed := range map[string]string{server: "POST /v1/call/f/{group}/put GET /v1/entries POST /v1/names/f", metrics: "GET /metrics GET /v1/targets"} {
		for _, endpoint := range n.API.Endpoints() {
			line, want := names.Replace(endpoint), 403
			if strings.Contains(allowed, line) {
				want = 200
			}
			open := request(t, n, line, "", "Authorization", "").StatusCode != 401
			if a := request(t, n, line, "", bearer(token)...); !open && a.StatusCode != want {
				t.Errorf("%s at %s got %s", schema.CredentialOf(token), line, a.Status)
			}
		}
	}
	k := dial(t, n, record.Record{Type: record.Auth, Token: metrics}, onGroup(record.Call, 1, "g", "get"))
	k.refused(0, call.Forbidden)
	k.refused(1, call.Forbidden)
	k = login(t, n, server)
	k.send(onGroup(record.Call, 1, "g", "put"))
	k.next(record.Result)

	request(t, n, "POST /v1/credentials", `{"name":"metrics"}`).want(t, 409)
	request(t, n, "POST /v1/credentials/server_other/rotate", "").want(t, 404)
	for _, name := range []string{"admin", "edge-join", "server_", "server_A", "server_a_b", ""} {
		request(t, n, "POST /v1/credentials", fmt.Sprintf(`{"name":%q}`, name)).want(t, 400)
		request(t, n, "DELETE /v1/credentials/"+name, "").want(t, 400)
	}
}

func (k *socket) refused(tag uint64, code call.Code) call.Reply {
	k.Helper()
	r := k.next(record.Error)
	if r.Tag != tag || r.Reply.Err.Code != code {
		k.Fatalf("got %v for tag %d, want %s for %d", r.Reply.Err, r.Tag, code, tag)
	}
	return r.Reply
}

// An ending gives a token, and a way to end it.
type ending func(*testing.T, *apitest.Node) (token string, end func())

func byRequest(t *testing.T, n *apitest.Node, line string) func() {
	return func() { request(t, n, line, "").want(t, 200) }
}

var endings = map[string]ending{
	"expiry": func(t *testing.T, n *apitest.Node) (string, func()) {
		return mint(t, n, "alice"), func() {
			n.Turn(func() { n.Skew = 2 * time.Hour })
			request(t, n, "GET /healthz", "") // in which the API reads the clock
		}
	},
	"the admin's rotation": func(t *testing.T, n *apitest.Node) (string, func()) {
		return apitest.AdminToken, byRequest(t, n, "POST /v1/credentials/admin/rotate")
	},
	"the rotation of the token that minted it": func(t *testing.T, n *apitest.Node) (string, func()) {
		return mint(t, n, "alice"), byRequest(t, n, "POST /v1/credentials/admin/rotate")
	},
	"a server's rotation": func(t *testing.T, n *apitest.Node) (string, func()) {
		return apitest.ServerToken, byRequest(t, n, "POST /v1/credentials/server/rotate")
	},
	"a server's removal": func(t *testing.T, n *apitest.Node) (string, func()) {
		return apitest.ServerToken, byRequest(t, n, "DELETE /v1/credentials/server")
	},
	"other login keys": func(t *testing.T, n *apitest.Node) (string, func()) {
		key := newLoginKey("k")
		pasteKeys(t, n, key.jwk("")).want(t, 200)
		return key.token(), func() { pasteKeys(t, n, newLoginKey("next").jwk("")).want(t, 200) }
	},
}

// holdCalls keeps every call but a watch's first read. Release waits for so many, runs before, and answers them.
func holdCalls(t *testing.T, n *apitest.Node) (release func(calls int, before func())) {
	var held []func()
	n.Script(func(req call.Request, done func(call.Reply)) {
		reply := call.Reply{Result: []byte("secret"), Session: "secret", Node: "a", Version: 2}
		switch {
		case req.ReadOnly && !req.Watch:
			done(call.Reply{Version: 1})
			return
		case req.Method == "mine":
			reply.Saved = call.SavedYes
		case req.Group.Name == "refuses":
			reply.Err = call.Errorf(call.FunctionError, "secret")
		}
		held = append(held, func() { done(reply) })
	})
	return func(calls int, before func()) {
		n.Await(t, "the calls are held", func() bool { return len(held) == calls })
		before()
		n.Turn(func() {
			for _, answer := range held {
				answer()
			}
		})
	}
}

func TestNothingLeavesUnderATokenThatHasEnded(t *testing.T) {
	for name, begin := range endings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := apitest.Start(t, "a").Nodes[0]
			token, end := begin(t, n)
			release := holdCalls(t, n)
			k := login(t, n, token)
			k.send(onGroup(record.Watch, 1, "g", "get"))
			k.next(record.Result)
			k.send(onGroup(record.Call, 2, "alice", "mine"), onGroup(record.Call, 3, "refuses", "get"))
			answers := make(chan answer)
			for _, header := range [][]string{{schema.After, "1"}, {schema.After, "1", "Origin", "https://game.example"}} { // kept, and not
				go func() { answers <- request(t, n, "POST /v1/call/f/g/get", "", append(header, bearer(token)...)...) }()
			}
			go func() { answers <- callAs(t, n, token, schema.RequestID, uuid.Must(uuid.NewV7()).String()) }()
			release(6, end)

			for range 3 {
				a := (<-answers).want(t, 401)
				if wrote := strings.HasSuffix(a.Request.URL.Path, "mine"); wrote != (a.problem.Applied == "unknown") || strings.Contains(fmt.Sprint(a.Header, a.body), "secret") {
					t.Errorf("%s got %v %s", a.Request.URL, a.Header, a.body)
				}
				r := k.next(record.Error)
				if err := r.Reply.Err; err.Code != call.Unauthenticated || err.MaybeApplied != (r.Tag == 2) || r.Reply.Session != "" {
					t.Errorf("tag %d got %+v, %+v", r.Tag, err, r.Reply)
				}
			}
			n.API.Health("a", false)
			k.settle()
			_ = k.ws.CloseNow()
			awaitNothingHeld(t, n)
		})
	}
}

func TestARenewedSocketMissesNothing(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	release := holdCalls(t, n)
	k := login(t, n, apitest.ServerToken)
	k.send(onGroup(record.Call, 1, "g", "get"))
	release(1, func() {
		var next schema.Token
		request(t, n, "POST /v1/credentials/server/rotate", "").into(t, &next)
		n.API.Health("b", false)
		k.send(record.Record{Type: record.Observe, Node: "b"})
		k.settle()
		k.send(record.Record{Type: record.Auth, Token: next.Token})
		k.next(record.Welcome)
		if r := k.next(record.Health); r.Node != "b" || r.Up {
			t.Errorf("the withheld notice came as %+v", r)
		}
		k.next(record.Health) // of the entry itself
	})
	k.next(record.Result)
}

func TestALogEndsWithItsToken(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	r, _ := http.NewRequest(http.MethodGet, n.URL+"/v1/functions/f/logs?follow=true", nil)
	r.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
	response, err := n.HTTP.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	request(t, n, "POST /v1/credentials/admin/rotate", "").want(t, 200)
	n.API.FunctionLog(call.Group{Function: "f", Name: "g"}, "put", "secret")
	if a := read(t, response); a.body != "" {
		t.Errorf("the log went on with %s", a.body)
	}
}

func TestABodyThatOutlastsItsTokenIsRefused(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	body, sender := io.Pipe()
	r, _ := http.NewRequest(http.MethodPost, n.URL+"/v1/call/f/g/put", body)
	r.Header.Set("Authorization", "Bearer "+apitest.ServerToken)
	go func() {
		_, _ = io.WriteString(sender, "{")
		apitest.Await(t, "the node reads the body", func() bool { held, _ := n.API.BytesHeld(); return held > 0 })
		request(t, n, "DELETE /v1/credentials/server", "")
		_ = sender.Close()
	}()
	response, err := n.HTTP.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	if a := read(t, response).want(t, 401); a.problem.Applied != "no" || len(n.Received()) > 0 {
		t.Errorf("got %s, and the node %d calls", a.body, len(n.Received()))
	}
}

func TestOnlyTheAdminSeesTraces(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	crash := &call.Error{Code: call.FunctionError, Detail: "it crashed", Trace: "it crashed\nat main.go:7"}
	n.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Err: crash}) })
	for token, want := range map[string]string{apitest.AdminToken: crash.Trace, apitest.ServerToken: crash.Detail, mint(t, n, "alice"): crash.Detail} {
		k := login(t, n, token)
		k.send(onGroup(record.Call, 1, "alice", "mine"))
		if overHTTP, overSocket := callAs(t, n, token).problem.Detail, k.refused(1, call.FunctionError).Err.Detail; overHTTP != want || overSocket != want {
			t.Errorf("%.12s got %q and %q", token, overHTTP, overSocket)
		}
	}
}

func TestAnUndatedDevelopmentKeyEndsWithItsAdminToken(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Do(func(node service.Node) {
		node.SetSetting("api/development-key", players.DevelopmentKey(apitest.AdminToken), func(*call.Error) {})
	})
	token, _ := players.Mint(apitest.AdminToken, "alice", time.Now().Add(time.Hour))
	callAs(t, n, token).want(t, 200)
	request(t, n, "POST /v1/credentials/admin/rotate", "").want(t, 200)
	callAs(t, n, token).want(t, 401)
}

func TestAnUndatedDevelopmentKeyEndsWithAnAdminTokenThatIsResetOnADisk(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Do(func(node service.Node) {
		node.SetSetting("api/development-key", players.DevelopmentKey(apitest.AdminToken), func(*call.Error) {})
	})
	token, _ := players.Mint(apitest.AdminToken, "alice", time.Now().Add(time.Hour))
	callAs(t, n, token).want(t, 200)
	if _, err := n.Rotate(t.Context(), "admin", apitest.AdminToken); err != nil { // behind the API's back
		t.Fatal(err)
	}
	n.Do(n.API.CredentialsChanged)
	callAs(t, n, token).want(t, 401)
}

func TestALongExportEndsWithItsToken(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/groups/f/g", `{"consistency":"strict"}`).want(t, 200)
	var next func([]byte, *call.Error)
	n.Turn(func() { n.OnContinueExport = func(done func([]byte, *call.Error)) { next = done } })
	go func() {
		n.Await(t, "the second part is asked for", func() bool { return next != nil })
		request(t, n, "POST /v1/credentials/admin/rotate", "")
		n.Turn(func() { n.OnContinueExport = nil; next([]byte("secret"), nil) })
	}()
	r, _ := http.NewRequest(http.MethodGet, n.URL+"/v1/groups/f/g/archive", nil)
	r.Header.Set("Authorization", "Bearer "+apitest.AdminToken)
	if response, err := n.HTTP.Client().Do(r); err == nil {
		read(t, response).want(t, 401) // or its connection breaks
	}
}

func TestAnEndedTokenIsToldOfNoDiversion(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k := login(t, n, apitest.ServerToken)
	var next schema.Token
	request(t, n, "POST /v1/credentials/server/rotate", "").into(t, &next)
	n.API.DivertNow(call.Diversion{Own: 50})
	k.settle()
	k.send(record.Record{Type: record.Auth, Token: next.Token})
	k.next(record.Welcome)
	k.next(record.Health)
	if r := k.next(record.Divert); r.Diverted.Own != 50 {
		t.Errorf("the withheld diversion came as %+v", r.Diverted)
	}
}

func TestAPlayerIsToldOnlyOfTheStepThatDivertsIt(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k := login(t, n, mint(t, n, "bob"))
	for _, shares := range [][]uint8{{10, 20, 30, 40, 50, 60, 70, 80, 90, 100}, {90, 50, 10, 0}} {
		for _, share := range shares {
			n.API.DivertNow(call.Diversion{Own: share})
		}
		if r, want := k.next(record.Divert), (call.Diversion{Own: shares[len(shares)-1]}); r.Diverted != want {
			t.Errorf("the steps %v came as %+v", shares, r.Diverted)
		}
		k.settle()
	}
}

// An owner knows only a token's signer, which changes when the same keys move to a URL.
func TestOnlyTheEntryTellsAPlayerThatATokenIsRefused(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	n.Script(func(_ call.Request, done func(call.Reply)) {
		done(call.Reply{Err: &call.Error{Code: call.Unauthenticated, Detail: "ended", MaybeApplied: true}})
	})
	callAs(t, n, bob).want(t, 503)
	callAs(t, n, apitest.ServerToken).want(t, 401)
	k := login(t, n, bob)
	k.send(onGroup(record.Call, 1, "bob", "get"))
	if err := k.next(record.Error).Reply.Err; err.Code != call.NoQuorum || !err.MaybeApplied {
		t.Errorf("a token that is good at the entry got %+v", err)
	}
}
