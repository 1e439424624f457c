package conformance

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// These are about request IDs, which stamp the writes that a cut-off site may take.

// attachPlayer gives a client whose token looks like a JWT.
func (s *stage) attachPlayer(e *entry) *phone {
	p := s.adapter.start(s, "a.player's.token")
	p.connect(e.url).must()
	s.moveTo(p, e)
	return p
}

// lastIDOf gives the highest UUIDv7 of a millisecond.
func lastIDOf(t time.Time) string {
	ms := t.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7fff-bfff-ffffffffffff", ms>>16, ms&0xffff)
}

func dateOf(id string) time.Time {
	made, _ := schema.TimeOfID(id)
	return made
}

func idsRise(s *stage) {
	s.a.plays(save)
	p := s.attach(s.a)
	var writes []*command
	for i := range 300 {
		id := map[int]string{100: lastIDOf(time.Now().Add(8 * time.Second))}[i]
		writes = append(writes, p.startWith(g, "put", "", timeout, id))
	}
	last := ""
	for i, write := range writes {
		id := write.reply().id
		equal(s, fmt.Sprint("write ", i, " has ", id, ", above ", last), id > last && !dateOf(id).IsZero(), true)
		last = id
	}
	p.startWith(g, "put", "", timeout, lastIDOf(time.Now().Add(time.Hour))).must()
	next := p.call(g, "put", "").id
	equal(s, next+" rises, and passes no ID that a node would refuse", next > last && time.Until(dateOf(next)) < time.Minute, true)
}

// stamped plays a key whose stamp has a date, and notes the writes that run.
func stamped(stamp time.Time, ran *[]string) func(*attempt) {
	done := map[string]bool{}
	return func(a *attempt) {
		switch {
		case slices.ContainsFunc(a.Order.After, func(e call.Earlier) bool { return !done[e.ID] }):
			a.refuse(call.OutOfTurn)
		case !a.Raise && !a.Order.GivenUp && !dateOf(a.ID).After(stamp):
			a.reply(call.Reply{Err: &call.Error{Code: call.StaleID, Detail: "scripted", StampMs: stamp.UnixMilli()}, Level: call.Causal})
		default:
			if !done[a.ID] {
				*ran = append(*ran, string(a.Argument))
			}
			done[a.ID] = true
			save(a)
		}
	}
}

func staleID(s *stage, p *phone, raises bool) {
	writes := []*command{p.start(g, "put", "1"), p.start(g, "put", "2"), p.start(g, "put", "3")}
	s.a.gets("the last write", with("3"))
	var ran []string
	stamp := time.Now().Add(9 * time.Second)
	s.a.plays(stamped(stamp, &ran))
	for _, write := range append(writes, p.start(g, "put", "4")) {
		id := write.reply().id
		equal(s, "it asked to be raised", s.a.gets("the last attempt", func(a *attempt) bool { return a.ID == id }).Raise, raises && !dateOf(id).After(stamp))
	}
	equal(s, "a first ID was raised", len(s.a.got(func(a *attempt) bool { return a.Raise && a.ID == s.a.attempts[0].ID })), 0)
	equal(s, "some write was raised", len(s.a.got(func(a *attempt) bool { return a.Raise })) > 0, raises)
	s.locked(func() { equal(s, "the writes that ran", fmt.Sprint(ran), "[1 2 3 4]") })
}

// Its entry was frozen when it told the time. Unless the client asks again, its IDs stay below the stamp until the write times out.
func clockBehindAStamp(s *stage) {
	s.locked(func() { s.a.skew = -time.Hour })
	s.a.plays(serve)
	p := s.attachPlayer(s.a)
	p.call(g, "get", "")
	s.locked(func() { s.a.skew = 0 })
	var ran []string
	s.a.plays(stamped(time.Now(), &ran))
	writes := []*command{p.start(g, "put", "1"), p.start(g, "put", "2")}
	for _, write := range writes {
		write.must()
	}
	s.locked(func() { equal(s, "the writes that ran", fmt.Sprint(ran), "[1 2]") })
	equal(s, "it took over three attempts", len(s.a.got(with("1"))) > 3, false)
}

