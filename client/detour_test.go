package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

// cutDomain has a and b call c silent, and c say the same of them. They answer only the causal group, at once.
func (r *rig) cutDomain(others func(call.Request, func(call.Reply))) {
	for _, n := range []*apitest.Node{r.a, r.b} {
		n.Script(func(req call.Request, done func(call.Reply)) {
			if req.Group.Name == "causal" {
				done(causal(0, "seen"))
			} else {
				others(req, done)
			}
		})
		n.API.Health("c", false)
		r.c.API.Health(n.Name, false)
	}
}

func read(group string) client.Request {
	return client.Request{Function: "f", Group: group, Method: "get", Timeout: 20 * time.Second}
}

// keepCalling has the entry answer the Client all the time.
func (r *rig) keepCalling(p *client.Client, req client.Request) {
	var calling sync.WaitGroup
	r.Cleanup(calling.Wait)
	calling.Go(func() {
		for r.Context().Err() == nil {
			_, _ = p.Call(r.Context(), req)
			time.Sleep(time.Millisecond)
		}
	})
}

func TestCausalAnswersHoldNoCallInACutOffDomain(t *testing.T) {
	bothWays(t, func(r *rig) {
		r.cutDomain(hang)
		p := r.player(r.a, r.b, r.c)
		r.keepCalling(p, read("causal"))
		if reply := r.call(p, read("strict")); reply.Entry != "c" {
			r.Errorf("answered by %s", reply.Entry)
		}
	})
}

func TestCallsThatFailTryEveryEntry(t *testing.T) {
	for _, code := range []call.Code{call.NoQuorum, call.Stale} {
		r := start(t, client.Config{})
		r.cutDomain(refuse(code, false))
		p, once := r.player(r.a, r.b, r.c), read("g")
		once.Once = true
		r.c.Script(refuse(call.FunctionError, false))
		apitest.Await(t, "a call reaches c", func() bool { return (<-begin(p, once)).Entry == "c" })
		// An entry that has heard its neighbour says that it is back.
		r.a.API.Health("a", false)
		r.a.API.Health("a", true)
		r.c.Script(nil)
		apitest.Await(t, "the client settles on c", func() bool {
			<-begin(p, once)
			return p.Entry() == "c"
		})
	}
}

func TestAWatchTriesEveryEntry(t *testing.T) {
	r := start(t, client.Config{})
	r.cutDomain(refuse(call.NoQuorum, false))
	r.c.API.Health("a", true) // so that c alone is called silent
	r.c.API.Health("b", true)
	p := r.player(r.a, r.b, r.c)
	apitest.Await(t, "the client has heard of c", func() bool {
		<-begin(p, client.Request{Function: "f", Group: "other", Method: "get", Once: true})
		return len(r.b.Received()) > 0
	})
	if entry := r.firstResultOf(p); entry != "c" {
		t.Errorf("the first result came from %q", entry)
	}
}

func TestAWatchLeavesASilentEntryThatItHasTried(t *testing.T) {
	r := start(t, client.Config{})
	r.a.Script(hang)
	r.b.Script(func(req call.Request, done func(call.Reply)) {
		if len(r.a.Calls) == 0 {
			refuse(call.NoQuorum, false)(req, done)
		} else {
			done(call.Reply{})
		}
	})
	p := r.player(r.a, r.b)
	r.b.API.Health("a", false)
	r.awaitEntry(p, r.b)
	if entry := r.firstResultOf(p); entry != "b" {
		t.Errorf("the first result came from %q", entry)
	}
}

func (r *rig) firstResultOf(p *client.Client) (entry string) {
	ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
	defer cancel()
	for reply, err := range p.Watch(ctx, read("g")) {
		if err != nil {
			r.Error(err)
		}
		return reply.Entry
	}
	return ""
}

func TestACausalGroupGoesBackToItsSiteThoughThatIsCalledSilent(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a, r.c)
	r.a.Script(func(_ call.Request, done func(call.Reply)) { done(causal(0, "seen")) })
	r.c.Script(refuse(call.SessionBehind, false))
	r.awaitEntry(p, r.a)
	r.call(p, read("g"))
	r.c.API.Health("a", false)
	r.awaitEntry(p, r.c)
	r.call(p, read("g"))
	once := read("g")
	once.Once = true
	r.call(p, once)
}

func TestPlainCallsOutlastAChangeOfAddress(t *testing.T) {
	r := start(t, client.Config{HTTP: true})
	way := newRelay(t, r.a.URL)
	p := r.pool.NewClient(client.Options{Entries: []client.Entry{{URL: way.URL}}})
	next, unordered := r.holdCalls(r.a), put("")
	unordered.Unordered = true
	calls := []<-chan client.Reply{begin(p, unordered), begin(p, unordered), begin(p, unordered)}
	for _, h := range []held{next(""), next(""), next("")} { // each on a connection of its own
		r.answer(h, call.Reply{})
	}
	for _, ended := range calls {
		<-ended
	}
	r.a.Script(nil)
	way.changeAddress()
	r.call(p, put(""))
}

func TestAPlainWatchNoticesAChangeOfAddressBeforeItsReadTimesOut(t *testing.T) {
	r := start(t, client.Config{HTTP: true})
	way, failures := newRelay(t, r.a.URL), make(chan client.Code, 100)
	p := r.pool.NewClient(client.Options{Entries: []client.Entry{{URL: way.URL}}, OnAttempt: func(a client.Attempt) {
		if a.Err != nil {
			failures <- a.Err.Code
		}
	}})
	r.a.Script(func(req call.Request, done func(call.Reply)) {
		if !req.Watch {
			done(call.Reply{Result: []byte{byte(len(r.a.Calls))}})
		}
	})
	changed := false
	for _, err := range p.Watch(t.Context(), read("g")) {
		if err != nil || changed {
			break
		}
		r.Await(t, "the next read is held", func() bool { return len(r.a.Calls) > 1 })
		apitest.Await(t, "the sentinel has connected", func() bool { return way.connections() > 1 })
		way.changeAddress()
		changed = true
	}
	if code := <-failures; code != client.Unavailable {
		t.Errorf("the held read ended with %s", code)
	}
}

func TestARedialLeavesRoomForTheThirdEntry(t *testing.T) {
	r := start(t, client.Config{HTTP: true})
	r.a.Script(hang)
	r.b.Script(hang)
	p := r.player(r.a, r.b, r.c)
	ended := begin(p, read("strict"))
	apitest.Await(t, "the call is hedged", func() bool { return len(r.b.Received()) > 0 })
	r.cutDomain(hang) // from now on a speaks, so only being overdue moves the call
	r.keepCalling(p, read("causal"))
	if reply := <-ended; reply.Entry != "c" {
		t.Errorf("answered by %q: %v", reply.Entry, reply.Err)
	}
}
