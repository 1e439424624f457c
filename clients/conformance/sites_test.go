package conformance

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
)

// These are about a session that has made or seen a local write, which only its cut-off site can serve.

func (a *attempt) namesSheet() bool { return strings.Contains(a.Session, sheet) }

func flushes(a *attempt) bool { return a.Method == call.FlushMethod }

// beyondTheCut serves any session that names no sheet.
func beyondTheCut(a *attempt) {
	if a.namesSheet() {
		a.refuse(call.SessionBehind)
	} else {
		save(a)
	}
}

// atCutOffSite gives a client with a local write at a.
func atCutOffSite(s *stage) *phone {
	s.a.plays(keep)
	s.a.report(s.a, false)
	s.b.plays(beyondTheCut)
	s.c.plays(beyondTheCut)
	p := s.attach(s.a)
	equal(s, "saved", p.call(g, "put", "1").saved, "local")
	return p
}

func siteIsKeptInTheNextCell(s *stage) {
	p := atCutOffSite(s)
	for _, entries := range [][]*entry{{s.b, s.c, s.a}, {s.c, s.b}} {
		s.moveTo(p, entries...)
		equal(s, "the entry", p.call(g, "get", "").entry, "a")
	}
}

func nothingIsSentAgain(s *stage) {
	p := atCutOffSite(s)
	s.a.stop()
	s.moveTo(p, s.b)
	p.startWith(g, "get", "", time.Second, "").fails("session_behind", "unavailable", "timeout")
	s.b.plays(save)
	p.do("flush")
	p.call(g, "put", "2")
	equal(s, "repeats of the local write", len(s.b.got(with("1"))), 0)
}

func watchFindsTheSiteOfAnAddedSession(s *stage) {
	s.a.plays(save)
	s.a.report(s.a, false)
	sound := []*entry{s.b, s.c, s.newEntry("d")}
	for _, e := range sound {
		e.plays(refuse(call.SessionBehind))
	}
	p := s.attach(s.b)
	s.setEntries(p, slices.Insert(sound, 0, s.a)...)
	await(s, "the client has heard that a is cut off", func() bool { return p.call(other, "get", "").entry == "a" && p.do("entry") == "b" })
	p.addSession(g, "stored")
	p.watch(g, "get", "").shows("a")
}

// Each entry holds a call, and then answers it from its own side. Neither has the state that the other's answer rests on.
// On a busy machine a call may be hedged at the other entry meanwhile, so one telling waits until both are.
func answersFromBothSides(s *stage, hedged bool) {
	for _, first := range []string{"inside", "outside"} {
		inside, outside := s.newEntry("a"), s.newEntry("b")
		p := s.attach(inside)
		calls := map[string]*command{"inside": p.start(g, "put", "in")}
		inside.gets("the write", with("in"))
		s.moveTo(p, outside, inside)
		calls["outside"] = p.start(g, "get", "out")
		outside.gets("the read", with("out"))
		if hedged {
			outside.gets("the write", with("in"))
			inside.gets("the read", with("out"))
		}
		site := func(a *attempt) {
			if strings.HasPrefix(a.Session, "b") || strings.Contains(a.Session, ",b") {
				a.refuse(call.SessionBehind)
			} else {
				keep(a)
			}
		}
		only := func(argument string, script func(*attempt)) func(*attempt) {
			return func(a *attempt) {
				if a.is(argument) {
					script(a)
				}
			}
		}
		if first == "inside" {
			inside.plays(only("in", site))
		} else {
			outside.plays(only("out", beyondTheCut))
		}
		calls[first].must()
		if first == "inside" {
			outside.plays(beyondTheCut)
			inside.plays(site)
		} else {
			inside.plays(site)
			again := func(a *attempt) bool { return a.is("in") && a.carries("bout") } // at either, since outside may still hold its hedge
			await(s, "the write is made again", func() bool { return calls["inside"].ended() || len(outside.got(again))+len(inside.got(again)) > 0 })
			outside.plays(beyondTheCut)
		}
		calls["inside"].must()
		calls["outside"].must()
		equal(s, "the side that serves", p.call(g, "get", "").entry, map[string]string{"inside": "a", "outside": "b"}[first])
	}
}

func carrying(token string) func(*attempt) bool {
	return func(a *attempt) bool { return a.carries(token) }
}

func flushWaitsForTheSheet(s *stage) {
	p := atCutOffSite(s)
	s.setEntries(p, s.a, s.b)
	flush := p.send("flush")
	await(s, "it has asked again and again", func() bool { return len(s.a.got(flushes))+len(s.b.got(flushes)) >= 4 })
	equal(s, "the entry meanwhile", p.call(g, "put", "2").entry, "a")
	equal(s, "the flush has ended", flush.ended(), false)
	equal(s, "it carries the session", s.a.gets("a flush", flushes).namesSheet(), true)
	s.a.plays(save)
	flush.must()
	equal(s, "the session names a sheet", strings.Contains(p.session(g), sheet), false)
	equal(s, "what closing reports", p.do("close"), "")
}

func sheetIsGone(a *attempt) {
	if a.namesSheet() {
		a.reply(call.Reply{Err: call.Errorf(call.SessionLost, "gone"), Level: call.Causal, Session: "rest"})
	} else {
		save(a)
	}
}

func flushTellsOfALoss(s *stage, script func(*attempt), callFirst bool) {
	p := atCutOffSite(s)
	s.a.plays(script)
	if callFirst {
		p.start(g, "get", "").fails("session_lost")
	}
	equal(s, "it names the group", strings.Contains(p.send("flush").fails("session_lost").detail, "f/g"), true)
	p.do("flush")
}

