package api_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

type socket struct {
	testing.TB
	ws   *websocket.Conn
	rest []byte
}

func dial(t testing.TB, n *apitest.Node, first ...record.Record) *socket {
	t.Helper()
	ws, _, err := websocket.Dial(t.Context(), n.URL+record.Path, &websocket.DialOptions{HTTPClient: n.HTTP.Client(), Subprotocols: []string{record.Subprotocol}})
	if err != nil {
		t.Fatal(err)
	}
	ws.SetReadLimit(-1)
	t.Cleanup(func() { _ = ws.CloseNow() })
	k := &socket{TB: t, ws: ws}
	k.send(first...)
	return k
}

func login(t testing.TB, n *apitest.Node, token string) *socket {
	t.Helper()
	k := dial(t, n, record.Record{Type: record.Auth, Token: token})
	k.next(record.Welcome)
	return k
}

func (k *socket) send(records ...record.Record) {
	k.Helper()
	var message []byte
	for _, r := range records {
		message = r.Append(message)
	}
	if err := k.ws.Write(k.Context(), websocket.MessageBinary, message); err != nil {
		k.Fatal(err)
	}
}

func (k *socket) next(want record.Type) record.Record {
	k.Helper()
	r := k.any()
	if r.Type != want {
		k.Fatalf("got %+v (%v), want type %d", r, r.Reply.Err, want)
	}
	return r
}

func (k *socket) any() (r record.Record) {
	k.Helper()
	ctx, cancel := context.WithTimeout(k.Context(), 30*time.Second)
	defer cancel()
	var err error
	if len(k.rest) == 0 {
		if _, k.rest, err = k.ws.Read(ctx); err != nil {
			k.Fatal(err)
		}
	}
	if k.rest, err = r.Parse(k.rest); err != nil {
		k.Fatal(err)
	}
	return r
}

// settle shows that all that was sent has been acted on, and that nothing else has come.
func (k *socket) settle() {
	k.Helper()
	k.send(record.Record{Type: record.Ping})
	k.next(record.Pong)
}

func onGroup(kind record.Type, tag uint64, group, method string) record.Record {
	return record.Record{Type: kind, Tag: tag, Request: call.Request{Group: call.Group{Function: "f", Name: group}, Method: method, Argument: []byte(group)}}
}

func TestSocketAnswersInAnyOrder(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var answers []func()
	n.Script(func(req call.Request, done func(call.Reply)) {
		if answers = append(answers, func() { done(call.Reply{Result: req.Argument}) }); len(answers) == 100 {
			for _, answer := range slices.Backward(answers) {
				answer()
			}
		}
	})
	records := []record.Record{{Type: record.Auth, Token: apitest.AdminToken}, {Type: 99}}
	for tag := range uint64(100) {
		records = append(records, onGroup(record.Call, tag+1, strconv.FormatUint(tag+1, 10), "get"))
	}
	k := dial(t, n, records...)
	k.next(record.Welcome)
	for tag := uint64(100); tag > 0; tag-- {
		if r := k.next(record.Result); r.Tag != tag || string(r.Reply.Result) != strconv.FormatUint(tag, 10) {
			t.Fatalf("got %+v, want tag %d", r, tag)
		}
	}
	_ = k.ws.CloseNow()
	awaitNothingHeld(t, n)
}

func TestSocketNeedsAGoodTokenThroughout(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	refused := func(k *socket, tag uint64, code call.Code) {
		t.Helper()
		if r := k.next(record.Error); r.Tag != tag || r.Reply.Err.Code != code {
			t.Fatalf("got %d %v, want %d %s", r.Tag, r.Reply.Err, tag, code)
		}
	}
	k := dial(t, n, onGroup(record.Call, 1, "alice", "mine"), record.Record{Type: record.Auth, Token: "wrong"})
	refused(k, 1, call.Unauthenticated)
	refused(k, 0, call.Unauthenticated)
	k.send(record.Record{Type: record.Auth, Token: alice}, record.Record{Type: record.Auth, Token: bob}, onGroup(record.Call, 2, "alice", "$migrate"), onGroup(record.Call, 3, "alice", "mine"))
	k.next(record.Welcome)
	refused(k, 0, call.Forbidden)
	refused(k, 2, call.NotFound)
	k.next(record.Result)
	if calls := n.Received(); len(calls) != 1 || calls[0].Caller.ID != "alice" {
		t.Errorf("the node got %+v", calls)
	}

	admin := login(t, n, apitest.AdminToken)
	request(t, n, "POST /v1/credentials/admin/rotate", "").want(t, 200)
	admin.send(onGroup(record.Call, 1, "g", "get"))
	refused(admin, 1, call.Unauthenticated)
}

func TestMalformedRecordClosesTheSocket(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	k := login(t, n, apitest.AdminToken)
	_ = k.ws.Write(t.Context(), websocket.MessageBinary, []byte{byte(record.Call), 2, 1, 1})
	if _, _, err := k.ws.Read(t.Context()); websocket.CloseStatus(err) != websocket.StatusProtocolError {
		t.Errorf("got %v", err)
	}
	awaitNothingHeld(t, n)
}

