package api_test

import (
	"slices"
	"testing"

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
