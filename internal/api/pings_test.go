package api_test

import (
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func TestTheMoreSocketsWatchTheLongerTheyAreAskedToRest(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(call.Request, func(call.Reply)) {})
	idle := login(t, n, apitest.AdminToken)
	for watching := range int64(21) {
		if idle.send(record.Record{Type: record.Ping}); idle.next(record.Pong).RestMs != watching/2 {
			t.Fatalf("with %d sockets watching on one core, the rest is not %d ms", watching, watching/2)
		}
		k := login(t, n, apitest.AdminToken)
		k.send(onGroup(record.Watch, 1, "g", "get"))
		k.settle()
	}
}

func TestABusyEntryAsksForFourTimesTheRest(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(call.Request, func(call.Reply)) {})
	idle := login(t, n, apitest.AdminToken)
	for range 4 {
		k := login(t, n, apitest.AdminToken)
		k.send(onGroup(record.Watch, 1, "g", "get"))
		k.settle()
	}
	for _, want := range []int64{8, 2} {
		n.Crew.SetBusy(want == 8)
		if idle.send(record.Record{Type: record.Ping}); idle.next(record.Pong).RestMs != want {
			t.Errorf("the rest is not %d ms", want)
		}
	}
}