func TestNoticesGoToThoseWhoAsked(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	notice := func(k *socket, node string, up bool) {
		t.Helper()
		if r := k.next(record.Health); r.Node != node || r.Up != up {
			t.Fatalf("got %s %v, want %s %v", r.Node, r.Up, node, up)
		}
	}
	n.API.Health("b", false)
	asker, other := login(t, n, apitest.AdminToken), login(t, n, apitest.AdminToken)
	asker.send(record.Record{Type: record.Observe, Node: "b"})
	notice(asker, "b", false)
	n.API.Health("b", true)
	for !asker.next(record.Health).Up { // the first verdict's own notice may come after all
	}
	n.API.Health("a", false)
	notice(other, "a", false)
	notice(login(t, n, apitest.AdminToken), "a", false)
}

func TestRemindersAreMerged(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	admin, alice := login(t, n, apitest.AdminToken), login(t, n, mint(t, n, "alice"))
	reminder, arrival := onGroup(record.Approach, 0, "tile", ""), onGroup(record.Approach, 0, "tile", "")
	arrival.Arriving = true
	admin.send(reminder, reminder, reminder, arrival)
	admin.settle()
	alice.send(onGroup(record.Approach, 0, "bob", ""), onGroup(record.Approach, 0, "alice", ""))
	alice.settle()
	n.Flush() // a Pong may leave before the turn that the reminders wait for
	n.Turn(func() {
		var got []string
		for _, a := range n.Approaches {
			got = append(got, a.Group.Name)
		}
		if want := []string{"tile", "tile", "alice"}; !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}

func TestABannedPlayerDrawsNoGroup(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	eve, admin := login(t, n, mint(t, n, "eve")), client.NewAdmin(n.URL, client.Config{Token: apitest.AdminToken})
	if _, err := admin.ChangeLockouts(t.Context(), client.LockoutChange{Ban: []client.Ban{{Player: "eve"}}}); err != nil {
		t.Fatal(err)
	}
	approach, summons := onGroup(record.Approach, 0, "eve", ""), onGroup(record.Approach, 0, "eve", "")
	summons.Request.Group.Function = ""
	eve.send(approach, summons)
	eve.settle()
	n.Flush()
	n.Turn(func() {
		if len(n.Approaches) > 0 {
			t.Errorf("the node is told of %+v", n.Approaches)
		}
	})
}

func TestWatchPushesOnlyChanges(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	results := []string{"x", "x", "y"}
	n.Script(func(req call.Request, done func(call.Reply)) {
		version := min(req.After+1, 3)
		done(call.Reply{Result: []byte(results[version-1]), Version: version})
	})
	k := login(t, n, apitest.AdminToken)
	k.send(onGroup(record.Watch, 1, "g", "put"))
	k.next(record.Error)
	k.send(onGroup(record.Watch, 2, "g", "get"))
	if first, second := k.next(record.Result).Reply, k.next(record.Result).Reply; first.Version != 1 || second.Version != 3 {
		t.Errorf("got %+v and %+v", first, second)
	}
	if calls := n.Received(); calls[0].Watch || !calls[1].Watch || calls[1].Timeout <= call.WatchWindow {
		t.Errorf("the node got %+v", calls)
	}
	k.send(record.Record{Type: record.Cancel, Tag: 2})
	k.settle()
	apitest.Await(t, "the watch has ended", func() bool {
		requests, _ := n.API.BytesHeld()
		return requests == 0
	})
}

func TestOnePlayerCannotCrowdOthersOut(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Caller.ID == "bob" {
			done(call.Reply{})
		}
	})
	alice, bob := mint(t, n, "alice"), mint(t, n, "bob")
	k := login(t, n, alice)
	for tag := range uint64(8) {
		large := onGroup(record.Watch, tag+1, "alice", "get")
		large.Request.Argument = make([]byte, call.MaxArgumentBytes)
		k.send(large)
	}
	if r := k.next(record.Error); r.Tag != 8 || r.Reply.Err.Code != call.Overloaded {
		t.Errorf("got %+v", r)
	}
	login(t, n, alice)
	if r := dial(t, n, record.Record{Type: record.Auth, Token: alice}).next(record.Error); r.Reply.Err.Code != call.Overloaded {
		t.Errorf("got %+v", r)
	}
	callAs(t, n, bob).want(t, 200)
}

func TestALargeMessageHasAsLongAsABodyOfItsSize(t *testing.T) {
	t.Parallel()
	k, r := login(t, apitest.Start(t, "a").Nodes[0], apitest.AdminToken), onGroup(record.Call, 1, "g", "get")
	r.Request.Argument = make([]byte, 1<<20)
	w, err := k.ws.Writer(t.Context(), websocket.MessageBinary)
	if err != nil {
		t.Fatal(err)
	}
	message := r.Append(nil)
	_, first := w.Write(message[:len(message)/2])
	time.Sleep(33 * time.Second)
	_, second := w.Write(message[len(message)/2:])
	if err := errors.Join(first, second, w.Close()); err != nil {
		t.Fatal(err)
	}
	k.next(record.Result)
}