func flushesTellOfOneLoss(s *stage) {
	p := atCutOffSite(s)
	s.a.plays(ignore)
	both := []*command{p.send("flush"), p.send("flush")}
	first := s.a.gets("a flush", flushes)
	s.a.gets("the other flush", func(a *attempt) bool { return flushes(a) && a.ID != first.ID })
	s.a.plays(sheetIsGone)
	for _, flush := range both {
		flush.fails("session_lost")
	}
	p.do("flush")
}

func flushAwaitsWrites(s *stage) {
	p := s.attach(s.a)
	write := p.start(g, "put", "1")
	s.a.gets("the write", with("1"))
	flush := p.send("flush")
	p.start(other, "get", "later")
	s.a.gets("a later call", with("later"))
	s.a.plays(keep)
	equal(s, "saved", write.reply().saved, "local")
	await(s, "the flush asks, or ends", func() bool { return len(s.a.got(flushes)) > 0 || flush.ended() })
	equal(s, "the flush has ended", flush.ended(), false)
	s.a.plays(save)
	flush.must()
}

func closingReportsTheSession(s *stage) {
	p := atCutOffSite(s)
	flush := p.send("flush")
	unsaved := p.do("close")
	equal(s, "what closing reports", unsaved, "f g $flush a1"+sheet)
	equal(s, "applied", flush.fails("cancelled", "unavailable").applied, "unknown")

	next := s.attach(s.b)
	next.addSession(g, "a1"+sheet)
	flush = next.send("flush")
	s.b.gets("a flush", flushes)
	equal(s, "the next client's flush has ended", flush.ended(), false)
	s.b.plays(save)
	flush.must()
}

// The pings that keep an idle socket open are far too few for this.
func flushSoundsItsSocket(s *stage) {
	p := atCutOffSite(s)
	s.a.plays(ignore)
	s.locked(func() { s.a.pings = 0 })
	p.send("flush")
	await(s, "the silent socket is sounded again and again", func() (enough bool) {
		s.locked(func() { enough = s.a.pings >= 12 })
		return enough
	})
}

func sessionIsGivenUp(s *stage, leave func(*phone)) {
	p := atCutOffSite(s)
	p.do("give-up-when-behind", g[0], g[1])
	s.setEntries(p, s.a, s.b)
	watch := p.watch(g, "get", "1")
	equal(s, "the mark within the cell", watch.shows("a").sessionLost, false)
	equal(s, "the entry within the cell", p.call(g, "put", "1").entry, "a")
	leave(p)
	equal(s, "applied", p.start(g, "put", "2").fails("session_lost").applied, "no")
	equal(s, "the entry", p.call(g, "put", "3").entry, "b")
	equal(s, "the mark", watch.shows("b").sessionLost, true)
	equal(s, "what was saved is still demanded", len(s.b.got(carrying("a1"))) > 0, true)
	p.send("flush").fails("session_lost")
}

func slowSiteKeepsItsSession(s *stage) {
	s.a.plays(ignore)
	s.a.report(s.a, false)
	s.b.plays(beyondTheCut)
	p := s.attach(s.a)
	p.do("give-up-when-behind", g[0], g[1])
	write := p.start(g, "put", "1")
	slow := s.a.gets("the write", with("1"))
	time.Sleep(1500 * time.Millisecond) // for which the client's only entry seems mute
	s.a.plays(keep)
	keep(slow)
	equal(s, "saved", write.reply().saved, "local")
	s.setEntries(p, s.a, s.b)
	p.awaitEntry("b")
	equal(s, "the entry", p.watch(g, "get", "1").shows("a").entry, "a")
}

// It must not run without the local write that it had seen. Its argument lets another cut-off site answer.
func unansweredWriteOfAGivenUpSession(s *stage) {
	p := atCutOffSite(s)
	p.do("give-up-when-behind", g[0], g[1])
	s.a.plays(ignore)
	old := giveUp(p, g, "put", "old")
	s.b.plays(cutOffSite())
	s.moveTo(p, s.b)
	p.start(g, "put", "new").fails("session_lost")
	equal(s, "saved", p.call(g, "put", "newer").saved, "local")
	attempts := s.b.got(func(a *attempt) bool { return a.ID == old.id })
	equal(s, "it was settled", len(attempts) > 0, true)
	for _, a := range attempts {
		equal(s, "it is called off, with its argument", a.Order.CallOff && a.is("old"), true)
	}
}

// Another call is told of the loss first.
func writeInDoubtAsASessionIsGivenUp(s *stage) {
	p := atCutOffSite(s)
	p.do("give-up-when-behind", g[0], g[1])
	p.call(g, "get", "")
	s.a.plays(ignore)
	s.b.plays(ignore)
	old := p.start(g, "put", "old")
	s.a.gets("the write", with("old"))
	s.setEntries(p, s.b)
	p.startWith(g, "get", "", time.Second, "").fails("session_lost", "timeout")
	s.a.stop()
	s.b.plays(beyondTheCut)
	equal(s, "applied", old.fails("session_lost").applied, "unknown")
	equal(s, "runs without what it had seen", len(s.b.got(func(a *attempt) bool { return a.is("old") && !a.namesSheet() && !a.Order.CallOff })), 0)
}

func lateAnswerTiesNoPlayerToItsOldCell(s *stage) {
	s.a.report(s.a, false)
	p := s.attach(s.a)
	p.do("give-up-when-behind", g[0], g[1])
	write := p.start(g, "put", "1")
	s.a.gets("the write", with("1"))
	s.moveTo(p, s.b)
	s.a.plays(keep)
	await(s, "the write is answered, or goes on", func() bool { return write.ended() || len(s.b.got(with("1"))) > 0 })
	s.b.plays(beyondTheCut)
	equal(s, "saved", write.reply().saved, "yes")
	equal(s, "the entry", p.call(g, "get", "").entry, "b")
}
