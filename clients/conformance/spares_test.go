package conformance

import (
	"fmt"
	"slices"
	"time"
)

// attachToThree gives a client that holds a and b, and has heard the time from both.
func attachToThree(s *stage) *phone {
	s.Helper()
	s.a.plays(serve)
	s.b.plays(serve)
	p := s.attach(s.a, s.b, s.c)
	await(s, "two entries have told the time", func() bool {
		p.call(g, "get", "warm")
		return len(s.a.got(func(a *attempt) bool { return time.Since(a.Sent).Abs() < time.Hour })) > 0
	})
	return p
}

func (e *entry) connections() (count int) {
	e.stage.locked(func() { count = e.accepted })
	return count
}

func (p *phone) awaitAnswerFrom(e *entry) {
	p.t.Helper()
	await(p.t, e.name+" answers", func() bool { return p.call(g, "get", "").entry == e.name })
}

// A busy machine may leave a call unanswered for long enough to need the third entry. So a story that forbids that has many takes.
const outages = 12

// awaitLookout waits until a client has told the entry, on a socket that is open, whether it is only a lookout.
func (e *entry) awaitLookout(lookout bool) {
	e.stage.Helper()
	await(e.stage, fmt.Sprint(e.name, " is a lookout: ", lookout), func() (is bool) {
		e.stage.locked(func() { is = e.lookout == lookout && len(e.sockets) > 0 })
		return is
	})
}

func oneOutageLeavesTheLookout(s *stage) {
	s.c.plays(serve)
	for range outages {
		s.a.forget()
		s.b.forget()
		s.c.forget()
		p := attachToThree(s)
		s.b.report(s.a, false)
		p.awaitAnswerFrom(s.b)
		s.b.report(s.a, true)
		p.awaitAnswerFrom(s.a)
		if p.do("close"); len(s.c.got(func(*attempt) bool { return true })) == 0 {
			return
		}
	}
	s.Error("it calls the third entry whenever the first is out")
}

func lookoutReportsTheDomain(s *stage) {
	s.c.plays(serve)
	p := attachToThree(s)
	s.c.awaitLookout(true)
	await(s, "c is asked about a and b", func() (asked bool) {
		s.locked(func() { asked = slices.Contains(s.c.observed, "a") && slices.Contains(s.c.observed, "b") })
		return asked
	})
	s.c.report(s.a, false)
	for range 20 {
		equal(s, "the entry while the lookout accuses only that", p.do("entry"), "a")
		time.Sleep(10 * time.Millisecond)
	}
	s.c.report(s.b, false) // a and b would still answer, so no hedge can stand in for this
	p.awaitEntry("c")
	s.c.awaitLookout(false)
	s.c.report(s.a, true)
	s.c.report(s.b, true)
	p.awaitEntry("a")
	s.c.awaitLookout(true)
	equal(s, "the connections to the third entry", s.c.connections(), 1)
}

func closedLookoutWaits(s *stage) {
	s.c.plays(serve)
	p := attachToThree(s)
	s.c.awaitLookout(true)
	closed := time.Now()
	s.c.hangUp()
	s.c.awaitLookout(true)
	if waited := time.Since(closed); waited < 4*time.Second {
		s.Errorf("a lookout that was closed came back after %v", waited)
	}
	s.c.hangUp()
	s.a.report(s.a, false)
	s.b.report(s.b, false)
	p.awaitAnswerFrom(s.c)
}

func thirdIsKept(s *stage) {
	s.c.plays(serve)
	p := attachToThree(s)
	for range 3 {
		for _, up := range []bool{false, true} {
			s.a.report(s.a, up)
			s.b.report(s.b, up)
			p.awaitAnswerFrom(map[bool]*entry{false: s.c, true: s.a}[up])
		}
	}
	equal(s, "the connections to the third entry", s.c.connections(), 1)
}

func standbyFallsSilentToo(s *stage, watching bool) {
	s.c.plays(serve)
	p := attachToThree(s)
	s.b.report(s.a, false)
	p.awaitAnswerFrom(s.b)
	if !watching {
		s.a.plays(ignore)
		s.b.plays(ignore)
		equal(s, "the entry", p.call(g, "put", "1").entry, "c")
		return
	}
	watch := p.watch(g, "look", "")
	watch.shows("b")
	s.a.pause()
	s.b.pause()
	s.c.report(s.b, false)
	watch.shows("c")
}

// A silent entry is left alone for 3 s at least while its standby answers, and for as long again after that has reported it.
func silentEntryIsNotProbed(s *stage, reported bool, lasts time.Duration) {
	for range outages {
		s.a.forget()
		s.b.forget()
		p := attachToThree(s)
		resume, before := s.a.pause(), s.a.connections()
		put := p.start(g, "put", "1")
		s.b.report(s.a, !reported)
		put.must()
		if time.Sleep(lasts); reported { // one that has just resumed has a crowd's pings to answer
			s.b.report(s.a, true)
			time.Sleep(1500 * time.Millisecond)
		}
		probed := s.a.connections() > before
		resume()
		if p.do("close"); !probed {
			return
		}
	}
	s.Error("it opens connections to an entry that is silent")
}

// forget drops what the entry has got and told.
func (e *entry) forget() { e.stage.locked(func() { e.attempts, e.notices = nil, nil }) }

// pause has the entry take connections and read nothing, as a stopped process does.
func (e *entry) pause() (resume func()) {
	paused := make(chan struct{})
	e.stage.locked(func() { e.paused = paused })
	return func() { close(paused) }
}

func (e *entry) awaitResumption() {
	var paused chan struct{}
	if e.stage.locked(func() { paused = e.paused }); paused != nil {
		select {
		case <-paused:
		case <-e.stage.Context().Done():
		}
	}
}
