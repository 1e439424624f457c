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
		c.tell("local writes show in their cell, and are saved when the cut heals", localWritesAreSaved)
		c.tell("they go on behind one whose answer was lost", lostUpdate)
		c.tell("a player who gives up its session goes on in the next cell", playerLeavesTheCell)
		c.tell("players and servers get past a stamp that is ahead", staleIDs)
		c.tell("a local write doesn't replace one that follows its failed repeat", successorsWriteStands)
		c.tell("what closing reports tells the next client of a loss", closeWithUnsaved)
		c.tell("a watch with a cursor gives each line once", chatAmidFaults)
		c.tell("a lost session fails one call, and marks a watch", lostSession)
		c.tell("an ID that was refused runs later through another client", refusedIDRunsLater)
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
	tr.awaitProgress(levels...)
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

func refusedIDRunsLater(c *city) {
	g, gem, first := group{"inventory", "repeats"}, `{"item":"gem","n":1}`, c.attach(nil, "e1")
	first.startWith(g, "spend", gem, timeout, "order").fails("function_error")
	first.call(g, "grant", gem)
	c.attach(nil, "e2").startWith(g, "spend", gem, timeout, "order").must()
}
