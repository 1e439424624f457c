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

func TestACrowdOfWatchersGivesUpWatchesAndKeepsItsSockets(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(_ call.Request, done func(call.Reply)) { n.Calls = nil; done(call.Reply{Version: 1}) })
	watch := onGroup(record.Watch, 1, "g", "get")
	watch.Request.Argument = make([]byte, 8<<10)
	var pings []func()
	for i := range 200 { // which would hold 46 MiB, of the node's 16
		k := login(t, n, mint(t, n, fmt.Sprint("player", i)))
		watch.Tag = 1
		if k.send(watch); k.any().Type != record.Result {
			t.Fatalf("beside %d players, one that holds nothing is refused", i)
		}
		for watch.Tag = 2; watch.Tag < 24; watch.Tag++ {
			k.send(watch)
		}
		pings = append(pings, func() {
			for k.send(record.Record{Type: record.Ping}); k.any().Type != record.Pong; {
			}
		})
		pings[i]()
		apitest.Await(t, "what was lent is free", func() bool { return held(n) <= 16*mebibyte })
	}
	for _, ping := range pings {
		ping()
	}
}

func TestTheLastPlacesAreForPlayersThatHaveNone(t *testing.T) {
	for name, open := range map[string]func(*testing.T, *apitest.Node, string){
		"sockets": func(t *testing.T, n *apitest.Node, token string) { bareSocket(t, n, token) },
		"idle connections": func(t *testing.T, n *apitest.Node, token string) {
			answerOn(t, connect(t, n, callHead(token, "g")+"\r\n")).want(t, 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := apitest.Start(t, "a").Nodes[0]
			n.Script(func(req call.Request, done func(call.Reply)) { done(call.Reply{Result: req.Argument}) })
			for i := range 90 { // the node has places for 2,730, of which 2,048 may be sockets
				token := mint(t, n, fmt.Sprint("player", i))
				for range 31 {
					open(t, n, token)
				}
			}
			serveQuietPlayer(t, n, mint(t, n, "bob"))
		})
	}
}