// After a power cut, nodes take IDs by the true time as well as by the one that they tell.
func stampAheadByTheLag(s *stage) {
	s.locked(func() { s.a.skew = -time.Hour })
	s.a.plays(stamped(time.Now(), new([]string)))
	p := s.attachPlayer(s.a)
	for _, write := range []string{"1", "2", "3"} {
		p.startWith(g, "put", write, timeout/3, "").must()
	}
	equal(s, "IDs of the last write", len(s.a.got(func(a *attempt) bool { return a.is("3") && a.ID != s.a.attempts[len(s.a.attempts)-1].ID })), 0)
}

func stampOutOfReach(s *stage) {
	takingIDsOfNow := func(script func(*attempt)) func(*attempt) {
		return func(a *attempt) {
			if time.Until(dateOf(a.ID)) > 10*time.Second {
				a.refuse(call.BadRequest)
			} else {
				script(a)
			}
		}
	}
	s.a.plays(takingIDsOfNow(stamped(time.Now().Add(time.Hour), new([]string))))
	p := s.attachPlayer(s.a)
	p.startWith(g, "put", "1", time.Second, "").fails("stale_id", "timeout")
	equal(s, "it made over 20 attempts in a second", len(s.a.got(with("1"))) > 20, false)
	s.a.plays(takingIDsOfNow(save))
	p.call(g, "put", "another key")
}

// Under a new ID, the write might count twice.
func staleIDInDoubt(s *stage) {
	for _, id := range []string{"", lastIDOf(time.Now())} {
		e := s.newEntry("a")
		var ran []string
		play := stamped(time.Now().Add(time.Hour), &ran)
		e.plays(func(a *attempt) {
			if a.is("old") && a.FreshID {
				a.reply(call.Reply{Err: &call.Error{Code: call.Timeout, MaybeApplied: true}})
			} else {
				play(a)
			}
		})
		p := s.attach(e)
		old := p.startWith(g, "put", "old", timeout, id).fails("stale_id")
		equal(s, "applied", old.applied, "unknown")
		p.call(g, "put", "new")
		equal(s, "attempts under another ID", len(e.got(func(a *attempt) bool { return a.is("old") && a.ID != old.id })), 0)
		s.locked(func() { equal(s, "it is settled before the next write", fmt.Sprint(ran), "[old new]") })
	}
}

// Sent again without that mark, it would be a write that a cut-off site takes.
func raisedWriteIsSettledAsRaised(s *stage) {
	var ran []string
	play := stamped(time.Now().Add(time.Hour), &ran)
	s.a.plays(func(a *attempt) {
		if a.is("old") && a.Raise && !givenUp(a) {
			a.reply(call.Reply{Err: &call.Error{Code: call.FunctionError, MaybeApplied: true}})
		} else {
			play(a)
		}
	})
	p := s.attach(s.a)
	p.start(g, "put", "old").fails("function_error")
	p.call(g, "put", "new")
	equal(s, "it asks to be raised", s.a.gets("the given-up write", givenUp).Raise, true)
}

// cutOffSite takes writes in their turn, and nothing that only an owner can judge.
func cutOffSite() func(*attempt) {
	ordered := inTurn(func(a *attempt) {
		unsettledRead := a.Method == "look" && givenUp(a) && !a.Order.NeverSure
		if len(a.Order.Stops) > 0 || a.Order.CallOff && len(a.Argument) == 0 || unsettledRead {
			a.refuse(call.NoQuorum)
		} else {
			keep(a)
		}
	})
	return func(a *attempt) {
		if a.Method == "look" { // a read is never out of turn, and a client would take that for a sign of a write
			a.Order.After = nil
		}
		ordered(a)
	}
}

func updateLostAsTheCutBegins(s *stage) {
	s.a.plays(save)
	p := s.attach(s.a)
	p.call(g, "put", "start")
	s.a.plays(ignore)
	lost := giveUp(p, g, "put", "lost")
	s.a.hangUp()
	s.locked(func() { s.a.attempts = nil })
	s.a.plays(cutOffSite())
	equal(s, "saved", p.call(g, "put", "next").saved, "local")
	settling := s.a.gets("the given-up write", func(a *attempt) bool { return a.ID == lost.id })
	equal(s, "it is the same write, given up", settling.is("lost") && givenUp(settling) && !settling.Order.CallOff, true)
	for _, next := range s.a.got(with("next")) {
		equal(s, "the next follows it", len(next.Order.After) > 0 || next.carries("alost"+sheet), true)
	}
}

