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
	const places = 16
	n := apitest.Start(t, "a").Nodes[0]
	api.LimitConnections(n.HTTP.Listener, places)
	promoted := lookout(t, n)
	promoted.send(record.Record{Type: record.Lookout})
	promoted.settle()
	for range 7 {
		lookout(t, n)
	}
	others := []*socket{promoted}
	for len(others) < places-2 {
		others = append(others, login(t, n, apitest.AdminToken))
		apitest.Await(t, "a lookout has made room", func() bool { return api.Connections(n.HTTP.Listener) <= int64(max(places*3/4, len(others))) })
	}
	for _, k := range others {
		k.settle()
	}
}

func TestALookoutTakesNoOtherLookoutsPlace(t *testing.T) {
	const places = 16
	n := apitest.Start(t, "a").Nodes[0]
	api.LimitConnections(n.HTTP.Listener, places)
	first := lookout(t, n)
	for range places {
		login(t, n, apitest.AdminToken).send(record.Record{Type: record.Lookout, IsLookout: true})
		apitest.Await(t, "a lookout has made room", func() bool { return api.Connections(n.HTTP.Listener) <= places*3/4 })
	}
	first.settle()
}
