package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestACrowdThatFillsTheRoomForAnswersKeepsItsSockets(t *testing.T) {
	const watchers = 700
	n := apitest.Start(t, "a").Nodes[0]
	var answers []func()
	n.Script(func(req call.Request, done func(call.Reply)) {
		result := make([]byte, map[string]int{"medium": 28_000, "tiny": 900}[req.Group.Name])
		if !req.Watch { // the first read; nothing changes later
			answers = append(answers, func() { done(call.Reply{Result: result}) })
		}
	})
	var sockets []*socket
	for i := range watchers {
		k := login(t, n, mint(t, n, fmt.Sprint("player", i)))
		k.send(onGroup(record.Watch, 1, "medium", "get"), onGroup(record.Watch, 2, "tiny", "get"))
		sockets = append(sockets, k)
	}
	n.Await(t, "all have asked", func() bool { return len(answers) == 2*watchers })
	n.Turn(func() {
		for _, answer := range answers {
			answer()
		}
		n.OnCall = func(req call.Request, done func(call.Reply)) {
			if !req.Watch {
				done(call.Reply{})
			}
		}
	})
	for _, k := range sockets {
		k.next(record.Result)
		k.next(record.Result)
	}
}

func TestAStalledServerLeavesRoomForOthersLargeResults(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	large := make([]byte, 100_000)
	n.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Result: large}) })
	stalled := login(t, n, apitest.ServerToken)
	for i := range 30 {
		stalled.send(slices.Repeat([]record.Record{onGroup(record.Call, 1, "g", "get")}, 10)...)
		n.Await(t, "they have been answered", func() bool { return len(n.Calls) == 10*(i+1) })
	}
	callAs(t, n, mint(t, n, "bob")).want(t, 200)
}

func TestASocketThatStopsReadingIsDroppedInTime(t *testing.T) {
	t.Parallel()
	n := apitest.Start(t, "a").Nodes[0]
	large := make([]byte, call.MaxResultBytes)
	n.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Result: large}) })
	login(t, n, apitest.AdminToken).send(slices.Repeat([]record.Record{onGroup(record.Call, 1, "g", "get")}, 20)...)
	time.Sleep(5 * time.Second) // it is allowed 30, and the wait below is for as long
	awaitNothingHeld(t, n)
}
