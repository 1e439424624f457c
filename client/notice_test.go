package client_test

import (
	"sync/atomic"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

func TestAPoolTellsItsWaitingClientsOfAnOutageFirst(t *testing.T) {
	const idle, waiting = 200, 8
	r := start(t, client.Config{})
	var counting atomic.Bool
	var heard, passedOver atomic.Int64
	join := func(waits bool) *client.Client {
		p := r.pool.NewClient(client.Options{Entries: entries(r.b), Carry: func(entry string, toEntry bool, arrive func()) {
			if counting.Load() && entry == "b" && !toEntry && heard.Add(1) > waiting && waits {
				passedOver.Add(1)
			}
			arrive()
		}})
		r.call(p, put(""))
		p.SetEntries(entries(r.a, r.b)...)
		apitest.Await(t, "calls go to the entry", func() bool { return r.call(p, put("")).Entry == "a" })
		return p
	}
	var callers []*client.Client
	for i := range idle + waiting {
		callers = append(callers, join(i >= idle))
	}
	r.a.Script(func(call.Request, func(call.Reply)) {})
	stuck := put("")
	stuck.Once, stuck.Timeout = true, call.MaxTimeout
	for _, p := range callers[idle:] {
		p.Go(stuck, func(client.Reply, error) {})
	}
	r.call(r.player(r.b), put("")) // behind the answer to any hedge
	counting.Store(true)
	r.b.API.Health("a", false)
	if apitest.Await(t, "all hear", func() bool { return heard.Load() >= idle+waiting }); passedOver.Load() > 0 {
		t.Errorf("%d clients with a call in flight heard after an idle one", passedOver.Load())
	}
}
