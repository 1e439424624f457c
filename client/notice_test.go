package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

// join gives a Client that is connected to both a and b.
func (r *rig) join(options client.Options) *client.Client {
	options.Entries = entries(r.b)
	p := r.pool.NewClient(options)
	r.call(p, put(""))
	p.SetEntries(entries(r.a, r.b)...)
	apitest.Await(r, "calls go to the entry", func() bool { return r.call(p, put("")).Entry == "a" })
	return p
}

func TestAPoolTellsOnlyItsWaitingClientsOfAnOutage(t *testing.T) {
	const idle, waiting = 200, 8
	r := start(t, client.Config{})
	var counting, reached atomic.Bool
	var heard, woken atomic.Int64
	var callers []*client.Client
	for i := range idle + waiting {
		callers = append(callers, r.join(client.Options{
			Reached: func(string, time.Time) bool { return reached.Load() },
			Carry: func(entry string, toEntry bool, arrive func()) {
				switch {
				case !counting.Load() || entry != "b" || toEntry:
				case i < idle:
					woken.Add(1)
				default:
					heard.Add(1)
				}
				arrive()
			},
		}))
	}
	r.a.Script(hang)
	stuck := put("")
	stuck.Once, stuck.Timeout = true, call.MaxTimeout
	for _, p := range callers[idle:] {
		p.Go(stuck, func(client.Reply, error) {})
	}
	r.call(r.player(r.b), put("")) // behind the answer to any hedge
	counting.Store(true)
	r.b.API.Health("a", false)
	apitest.Await(t, "the waiting hear", func() bool { return heard.Load() >= waiting })
	for _, want := range []string{"a", "b"} {
		for _, p := range callers[:idle] {
			if got := p.Entry(); got != want {
				t.Fatalf("an idle client calls %s, and the notice would have reached it: %v", got, reached.Load())
			}
		}
		reached.Store(true)
	}
	if woken.Load() > 0 {
		t.Errorf("%d idle clients were told", woken.Load())
	}
}

func TestACallThatPassesANoticeOnTheWayHearsIt(t *testing.T) {
	r := start(t, client.Config{})
	var holding atomic.Bool
	held := make(chan func(), 1)
	other, p := r.join(client.Options{}), r.join(client.Options{Carry: func(entry string, toEntry bool, arrive func()) {
		if toEntry && entry == "a" && holding.Swap(false) {
			held <- arrive
		} else {
			arrive()
		}
	}})
	r.a.Script(hang)
	stuck := put("")
	stuck.Once = true
	holding.Store(true)
	p.Go(stuck, func(client.Reply, error) {})
	r.b.API.Health("a", false)
	r.awaitEntry(other, r.b)
	r.call(other, put(""))
	(<-held)()
	r.awaitEntry(p, r.b)
}

func TestAClientBetweenAttemptsHeedsANotice(t *testing.T) {
	r := start(t, client.Config{})
	var lastAtA atomic.Pointer[time.Time]
	var answeredAtA atomic.Int64
	other, p := r.join(client.Options{}), r.join(client.Options{OnAttempt: func(a client.Attempt) {
		if a.Entry == "a" && len(a.Request.Argument) > 0 {
			lastAtA.Store(&a.Sent)
			answeredAtA.Add(1)
		}
	}})
	r.a.Script(func(_ call.Request, done func(call.Reply)) {
		done(call.Reply{Err: &call.Error{Code: call.Overloaded, RetryAfter: time.Second / 2}})
	})
	r.b.Script(func(_ call.Request, done func(call.Reply)) { done(causal(call.SavedYes, "b1")) })
	ended := begin(p, put("w"))
	apitest.Await(t, "a answers", func() bool { return answeredAtA.Load() > 0 })
	r.b.API.Health("a", false)
	r.awaitEntry(other, r.b)
	known := time.Now()
	if got := <-ended; got.Err != nil {
		t.Fatal(got.Err)
	}
	apitest.Await(t, "a has answered all", func() bool {
		asked := slices.DeleteFunc(r.a.Received(), func(req call.Request) bool { return len(req.Argument) == 0 })
		return int(answeredAtA.Load()) == len(asked)
	})
	if lastAtA.Load().After(known) {
		t.Error("it went again to an entry that its pool knew to be out")
	}
}
