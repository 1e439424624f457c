package conformance

import (
	"strings"
	"testing"
	"time"

	"tagalong/client"
)

// These stories kill, pause and cut off real nodes.
func TestWithFailingNodes(t *testing.T) {
	forEachAdapter(t, func(t *testing.T, a adapter) {
		c := newCity(t, a)
		for _, fault := range [][]string{{"kill", "e1"}, {"pause", "e1"}, {"partition", "e1"}, {"pause", "e1", "e2"}, {"partition", "e1,e2"}} {
			c.tell("traffic through "+strings.Join(fault, " "), func(c *city) { outage(c, fault) })
		}
		c.tell("traffic through moves and changes of address", roaming)
		c.tell("a paused node among the URLs is passed over", pausedSeed)
		c.tell("local writes count once if their site keeps its disk", func(c *city) { localWrites(c, false) })
		c.tell("local writes count once if their site loses its disk", func(c *city) { localWrites(c, true) })
		c.tell("what closing reports can be saved by another client", closeWithUnsaved)
		c.tell("another client repeats several writes beyond the cut", repeatsNeedNoSite)
		c.tell("a repeat follows what was seen between the unsaved writes", repeatFollowsWhatWasSeen)
		c.tell("repeats that are local again are handed over again", repeatsAreHandedOverAgain)
		c.tell("a repeat depends on no read that has seen its first run", readBeforeRepeats)
		c.tell("repeats outlast a neighbour's write that they had seen", repeatsOutlastANeighboursWrite)
		c.tell("an ID that was refused runs later through another client", refusedIDRunsLater)
		c.tell("a lost session fails one call, and marks a watch", lostSession)
	})
}

func outage(c *city, fault []string) {
	p := c.attach(nil, "e1", "e2", "e3")
	tr := c.startTraffic(p)
	tr.awaitProgress(levels...)
	c.Fault(fault[0], fault[1:]...)
	strict := tr.streams[0]
	await(c, "the client has left its entry", func() bool {
		read, _ := strict.start(p, "dump", timeout)
		return read.reply().entry != "e1" && p.do("entry") != "e1"
	})
	tr.awaitProgress(client.Strict, client.Bounded) // a causal group may have to wait for a site that is out
	c.mend()
	p.awaitEntry("e1")
	tr.awaitProgress(levels...)
	tr.check()
}

func roaming(c *city) {
	r := newRadio(c)
	p := c.attach(r, "e1", "e2")
	tr := c.startTraffic(p)
	for _, event := range []func(){
		func() { c.setEntries(p, r, "e4", "e3") },
		func() { r.address.Add(1) },
		func() {
			for _, s := range tr.streams {
				_ = c.admin.Move(c.Context(), s.group[0], s.group[1], "r2") // placement may be moving it too
			}
		},
		func() { r.turnOff(); time.Sleep(500 * time.Millisecond); r.turnOn() },
		func() { c.setEntries(p, r, "e2", "e1"); r.address.Add(1) },
	} {
		time.Sleep(300 * time.Millisecond)
		event()
		tr.awaitProgress(levels...)
	}
	tr.check()
}

func pausedSeed(c *city) {
	p, g := c.adapter.start(c, c.Token), c.kv(client.Strict)
	c.Fault("pause", "e1")
	p.connect(c.Node("e1").URL, c.Node("e4").URL+"/").must()
	equal(c, "the entry", p.call(g, "add", one).entry, "e4")
}

// cutOff gives clients at e1, which has a site of a new causal group and is then cut off.
func cutOff(c *city, clients int) (g group, phones []*phone) {
	g = c.kv(client.Causal)
	for range clients {
		phones = append(phones, c.attach(nil, "e1"))
	}
	for _, p := range phones {
		p.call(g, "put", putting("start"))
	}
	c.awaitSite("e1", g, phones...)
	c.Fault("partition", "e1")
	return g, phones
}

// A read through an edge runs there once it has a site, or owns the group.
func (c *city) awaitSite(edge string, g group, phones ...*phone) {
	atSite := client.NewAdmin(c.Node(edge).URL, client.Config{Token: c.Token})
	await(c, edge+" has a site", func() bool {
		for _, p := range phones {
			p.call(g, "get", key)
		}
		read, err := atSite.Call(c.Context(), client.Request{Function: g[0], Group: g[1], Method: "get", Argument: []byte(key)})
		return err == nil && (read.Node == edge || read.Level != client.Causal)
	})
}

// writeLocally makes a write that must be answered as local. A site may take half of a call's time to find that it is cut off.
func writeLocally(p *phone, g group, method, argument string) reply {
	p.t.Helper()
	var write reply
	id := ""
	await(p.t, "the cut-off site answers", func() bool {
		call := p.startWith(g, method, argument, 4*time.Second, id)
		if id = call.wait().id; call.outcome.code == "" {
			write = call.reply()
		}
		return call.outcome.code == ""
	})
	equal(p.t, "saved", write.saved, "local")
	return write
}

func localWrites(c *city, wipe bool) {
	g, phones := cutOff(c, 1)
	p := phones[0]
	for _, word := range []string{"first", "second", "last"} {
		writeLocally(p, g, "add", one)
		writeLocally(p, g, "put", putting(word))
	}
	c.Fault("kill", "e1")
	if wipe {
		c.Fault("wipe", "e1")
	}
	const whole = `{"values":{"k":"last"},"counts":{"k":3}}`
	c.setEntries(p, nil, "e4")
	equal(c, "the group at the next site", p.call(g, "dump", "{}").text, whole)
	p.do("flush")

	c.mend()
	c.AwaitReady("e1")
	back := c.attach(nil, "e1")
	back.addSession(g, p.session(g))
	back.call(g, "delete", `{"key":"other"}`)
	equal(c, "the group at the first site", back.call(g, "dump", "{}").text, whole)
}

func closeWithUnsaved(c *city) {
	g, phones := cutOff(c, 1)
	p := phones[0]
	write, flush := writeLocally(p, g, "add", one), p.send("flush")
	unsaved := p.send("close").must()
	if len(unsaved) != 2 || unsaved[0] != write.id {
		c.Fatalf("closing reported %q, want write %s and its session", unsaved, write.id)
	}
	equal(c, "applied", flush.fails("cancelled", "unavailable").applied, "unknown")
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	c.mend()

	other := c.attach(nil, "e4")
	other.addSession(g, unsaved[1])
	other.startWith(g, "add", one, timeout, write.id).must()
	equal(c, "the count", other.call(g, "count", key).text, count(1))
}

func lostSession(c *city) {
	g, phones := cutOff(c, 3)
	writer, reader, watcher := phones[0], phones[1], phones[2]
	watch := watcher.watch(g, "count", key)
	writeLocally(writer, g, "add", one)
	watch.shows(count(1))
	equal(c, "the count", reader.call(g, "count", key).text, count(1))
	writer.do("close")
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	c.mend()

	var reads []*command
	for range 10 {
		reads = append(reads, reader.start(g, "count", key))
	}
	lost := 0
	for _, read := range reads {
		if read.wait().code == "session_lost" {
			lost++
		} else {
			equal(c, "the count", read.reply().text, count(0))
		}
	}
	equal(c, "calls that failed", lost, 1)
	equal(c, "the mark", watch.shows(count(0)).sessionLost, true)
	watcher.start(g, "count", key).fails("session_lost")
	equal(c, "the watcher's count", watcher.call(g, "count", key).text, count(0))
}
