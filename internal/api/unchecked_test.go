package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestASocketKeepsARenewalThatCouldNotBeChecked(t *testing.T) {
	t.Parallel()
	c, old, next := apitest.Start(t, "a"), newLoginKey("old"), newLoginKey("next")
	n := c.Nodes[0]
	service := startLogin(t, n, countless, old)
	k := login(t, n, old.token())
	service.keys.Store(keySet(next.jwk(""), old.jwk("")))
	service.answers.Store(0)
	k.send(record.Record{Type: record.Auth, Token: next.sign("", claimsOf("alice", 10*time.Hour))})
	if err := k.next(record.Error).Reply.Err; err.Code != call.NoQuorum {
		t.Fatalf("the renewal got %v", err)
	}
	c.Turn(func() { c.Skew = 2 * time.Hour })
	request(t, n, "POST /v1/call/f/g/get", "").want(t, 200) // so that the API reads the clock
	k.send(onGroup(record.Call, 1, "alice", "get"))
	if err := k.next(record.Error).Reply.Err; err.Code != call.NoQuorum {
		t.Fatalf("while the login service is down, a call got %v", err)
	}
	service.answers.Store(countless)
	k.send(onGroup(record.Call, 2, "alice", "get"))
	k.next(record.Welcome)
	k.next(record.Result)
}

func TestACallEndsWhileItsTokenIsStillBeingChecked(t *testing.T) {
	t.Parallel()
	n, key := apitest.Start(t, "a").Nodes[0], newLoginKey("old")
	var hangs, gaveUp atomic.Bool
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hangs.Load() {
			<-r.Context().Done()
			gaveUp.Store(true)
		}
		_, _ = fmt.Fprint(w, keySet(key.jwk("")))
	}))
	defer service.Close()
	defer service.CloseClientConnections()
	request(t, n, "PUT /v1/players", fmt.Sprintf(`{"jwks_url":%q,"issuer":"game","audience":"tagalong"}`, service.URL)).want(t, 200)
	callAs(t, n, key.token()).want(t, 200)
	hangs.Store(true)
	request(t, n, "POST /v1/call/f/alice/get", "", "Authorization", "Bearer "+newLoginKey("next").token(), "Tagalong-Timeout-Ms", "100").want(t, 503)
	if gaveUp.Load() {
		t.Error("the call waited until the fetch of the keys had failed")
	}
	hangs.Store(false)
}

func TestAHeldReadKeepsItsTimeout(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "POST /v1/call/f/g/get", "", "Tagalong-After", "1", "Tagalong-Timeout-Ms", "400").want(t, 200)
	request(t, n, "POST /v1/call/f/g/get", "", "Tagalong-After", "1").want(t, 200)
	if calls := n.Received(); calls[0].Timeout != 400*time.Millisecond || calls[1].Timeout <= call.WatchWindow {
		t.Errorf("the node got timeouts of %v and %v", calls[0].Timeout, calls[1].Timeout)
	}
}

func TestWatchesTakeNoRoomFromCalls(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	n.Script(func(req call.Request, done func(call.Reply)) {
		if !req.ReadOnly {
			done(call.Reply{Result: req.Argument})
		}
	})
	k := login(t, n, apitest.AdminToken)
	k.send(slices.Repeat([]record.Record{onGroup(record.Watch, 1, "g", "get")}, 9000)...)
	if err := k.next(record.Error).Reply.Err; err.Code != call.Overloaded {
		t.Errorf("a watch past the limit got %v", err)
	}
	serveQuietPlayer(t, n, bob)
}

func TestAPlayerPaysForTheBirthsThatItDidNotWaitFor(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"groups_per_hour":0.001,"group_burst":1}`).want(t, 200)
	alice := mint(t, n, "alice")
	for i, timeout := range []string{"100", "5000", "5000"} {
		n.Script(func(_ call.Request, done func(call.Reply)) {
			done(call.Reply{Err: call.Errorf(call.Timeout, "late"), MayHaveCreated: i == 1})
		})
		request(t, n, "POST /v1/call/f/alice/get", "", "Authorization", "Bearer "+alice, "Tagalong-Timeout-Ms", timeout).want(t, 504)
		if barred := n.Received()[i].NoCreate; barred != (i == 2) {
			t.Errorf("call %d: NoCreate is %v", i, barred)
		}
	}
}
