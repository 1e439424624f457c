package conformance

import (
	"fmt"
	"slices"
	"time"

	"tagalong/client"
)

// These are about the writes that a real site takes while it is cut off.

const localKey = `{"key":"local/k"}`

func puttingLocal(v any) string { return fmt.Sprintf(`{"key":"local/k","value":"%v"}`, v) }

// cutOff gives clients at e1, which has a site of a new causal group and is then cut off.
func cutOff(c *city, clients int) (g group, phones []*phone) {
	g = c.kv(client.Causal)
	for range clients {
		phones = append(phones, c.attach(nil, "e1"))
	}
	for _, p := range slices.Backward(phones) { // the first writes next, and its clock may be behind the others'
		p.call(g, "put", puttingLocal("start"))
	}
	c.awaitSite("e1", g, phones...)
	c.Fault("partition", "e1")
	return g, phones
}

func putLocally(p *phone, g group, v any) {
	p.t.Helper()
	equal(p.t, "saved", p.call(g, "put", puttingLocal(v)).saved, "local")
}

func (c *city) loseSite() {
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	c.mend()
}

func localWritesAreSaved(c *city) {
	g, phones := cutOff(c, 2)
	writer, neighbour := phones[0], phones[1]
	watch := neighbour.watch(g, "get", localKey)
	var writes []*command
	for i := range 20 {
		writes = append(writes, writer.start(g, "put", puttingLocal(i)))
	}
	for _, write := range writes {
		equal(c, "saved", write.reply().saved, "local")
	}
	watch.shows(value(19))
	neighbour.startWith(g, "add", one, 2*time.Second, "").fails("no_quorum", "timeout")
	flush := writer.send("flush")
	putLocally(writer, g, "last")
	equal(c, "the flush has ended in the cut", flush.ended(), false)
	c.Fault("heal")
	flush.must()
	writer.do("flush")

	c.loseSite()
	c.setEntries(writer, nil, "e4")
	equal(c, "the key at another site", writer.call(g, "get", localKey).text, value("last"))
}

// The first write may have reached the owner, the site, both or neither.
func lostUpdate(c *city) {
	r, g := newRadio(c), c.kv(client.Causal)
	p := c.attach(r, "e1")
	p.call(g, "put", puttingLocal("start"))
	c.awaitSite("e1", g, p)
	c.Fault("partition", "e1")
	r.deaf.Store(true)
	giveUp(p, g, "put", puttingLocal("lost"))
	r.address.Add(1)
	r.deaf.Store(false)
	putLocally(p, g, "next")
	c.Fault("heal")
	p.do("flush")
	c.setEntries(p, nil, "e4")
	equal(c, "the key", p.call(g, "get", localKey).text, value("next"))
}

func playerLeavesTheCell(c *city) {
	g, phones := cutOff(c, 1)
	p := phones[0]
	p.do("give-up-when-behind", g[0], g[1])
	putLocally(p, g, "inside")
	c.setEntries(p, nil, "e4", "e1")
	p.start(g, "put", puttingLocal("told")).fails("session_lost")
	equal(c, "saved", p.call(g, "put", puttingLocal("outside")).saved, "yes")
	c.Fault("heal")
	back := c.attach(nil, "e1")
	back.watch(g, "get", localKey).shows(value("outside"))
	equal(c, "the key", p.call(g, "get", localKey).text, value("outside"))
}

// An ID from a clock that is ahead stamps a key, and other clients must get past it.
// Each has one entry: a write that was hedged may have run, and staleIDInDoubt has what it must get instead.
func staleIDs(c *city) {
	g, first, ann := group{"presence", "stale"}, c.attach(nil, "e1"), c.logIn("ann")
	c.setEntries(ann, nil, "e2")
	ann.awaitEntry("e2")
	for lat, next := range []*phone{ann, c.attach(nil, "e4")} {
		first.startWith(g, "update", `{"player":"ann","lat":50,"lon":1}`, timeout, lastIDOf(time.Now().Add(time.Duration(6+2*lat)*time.Second))).must()
		here := fmt.Sprintf(`{"player":"ann","lat":%d,"lon":1}`, lat)
		updates := []*command{next.start(g, "update", `{"player":"ann","lat":40,"lon":1}`), next.start(g, "update", here)}
		for _, update := range updates {
			update.must()
		}
		equal(c, "the players", next.call(g, "nearby", `{"limit":5}`).text, `{"players":[`+here+`]}`)
	}
}

// The first client's clock was ahead, and the second has no session. Only its IDs can put its write last.
func successorsWriteStands(c *city) {
	g, phones := cutOff(c, 1)
	id := lastIDOf(time.Now().Add(9 * time.Second))
	equal(c, "saved", phones[0].startWith(g, "put", puttingLocal("old"), timeout, id).reply().saved, "local")
	next := c.attach(nil, "e4")
	next.startWith(g, "put", "refused", timeout, id).fails("function_error")
	next.call(g, "put", puttingLocal("new"))
	c.Fault("heal")
	phones[0].do("flush")
	phones[0].call(g, "add", one) // which sees all that the owner has
	equal(c, "the key", phones[0].call(g, "get", localKey).text, value("new"))
}

func closeWithUnsaved(c *city) {
	g, phones := cutOff(c, 1)
	putLocally(phones[0], g, "unsaved")
	unsaved := phones[0].send("close").must()
	if len(unsaved) != 4 || unsaved[1] != g[1] {
		c.Fatalf("closing reported %q, want %s and its session", unsaved, g)
	}
	c.loseSite()
	next := c.attach(nil, "e4")
	next.addSession(g, unsaved[3])
	next.start(g, unsaved[2], "").fails("session_lost")
	next.send("flush").fails("session_lost")
	equal(c, "the key", next.call(g, "get", localKey).text, value("start"))
}

func lostSession(c *city) {
	g, phones := cutOff(c, 3)
	writer, reader, watcher := phones[0], phones[1], phones[2]
	watch := watcher.watch(g, "get", localKey)
	putLocally(writer, g, "doomed")
	watch.shows(value("doomed"))
	equal(c, "the key", reader.call(g, "get", localKey).text, value("doomed"))
	c.loseSite()

	var reads []*command
	for range 10 {
		reads = append(reads, reader.start(g, "get", localKey))
	}
	lost := 0
	for _, read := range reads {
		if read.wait().code == "session_lost" {
			lost++
		} else {
			equal(c, "the key", read.reply().text, value("start"))
		}
	}
	equal(c, "calls that failed", lost, 1)
	equal(c, "the mark", watch.shows(value("start")).sessionLost, true)
	for _, p := range []*phone{watcher, writer} {
		p.start(g, "get", localKey).fails("session_lost")
		equal(c, "the key", p.call(g, "get", localKey).text, value("start"))
	}
}
