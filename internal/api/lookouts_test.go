package api_test

import (
	"testing"

	"tagalong/internal/api"
	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
)

func lookout(t *testing.T, n *apitest.Node) *socket {
	k := login(t, n, apitest.AdminToken)
	k.send(record.Record{Type: record.Lookout, IsLookout: true}, record.Record{Type: record.Observe, Node: "b"}, record.Record{Type: record.Observe, Node: "c"})
	k.settle()
	return k
}

func (k *socket) hears(t *testing.T, node string, up bool) {
	t.Helper()
	if r := k.next(record.Health); r.Node != node || r.Up != up {
		t.Fatalf("it is told that %s is up: %v", r.Node, r.Up)
	}
}

func TestALookoutHearsOnlyAlarmsAndTheirEnds(t *testing.T) {
	n, others := standbyOf(t, 1)
	k := lookout(t, n)
	for _, up := range []bool{false, true, false} {
		n.API.Health("b", up)
		allHear(t, others, up)
		k.settle()
	}
	n.API.Alarm("b")
	k.hears(t, "b", false)
	n.API.Health("c", false)
	k.settle()
	others[0].settle()

	k.send(record.Record{Type: record.Lookout})
	k.hears(t, "c", false)
	k.send(record.Record{Type: record.Lookout, IsLookout: true})
	k.settle()
	n.API.Health("b", true)
	k.hears(t, "b", true)
}

func TestLookoutsGiveWayToOtherSockets(t *testing.T) {
	const places = 12
	n := apitest.Start(t, "a").Nodes[0]
	taken := api.Crowd(n.HTTP.Listener, places)
	promoted := lookout(t, n)
	promoted.send(record.Record{Type: record.Lookout})
	promoted.settle()
	for range 7 {
		lookout(t, n)
	}
	others := []*socket{promoted}
	for len(others) < places+2 {
		others = append(others, login(t, n, apitest.AdminToken))
		apitest.Await(t, "a lookout has made room", func() bool { return api.Connections(n.HTTP.Listener)-taken <= int64(max(places, len(others))) })
	}
	for _, k := range others {
		k.settle()
	}
}

func TestALookoutTakesNoOtherLookoutsPlace(t *testing.T) {
	const places = 12
	n := apitest.Start(t, "a").Nodes[0]
	taken := api.Crowd(n.HTTP.Listener, places)
	first := lookout(t, n)
	for range places + 4 {
		login(t, n, apitest.AdminToken).send(record.Record{Type: record.Lookout, IsLookout: true})
		apitest.Await(t, "a lookout has made room", func() bool { return api.Connections(n.HTTP.Listener)-taken <= places })
	}
	first.settle()
}
