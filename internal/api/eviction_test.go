package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// A waitingRoom keeps calls unanswered, as a node does whose group is stuck. Turns own it.
type waitingRoom []waitingCall

type waitingCall struct {
	call.Request
	done func(call.Reply)
}

// end refuses the calls that are evicted, as a node's tick does, or all.
func (w *waitingRoom) end(all bool) {
	*w = slices.DeleteFunc(*w, func(c waitingCall) bool {
		ends := all || c.Eviction.Due()
		if ends {
			c.done(call.Reply{Err: call.Evicted("a")})
		}
		return ends
	})
}

func TestWaitingCallsGiveWayToAPlayerThatHoldsLess(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	bob := mint(t, n, "bob")
	var room waitingRoom
	n.Script(func(req call.Request, done func(call.Reply)) {
		if req.Caller.ID == "bob" {
			done(call.Reply{})
		} else {
			room = append(room, waitingCall{req, done})
		}
	})
	large := onGroup(record.Call, 1, "g", "put")
	large.Request.Argument = make([]byte, 60<<10)
	for range 6 { // more than can be lent, so the evicted calls must really end
		for i := range 8 {
			k := login(t, n, mint(t, n, fmt.Sprint("player", i)))
			for range 40 {
				k.send(large)
			}
			for k.send(record.Record{Type: record.Ping}); k.any().Type != record.Pong; {
			}
			_ = k.ws.CloseNow()
		}
		for _, bytes := range []int{300 << 10, mebibyte} {
			request(t, n, "POST /v1/call/f/bob/get", strings.Repeat("x", bytes), "Authorization", "Bearer "+bob).want(t, 200)
		}
		n.Turn(func() { room.end(false) })
		apitest.Await(t, "what was lent is free", func() bool { return held(n) <= 16*mebibyte })
	}
	n.Await(t, "all is given back", func() bool { room.end(true); return held(n) == 0 && n.API.Lent() == 0 })
}
