package api_test

import (
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func TestEndedWatchesLeaveTheirPlayersShareAtOnce(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"call_burst":1000}`).want(t, 200)
	alice := mint(t, n, "alice")
	n.Script(func(req call.Request, done func(call.Reply)) {
		if !req.Watch { // the groups are quiet
			done(call.Reply{})
		}
	})
	k := login(t, n, alice)
	for page := range 3 {
		calls := len(n.Received())
		for tag := range uint64(100) {
			k.send(onGroup(record.Watch, tag+1, "alice", "get"))
			k.next(record.Result)
		}
		n.Await(t, "their next reads are held", func() bool { return len(n.Calls) == calls+200 })
		for tag := uint64(1); tag <= 100 && page == 0; tag++ {
			k.send(record.Record{Type: record.Cancel, Tag: tag})
		}
		if page == 1 {
			_ = k.ws.CloseNow()
			apitest.Await(t, "the socket has ended", func() bool { _, sockets := n.API.BytesHeld(); return sockets == 0 })
			k = login(t, n, alice)
		}
	}
}

func TestHeldReadsTakeBirthsOnlyForAbsentGroups(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"groups_per_hour":0.001,"group_burst":2}`).want(t, 200)
	alice := mint(t, n, "alice")
	n.Script(func(req call.Request, done func(call.Reply)) {
		switch {
		case req.Group.Name == "old":
		case req.NoCreate:
			done(call.Reply{Absent: true, Err: call.Errorf(call.Overloaded, "no more groups")})
		default:
			done(call.Reply{Created: true})
		}
	})
	for range 2 {
		connect(t, n, "POST /v1/call/f/old/get HTTP/1.1\r\nHost: x\r\nTagalong-After: 1\r\nAuthorization: Bearer "+alice+"\r\n\r\n")
	}
	n.Await(t, "both are held", func() bool { return len(n.Calls) == 2 })
	callAs(t, n, alice).want(t, 200)
	for _, status := range []int{200, 429} {
		request(t, n, "POST /v1/call/f/new/get", "", schema.After, "1", "Authorization", "Bearer "+alice).want(t, status)
	}
}

func TestACallThatArrivedLongAgoRefillsNoAllowance(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"calls_per_s":0.01,"call_burst":3}`).want(t, 200)
	alice := mint(t, n, "alice")
	callAs(t, n, alice).want(t, 200)
	if err := n.API.AdmitArrivedAt(alice, time.Now().Add(-time.Hour)); err != nil {
		t.Fatal(err)
	}
	callAs(t, n, alice).want(t, 200)
	callAs(t, n, alice).want(t, 429)
}
