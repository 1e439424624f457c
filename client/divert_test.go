package client_test

import (
	"testing"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

func TestASlowEntryDivertsItsClients(t *testing.T) {
	r := start(t, client.Config{})
	r.a.API.Divert(call.Diversion{Own: 100}) // before anyone has connected
	own, guest := r.player(r.a, r.b, r.c), r.player(r.c, r.a, r.b)
	r.awaitEntry(own, r.b)
	r.a.API.Health("c", false)
	r.awaitEntry(guest, r.a)

	r.a.API.Health("c", true)
	r.b.API.Divert(call.Diversion{Own: 100, Guests: 100})
	r.awaitEntry(own, r.c)
	r.c.API.Divert(call.Diversion{Own: 100, Guests: 100})
	r.awaitEntry(own, r.a) // as none is better
	r.call(own, put(""))
}

func TestOnlyAShareIsDivertedAndComesBack(t *testing.T) {
	r := start(t, client.Config{})
	var players []*client.Client
	for range 200 {
		players = append(players, r.player(r.a, r.b))
	}
	away := func() (n int) {
		for _, p := range players {
			if p.Entry() == "b" {
				n++
			}
		}
		return n
	}
	r.a.API.Divert(call.Diversion{Own: 100})
	apitest.Await(t, "all have left", func() bool { return away() == 200 })
	r.a.API.Divert(call.Diversion{Own: 50})
	apitest.Await(t, "about half are back", func() bool { n := away(); return 50 < n && n < 150 })
	r.a.API.Divert(call.Diversion{})
	apitest.Await(t, "all are back", func() bool { return away() == 0 })
}
