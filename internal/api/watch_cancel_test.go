package api_test

import (
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestAWatchSendsNothingOnceItHasLostItsTag(t *testing.T) {
	for _, next := range []record.Record{{Type: record.Cancel, Tag: 1}, onGroup(record.Watch, 1, "other", "get")} {
		n := apitest.Start(t, "a").Nodes[0]
		var answer func(call.Reply)
		n.Script(func(req call.Request, done func(call.Reply)) {
			if req.Group.Name == "first" {
				answer = done
			}
		})
		k := login(t, n, apitest.AdminToken)
		k.send(onGroup(record.Watch, 1, "first", "get"))
		n.Await(t, "the read is held", func() bool { return answer != nil })
		k.send(next)
		k.settle()
		n.Turn(func() { answer(call.Reply{Result: []byte("late")}) })
		k.settle()
	}
}
