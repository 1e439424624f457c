package conformance

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tagalong/client"
)

// These stories run against real nodes that stay well. Only the phone and its radio fail.
func TestWithSoundNodes(t *testing.T) {
	forEachAdapter(t, func(t *testing.T, a adapter) {
		c := newCity(t, a)
		c.tell("names and numbers arrive as they are", namesAndNumbers)
		c.tell("a repeat counts once", repeatCountsOnce)
		c.tell("refusals say that nothing was applied", refusals)
		c.tell("minted names are new", mintedNames)
		c.tell("refusals and reads hold up no write", refusalsHoldUpNothing)
		c.tell("a burst of causal writes is seen at the next entry", causalBurst)
		c.tell("sessions carry a past to another client", sessionsAreHandedOn)
		c.tell("a traveller uses the nearest entry", traveller)
		c.tell("calls and watches outlive their tokens", tokensAreRenewed)
		c.tell("the admin token goes only where it was sent", adminTokenStays)
		c.tell("no redirect is followed", noRedirects)
		c.tell("a lost answer is unknown until its ID is repeated", lostAnswer)
		c.tell("a write that was given up doesn't land behind the next", givenUpWrite)
		c.tell("a change of address with one entry", func(c *city) { changeOfAddress(c, "e1") })
		c.tell("a change of address with two entries", func(c *city) { changeOfAddress(c, "e1", "e2") })
		c.tell("a change of address beside large messages", largeChangeOfAddress)
		c.tell("a slow link carries large messages", slowLink)
		c.tell("a slow upload passes a proxy that holds messages", heldUpload)
		c.tell("an app comes back from suspension", suspension)
		c.tell("a crowd's steps cost its watcher little", crowdCostsLittle)
		c.tell("closing ends calls and watches", closing)
	})
}

func namesAndNumbers(c *city) {
	p, g := c.attach(nil, "e1"), group{"inventory", "\ufeffZoë/🏮 ..?#%2F"}
	write := p.call(g, "grant", `{"item":"💎","n":4611686018427387905}`)
	equal(c, "the write", write, reply{`{"count":4611686018427387905}`, "e1", "yes", write.id})
	equal(c, "the version of UUID", write.id[14], '7')
	read := p.call(g, "list", "{}")
	equal(c, "the read", read.text+read.saved, `{"items":{"💎":4611686018427387905}}none`)
	await(c, "a group has that very name", func() bool { return c.ownerOf(g) != "" })
}

func repeatCountsOnce(c *city) {
	p, g := c.attach(nil, "e1"), c.kv(client.Strict)
	first := p.call(g, "add", one)
	equal(c, "the repeat", p.startWith(g, "add", one, timeout, first.id).reply().text, count(1))
	equal(c, "applied", p.startWith(g, "add", `{"key":"k","n":2}`, timeout, first.id).fails("conflict").applied, "no")
	equal(c, "the count", p.call(g, "count", key).text, count(1))
}

func refusals(c *city) {
	p, own := c.logIn("ann"), group{"inventory", "ann"}
	p.call(own, "list", "{}")
	for code, call := range map[string]func() *command{
		"function_error": func() *command { return p.start(own, "spend", `{"item":"gem","n":1}`) },
		"forbidden":      func() *command { return p.start(group{"inventory", "bob"}, "list", "{}") },
		"not_found":      func() *command { return p.start(own, "juggle", "{}") },
		"too_large":      func() *command { return p.start(own, "list", strings.Repeat("x", 3<<20)) },
		"bad_request":    func() *command { return p.watch(own, "spend", "{}") },
	} {
		// An attempt that was hedged, as on a busy machine, may be left unanswered.
		await(c, code+" says that nothing was applied", func() bool { return call().fails(code).applied == "no" })
	}
	c.adapter.start(c, "wrong").connect(c.Node("r1").URL).fails("unauthenticated")
}

func mintedNames(c *city) {
	p, seen := c.logIn("bo"), map[string]bool{}
	for range 5 {
		name := p.do("name", "inventory", `bo/"é\`)
		if seen[name] || !strings.HasPrefix(name, `bo/"é\`) {
			c.Fatalf("got %q after %v", name, seen)
		}
		seen[name] = true
		p.call(group{"inventory", name}, "list", "{}")
	}
	p.send("name", "absent", "").fails("not_found")
}

