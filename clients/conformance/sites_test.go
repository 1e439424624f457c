package conformance

import (
	"slices"

	"tagalong/internal/call"
)

// atCutOffSite gives a client with a local write at a. Entry b saves that write, and serves a session that says so.
func atCutOffSite(s *stage) *phone {
	s.a.plays(func(a *attempt) {
		if a.carries("b1") {
			a.refuse(call.SessionBehind)
		} else {
			keep(a)
		}
	})
	s.b.plays(func(a *attempt) {
		if a.is("1") || a.carries("b1") || a.carries("b2") {
			save(a)
		} else {
			a.refuse(call.SessionBehind)
		}
	})
	s.a.report(s.a, false)
	p := s.attach(s.a)
	p.call(g, "put", "1")
	s.setEntries(p, s.a, s.b)
	return p
}

func siteIsKeptInTheNextCell(s *stage) {
	s.a.plays(keep)
	s.a.report(s.a, false)
	s.b.plays(refuse(call.SessionBehind))
	s.c.plays(refuse(call.SessionBehind))
	p := s.attach(s.a)
	p.call(g, "put", "1")
	for _, entries := range [][]*entry{{s.b, s.c, s.a}, {s.c, s.b}} {
		s.moveTo(p, entries...)
		equal(s, "the entry", p.call(g, "get", "").entry, "a")
	}
}

func flushKeepsTheSite(s *stage) {
	p := atCutOffSite(s)
	p.do("flush")
	s.b.plays(refuse(call.SessionBehind)) // as if the player had seen a neighbour's write at a
	equal(s, "the entry", p.call(g, "get", "").entry, "a")
}

func flushLetsThePlayerLeave(s *stage) {
	p := atCutOffSite(s)
	p.do("flush")
	p.call(g, "put", "2")
	p.do("flush")
	s.a.stop()
	equal(s, "the entry", p.call(g, "get", "").entry, "b")
}

func flushOutlastsTheSitesDisk(s *stage) {
	p := atCutOffSite(s)
	p.do("flush")
	s.b.stop()
	s.a.plays(func(a *attempt) {
		if a.carries("b1") {
			save(a)
		} else {
			a.reply(call.Reply{Err: call.Errorf(call.SessionLost, "gone"), Level: call.Causal, Session: "rest"})
		}
	})
	p.call(g, "get", "")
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
