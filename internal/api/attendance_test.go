package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

func TestOnlyPlayersWhoseReadsSucceedAreOnARoll(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Do(func(node service.Node) {
		node.Deploy("f", function.Code{}, function.Manifest{Attendance: function.Attendance{Watch: "get"}}, func(function.Deployment, *call.Error) {})
	})
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Caller.ID == "refused" {
			done(call.Reply{Err: call.Errorf(call.FunctionError, "go away")})
		} else if !req.Watch {
			done(call.Reply{Result: []byte("x")})
		}
	})
	watch := func(token, method string, want record.Type) {
		k := login(t, n, token)
		k.send(onGroup(record.Watch, 1, "hall", method))
		k.next(want)
	}
	watch(apitest.AdminToken, "get", record.Result)
	watch(mint(t, n, "refused"), "get", record.Error)
	watch(mint(t, n, "onlooker"), "other", record.Result)
	watch(mint(t, n, "alice"), "get", record.Result)
	n.Await(t, "a roll has come", func() bool { return len(n.Attended) > 0 })
	n.Turn(func() {
		if slices.ContainsFunc(n.Attended, func(r call.Request) bool { return r.Caller.ID != "alice" || r.Group.Name != "hall" }) {
			t.Errorf("the rolls have %+v", n.Attended)
		}
	})
}

// Her Pong can't pass the message that she is sending.
func TestAPlayerIsHeardWhileSheUploads(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	w, err := login(t, n, mint(t, n, "alice")).ws.Writer(t.Context(), websocket.MessageBinary)
	if err != nil {
		t.Fatal(err)
	}
	for range 3 {
		before := n.API.SocketHeardAt()
		_, _ = w.Write(make([]byte, 30_000))
		apitest.Await(t, "the part has been heard", func() bool { return n.API.SocketHeardAt() > before })
	}
}

func TestABanEndsAWatchThatMakesNoReads(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	var answer func(call.Reply)
	n.Script(func(_ call.Request, done func(call.Reply)) { answer = done })
	k := login(t, n, mint(t, n, "eve"))
	k.send(onGroup(record.Watch, 1, "hall", "get"))
	n.Await(t, "the read has come", func() bool { return answer != nil })
	n.Behind.Store(int64(time.Second)) // which rests a watch, as a slow link does
	n.Turn(func() { answer(call.Reply{Result: []byte("x")}) })
	k.next(record.Result)
	admin := client.NewAdmin(n.URL, client.Config{Token: apitest.AdminToken})
	if _, err := admin.ChangeLockouts(t.Context(), client.LockoutChange{Ban: []client.Ban{{Player: "eve"}}}); err != nil {
		t.Fatal(err)
	}
	if err := k.next(record.Error).Reply.Err; err.Code != call.Forbidden {
		t.Errorf("the watch has ended with %v", err)
	}
}