func refusalsHoldUpNothing(c *city) {
	p := c.attach(nil, "e1", "e2")
	var calls []*command
	for i := range 200 {
		calls = append(calls, p.start(group{"inventory", "refusals"}, []string{"spend", "list", "grant", "spend"}[i%4], `{"item":"gem","n":1}`))
	}
	for i, call := range calls {
		equal(c, fmt.Sprint("the code of call ", i), call.wait().code, []string{"function_error", "", "", ""}[i%4])
	}
}

// A client that kept a token for each of these calls was locked out of the group.
func causalBurst(c *city) {
	p, g := c.attach(nil, "e1"), c.kv(client.Causal)
	var calls []*command
	for range 1000 {
		calls = append(calls, p.start(g, "add", one))
	}
	for _, call := range calls {
		call.must()
	}
	c.setEntries(p, nil, "e4")
	p.awaitEntry("e4")
	equal(c, "the count", p.call(g, "count", key).text, count(1000))
}

// Sessions that were swapped to and fro once doubled each time.
func sessionsAreHandedOn(c *city) {
	a, b, g := c.attach(nil, "e1"), c.attach(nil, "e4"), c.kv(client.Causal)
	for n := 1; n <= 10; n++ {
		a.call(g, "add", one)
		for range 15 {
			b.addSession(g, a.session(g))
			a.addSession(g, b.session(g))
		}
		equal(c, "the other's count", b.call(g, "count", key).text, count(n))
	}
}

func traveller(c *city) {
	p := c.logIn("cy")
	for _, edge := range []string{"e1", "e4", "e2"} {
		c.moveTo(p, edge)
		await(c, "calls go to "+edge, func() bool { return p.call(group{"inventory", "cy"}, "list", "{}").entry == edge })
	}
}

const briefly = 4 * time.Second

func tokensAreRenewed(c *city) {
	p, g := c.logInBriefly("di", briefly), group{"score", "renewal"}
	watch := p.watch(g, "get", "{}")
	for n, began := 1, time.Now(); time.Since(began) < 2*briefly; n++ {
		total := fmt.Sprintf(`{"total":%d}`, n)
		equal(c, "the total", p.call(g, "add", `{"n":1}`).text, total)
		watch.shows(total)
		time.Sleep(200 * time.Millisecond)
	}
	c.moveTo(p, "e3")
	p.do("name", "inventory", "di/")
}

func adminTokenStays(c *city) {
	r, p, g := newRadio(c), c.adapter.start(c, c.Token), c.kv(client.Strict)
	p.connect(r.to(c.Node("r1").URL)).must()
	p.do("move", "52.62", "13.4")
	p.call(g, "add", one)
	r.turnOff()
	p.startWith(g, "count", key, time.Second, "").fails("unavailable", "timeout")
}

func noRedirects(c *city) {
	r, asked := newRadio(c), atomic.Int64{}
	target := r.to(c.Node("e1").URL)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		asked.Add(1)
		http.Redirect(w, req, target+req.RequestURI, http.StatusTemporaryRedirect)
	}))
	defer front.Close()
	if c.adapter.start(c, c.Token).connect(front.URL).wait().code == "" {
		c.Error("it has connected")
	}
	p, before := c.attach(nil, "e2"), asked.Load()
	p.do("entries", "e1="+front.URL)
	await(c, "the socket is dialled again, so that its first redirect has been dealt with", func() bool { return asked.Load() >= before+2 })
	equal(c, "connections to the target", r.connections(), 0)
}

// giveUp makes a write that is sent, and fails for want of an answer.
func giveUp(p *phone, g group, method, argument string) (o outcome) {
	p.t.Helper()
	await(p.t, "a write's outcome is unknown", func() bool {
		o = p.startWith(g, method, argument, 300*time.Millisecond, "").fails("timeout", "unavailable")
		return o.applied == "unknown"
	})
	return o
}

func lostAnswer(c *city) {
	r := newRadio(c)
	p, g := c.attach(r, "e1"), c.kv(client.Strict)
	p.call(g, "add", one)
	r.deaf.Store(true)
	lost := giveUp(p, g, "add", one)
	r.deaf.Store(false)
	r.turnOff()
	r.turnOn()
	equal(c, "the repeat", p.startWith(g, "add", one, timeout, lost.id).reply().text, count(2))
	equal(c, "the count", p.call(g, "count", key).text, count(2))
}

