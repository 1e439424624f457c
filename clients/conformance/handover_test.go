package conformance

import (
	"slices"

	"tagalong/internal/call"
)

// These are about what one client hands to the next, as when an app restarts.

func refusedIDRunsLater(c *city) {
	g, gem, first := group{"inventory", "repeats"}, `{"item":"gem","n":1}`, c.attach(nil, "e1")
	first.startWith(g, "spend", gem, timeout, "order").fails("function_error")
	first.call(g, "grant", gem)
	c.attach(nil, "e2").startWith(g, "spend", gem, timeout, "order").must()
}

func storedSessionFitsItsSite(s *stage) {
	p := atCutOffSite(s)
	p.do("flush")
	stored := p.session(g)
	for _, e := range []*entry{s.a, s.a, s.b} {
		next := s.attach(e)
		next.addSession(g, stored)
		next.call(g, "get", "")
		stored = next.session(g)
	}
}

// repeatElsewhere closes a client with two local writes, and starts their repeats on the other side of the cut.
func repeatElsewhere(c *city, p *phone, g group) (next *phone, second *command) {
	next = c.attach(nil, "e4")
	ids := handOver(p, next, g)
	first, second := next.startWith(g, "add", one, timeout, ids[0]), next.startWith(g, "add", one, timeout, ids[1])
	first.must()
	return next, second
}

func repeatsNeedNoSite(c *city) {
	g, phones := cutOff(c, 1)
	writeLocally(phones[0], g, "add", one)
	writeLocally(phones[0], g, "add", one)
	next, second := repeatElsewhere(c, phones[0], g)
	second.must()
	equal(c, "the count", next.call(g, "count", key).text, count(2))
}

func repeatFollowsWhatWasSeen(c *city) {
	g, phones := cutOff(c, 2)
	writeLocally(phones[0], g, "add", one)
	writeLocally(phones[1], g, "add", one)
	equal(c, "the count at the site", phones[0].call(g, "count", key).text, count(2))
	writeLocally(phones[0], g, "add", one)
	next, second := repeatElsewhere(c, phones[0], g)
	equal(c, "the count", next.call(g, "count", key).text, count(1))
	c.mend()
	equal(c, "the second repeat's count", second.reply().text, count(3))
}

// A write that was its client's first call had seen nothing.
func repeatOfAFirstCall(s *stage) {
	s.a.plays(keep)
	p := s.attach(s.a)
	p.call(g, "put", "refused")
	unsaved := p.send("close").must()
	equal(s, "a session is reported", unsaved[1] != "", true)
	for _, session := range []string{unsaved[1], ""} {
		e := s.newEntry("b")
		next := refusing(s, e, call.FunctionError)
		next.addSession(g, session)
		next.startWith(g, "put", "refused", timeout, unsaved[0]).fails("function_error")
		next.call(g, "put", "new")
		equal(s, "the repeat was settled", len(e.got(givenUp)) > 0, true)
	}
}

func repeatUnderAnIDLikeAUUID(s *stage) {
	for _, id := range []string{"ffffffffffff7fff8fffffffffffffff", "ffffffff-ffff-7fff-ffff-ffffffffffff"} {
		e := s.newEntry("a")
		p := refusing(s, e, call.FunctionError)
		p.addSession(g, "handed")
		p.startWith(g, "put", "refused", timeout, id).fails("function_error")
		p.call(g, "put", "new")
		equal(s, id+" was settled", len(e.got(givenUp)) > 0, true)
	}
}

// handOver closes a client, adds the sessions of its unsaved writes to the next, and gives their IDs.
func handOver(p, next *phone, g group) (ids []string) {
	for write := range slices.Chunk(p.send("close").must(), 2) {
		next.addSession(g, write[1])
		ids = append(ids, write[0])
	}
	return ids
}

func repeatsAreHandedOverAgain(c *city) {
	g, phones := cutOff(c, 2)
	p := phones[0]
	for range 3 {
		writeLocally(p, g, "add", one)
	}
	for _, next := range []*phone{phones[1], c.attach(nil, "e4")} {
		for _, id := range handOver(p, next, g) {
			next.startWith(g, "add", one, timeout, id).must()
		}
		p = next
	}
	equal(c, "the count", p.call(g, "count", key).text, count(3))
}

func readBeforeRepeats(c *city) {
	g, phones := cutOff(c, 2)
	writeLocally(phones[0], g, "add", one)
	ids := handOver(phones[0], phones[1], g)
	equal(c, "the count at the site", phones[1].call(g, "count", key).text, count(1))
	phones[1].startWith(g, "add", one, timeout, ids[0]).must()
	beyond := c.attach(nil, "e4")
	beyond.startWith(g, "add", one, timeout, handOver(phones[1], beyond, g)[0]).must()
	equal(c, "the count", beyond.call(g, "count", key).text, count(1))
}

func repeatsOutlastANeighboursWrite(c *city) {
	g, phones := cutOff(c, 2)
	for _, writer := range []int{0, 1, 0, 0, 0} {
		writeLocally(phones[writer], g, "add", one)
	}
	phones[1].do("close")
	next := c.attach(nil, "e4")
	ids := handOver(phones[0], next, g)
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	c.mend()
	for _, id := range ids {
		next.startWith(g, "add", one, timeout, id).must()
	}
	equal(c, "the count", next.call(g, "count", key).text, count(4))
}

func repeatBehindARefusedOne(s *stage) {
	s.a.plays(keep)
	p := s.attach(s.a)
	p.call(g, "put", "refused")
	p.call(g, "put", "second")
	s.b.plays(func(a *attempt) {
		if a.is("refused") && !givenUp(a) {
			a.refuse(call.FunctionError)
		} else {
			save(a)
		}
	})
	unsaved, next := p.send("close").must(), s.attach(s.b)
	next.addSession(g, unsaved[1]+","+unsaved[3])
	next.startWith(g, "put", "refused", timeout, unsaved[0]).fails("function_error")
	next.startWith(g, "put", "second", timeout, unsaved[2]).must()
}