// The first client's attempt may be on a sheet, where no stop reaches it.
func repeatOfAnEarlierClientsWrite(s *stage) {
	id := lastIDOf(time.Now().Add(-time.Second))
	site := cutOffSite()
	s.a.plays(func(a *attempt) {
		if a.is("old") && !givenUp(a) {
			a.refuse(call.Overloaded)
		} else {
			site(a)
		}
	})
	p := s.attach(s.a)
	p.addSession(g, "handed")
	equal(s, "applied", p.startWith(g, "put", "old", time.Second, id).fails("overloaded", "timeout").applied, "unknown")
	equal(s, "saved", p.call(g, "put", "new").saved, "local")
	settling := s.a.gets("the given-up write", givenUp)
	equal(s, "it is the same write", settling.ID == id && settling.is("old") && !settling.Order.CallOff, true)
}

func unansweredFirstRead(s *stage) {
	for _, readsAgain := range []bool{false, true} {
		e := s.newEntry("a")
		e.plays(keep)
		p := s.attach(e)
		p.call(g, "put", "start")
		e.plays(ignore)
		lost := giveUp(p, g, "put", "lost")
		giveUp(p, g, "look", "lost")
		p.startWith(g, "put", "held", 300*time.Millisecond, "").wait() // which has both sent as given up, in vain
		e.hangUp()
		s.locked(func() { e.attempts = nil })
		if e.plays(cutOffSite()); readsAgain {
			p.call(other, "look", "")
		}
		equal(s, "saved", p.startWith(g, "put", "next", timeout/3, "").reply().saved, "local")
		equal(s, "a write says that it was never known for one", len(e.got(func(a *attempt) bool { return a.ID == lost.id && a.Order.NeverSure })), 0)
	}
}

func failedRepeatInACut(s *stage) {
	site := cutOffSite()
	s.a.plays(func(a *attempt) {
		if a.is("old") && !givenUp(a) {
			a.refuse(call.Forbidden)
		} else {
			site(a)
		}
	})
	p := s.attach(s.a)
	p.call(g, "put", "start")
	id := lastIDOf(time.Now().Add(2 * time.Second))
	p.startWith(g, "put", "old", timeout, id).fails("forbidden")
	equal(s, "saved", p.startWith(g, "put", "next", timeout/3, "").reply().saved, "local")
	s.a.plays(save)
	p.do("flush")
	p.call(g, "put", "healed")
	equal(s, "it is stopped", slices.Contains(s.a.stopsOf("healed"), id), true)
}

// An entry that has passed a write on, and runs out of time, leaves it in doubt. No site can settle that.
func timeToRefuse(s *stage) {
	p := atCutOffSite(s)
	s.a.plays(refuse(call.NoQuorum))
	p.startWith(g, "put", "2", 300*time.Millisecond, "").fails("no_quorum", "timeout")
	equal(s, "attempts with under 100 ms", len(s.a.got(func(a *attempt) bool { return a.Timeout < 100*time.Millisecond })), 0)
}

// The cut has healed, and the site has gone. A call-off has no session, and the writes that would bring a new one wait for it.
func callOffBeyondTheCut(s *stage) {
	p := atCutOffSite(s)
	s.a.plays(ignore)
	old := giveUp(p, g, "mine", "old")
	s.a.stop()
	s.b.plays(inTurn(func(a *attempt) {
		if a.Method == "mine" {
			a.refuse(call.NotFound)
		} else {
			save(a)
		}
	}))
	s.moveTo(p, s.b)
	equal(s, "saved", p.startWith(g, "put", "next", timeout/3, "").reply().saved, "yes")
	s.b.gets("the call-off", func(a *attempt) bool { return a.ID == old.id && a.Order.CallOff })
}