func givenUpWrite(c *city) {
	for _, level := range levels {
		r := newRadio(c)
		p, g := c.attach(r, "e1"), c.kv(level)
		p.call(g, "put", putting("start"))
		r.stuck.Lock()
		release := func() { r.stuck.TryLock(); r.stuck.Unlock() }
		c.Cleanup(release)
		giveUp(p, g, "put", putting("old"))
		c.setEntries(p, nil, "e4")
		p.call(g, "put", putting("new"))
		release()

		// The old write gets the time that a write from another phone takes to follow it through that entry.
		witness := c.attach(r, "e1")
		witness.addSession(g, p.session(g))
		witness.call(g, "add", one)
		equal(c, fmt.Sprint("the value at level ", level), witness.startWith(g, "get", key, timeout, "at-the-owner").reply().text, value("new"))
	}
}

func changeOfAddress(c *city, nodes ...string) {
	r := newRadio(c)
	caller, watcher, g := c.attach(r, nodes...), c.attach(r, nodes...), c.kv(client.Strict)
	watch := watcher.watch(g, "count", key)
	watch.shows(count(0))
	for n := 1; n <= 2; n++ {
		r.address.Add(1)
		equal(c, "the count", caller.call(g, "add", one).text, count(n))
		watch.shows(count(n))
	}
}

// Clients once bore the minute of silence that a poor link would need for a megabyte.
const underAMinute = 50 * time.Second

func largeChangeOfAddress(c *city) {
	r := newRadio(c)
	p, g, large := c.attach(r, "e1", "e2"), c.kv(client.Strict), strings.Repeat("x", 1_000_000)
	r.address.Add(1)
	p.startWith(g, "put", putting(large), underAMinute, "").must()

	watch := p.watch(g, "get", key)
	watch.shows(value(large))
	r.address.Add(1)
	p.startWith(g, "put", putting("small"), underAMinute, "").must()
	watch.shows(value("small"))
}

// Each message takes some seconds, which clients have taken for silence.
func slowLink(c *city) {
	r := newRadio(c)
	p, g, large := c.attach(r, "e1", "e2"), c.kv(client.Strict), strings.Repeat("x", 160_000)
	r.bytesPerSecond.Store(25_000)
	p.call(g, "put", putting(large))
	equal(c, "the value", p.call(g, "get", key).text, value(large))
	p.watch(g, "get", key).shows(value(large))
}

// The entry sees nothing of the upload for 6 s, so it can't report its progress. The longer timeout that this takes must not last.
func heldUpload(c *city) {
	r := newRadio(c)
	p, g, large := c.attach(nil, "e2"), c.kv(client.Strict), strings.Repeat("x", 480_000)
	p.do("entries", "e1="+r.to(wholeMessageProxy(c, c.Node("e1").URL)))
	p.awaitEntry("e1")
	r.bytesPerSecond.Store(80_000)
	upload, next := p.start(g, "put", putting(large)), p.start(g, "put", putting("next"))
	equal(c, "the upload's entry", upload.reply().entry, "e1")
	next.must()
	equal(c, "the value", p.call(g, "get", key).text, value("next"))

	r.bytesPerSecond.Store(0)
	r.address.Add(1)
	p.startWith(g, "put", putting(strings.Repeat("x", 1_000_000)), underAMinute, "").must()
}

// While the app is suspended its token ends, its address changes, and the group goes on.
func suspension(c *city) {
	r, p, other, g := newRadio(c), c.logInBriefly("ed", briefly), c.logIn("flo"), group{"score", "suspension"}
	c.setEntries(p, r, "e3", "e4")
	p.awaitEntry("e3")
	watch := p.watch(g, "get", "{}")
	p.call(g, "add", `{"n":1}`)
	watch.shows(`{"total":1}`)

	p.signal(syscall.SIGSTOP)
	r.address.Add(1)
	other.call(g, "add", `{"n":1}`)
	time.Sleep(briefly + 2*time.Second)
	p.signal(syscall.SIGCONT)
	watch.shows(`{"total":2}`)
	equal(c, "the total", p.call(g, "add", `{"n":1}`).text, `{"total":3}`)
}

func closing(c *city) {
	r := newRadio(c)
	p, g := c.attach(r, "e1"), c.kv(client.Strict)
	stopped, watch := p.watch(g, "count", key), p.watch(g, "count", key)
	stopped.shows(count(0))
	p.do("stop", stopped.tag)
	stopped.must()

	r.deaf.Store(true)
	call, witness := p.start(g, "add", one), c.attach(nil, "e2")
	witness.watch(g, "count", key).shows(count(1))
	equal(c, "unsaved writes", p.do("close"), "")
	equal(c, "applied", call.fails("cancelled", "unavailable").applied, "unknown")
	watch.wait()
	equal(c, "applied", p.start(g, "add", one).fails("cancelled", "unavailable").applied, "no")
}
