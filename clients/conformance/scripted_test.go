package conformance

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

var g, other = group{"f", "g"}, group{"f", "other"}

// Most of these stories were once a client's bug.
func TestWithScriptedEntries(t *testing.T) {
	forEachAdapter(t, func(t *testing.T, a adapter) {
		tell := func(name string, story func(*stage)) { t.Run(name, func(t *testing.T) { story(newStage(t, a)) }) }
		tell("retries keep their ID, which has the cluster's date", retriesKeepTheirID)
		tell("only an answered call with an ID of its own is said not to be applied", appliedIsTrue)
		tell("a write in doubt ends as a timeout, though a token of its was refused", doubtOutweighsToken)
		tell("refused calls are retried within a budget, and hold back their group", overload)
		tell("a call goes past two silent entries", hedging)
		tell("it leaves an entry that is reported or diverts, and comes back", notices)
		tell("one entry's outage leaves the third a lookout", oneOutageLeavesTheLookout)
		tell("the lookout's word counts only against both entry and standby", lookoutReportsTheDomain)
		tell("a lookout that is closed comes back at leisure, or when it is needed", closedLookoutWaits)
		tell("an entry that is reported is not probed", func(s *stage) { silentEntryIsNotProbed(s, true, 7*time.Second) })
		tell("an entry that stalls is not probed at once", func(s *stage) { silentEntryIsNotProbed(s, false, 1500*time.Millisecond) })
		tell("the third entry's connection is kept for the next outage", thirdIsKept)
		tell("a call goes to the third entry if the standby falls silent too", func(s *stage) { standbyFallsSilentToo(s, false) })
		tell("a watch goes to the third entry if the standby falls silent too", func(s *stage) { standbyFallsSilentToo(s, true) })
		tell("it tells a new entry of its groups, and a stand-in nothing", approaches)
		tell("causal answers hold no call in a domain that is cut off", func(s *stage) { cutOffDomain(s, ignore) })
		tell("calls and watches that fail try every entry", func(s *stage) { cutOffDomain(s, refuse(call.NoQuorum)) })
		tell("a causal group goes back to its site, though that is called silent", backToSite)
		tell("a refusal's token joins the session", refusalsToken)
		tell("a causal watch is held to what the client has seen elsewhere", watchFollowsSession)
		tell("a watch is answered though sessions are added faster than that", watchOutrun)
		tell("a watch is marked though a call heard of the loss first", watchIsMarked)
		tell("one read fails though a watch heard of the loss first", func(s *stage) { callIsTold(s, "get") })
		tell("one write fails though a watch heard of the loss first", func(s *stage) { callIsTold(s, "put") })
		tell("a given-up write is called off though a watch heard of the loss first", givenUpAfterLoss)
		tell("a repeat that fails is stopped by the next write", failedRepeat)
		tell("a repeat that no owner has answered is stopped too", unservedRepeat)
		tell("a write stops the repeats before it, however many have failed", manyFailedRepeats)
		tell("a write carries no long ID among its stops", longFailedRepeat)
		tell("a write in doubt is called off once its session is lost", doubtfulWriteMeetsALoss)
		tell("a refused write under a new ID holds up no other", refusalOfANewID)
		tell("a group stays with its cut-off site from the next cell", siteIsKeptInTheNextCell)
		tell("a local write is never sent again", nothingIsSentAgain)
		tell("answers from both sides of a cut leave a session that one side serves", func(s *stage) { answersFromBothSides(s, false) })
		tell("answers from both sides do so too if the calls were hedged", func(s *stage) { answersFromBothSides(s, true) })
		tell("a flush waits until the session names no sheet", flushWaitsForTheSheet)
		tell("a flush tells of a lost sheet", func(s *stage) { flushTellsOfALoss(s, sheetIsGone, false) })
		tell("a flush tells of a lost sheet though a call heard first", func(s *stage) { flushTellsOfALoss(s, sheetIsGone, true) })
		tell("a flush tells of a deleted group", func(s *stage) { flushTellsOfALoss(s, refuse(call.NotFound), false) })
		tell("all flushes that wait for a lost sheet tell of it", flushesTellOfOneLoss)
		tell("a flush waits for the writes that were started before it", flushAwaitsWrites)
		tell("closing reports a session that another client can flush", closingReportsTheSession)
		tell("a session may be given up in the next cell", func(s *stage) { sessionIsGivenUp(s, func(p *phone) { s.moveTo(p, s.b, s.a) }) })
		tell("a session may be given up when its site is out of reach", func(s *stage) {
			sessionIsGivenUp(s, func(p *phone) { s.a.stop(); s.b.gets("the watch", anything) })
		})
		tell("a site that was slow to answer keeps its session", slowSiteKeepsItsSession)
		tell("the unanswered write of a given-up session is called off", unansweredWriteOfAGivenUpSession)
		tell("a write in doubt is not tried again with a given-up session", writeInDoubtAsASessionIsGivenUp)
		tell("a late answer ties no player to the cell that it has left", lateAnswerTiesNoPlayerToItsOldCell)
		tell("IDs rise, also past the program's own", idsRise)
		tell("a player's stale write goes on, in its turn, under a higher ID", func(s *stage) { staleID(s, s.attachPlayer(s.a), false) })
		tell("a server's stale write goes on, in its turn, and asks to be raised", func(s *stage) { staleID(s, s.attach(s.a), true) })
		tell("a player whose clock is behind asks for the time, and gets past a stamp", clockBehindAStamp)
		tell("a player gets past a stamp that is as far ahead as the time lags", stampAheadByTheLag)
		tell("a player pauses at a stamp that no ID can pass", stampOutOfReach)
		tell("a stale write that may have run keeps its ID, and is settled", staleIDInDoubt)
		tell("a raised write is settled as one", raisedWriteIsSettledAsRaised)
		tell("writes go on at a cut-off site behind one that was lost", updateLostAsTheCutBegins)
		tell("they go on behind the failed repeat of an earlier client's write", repeatOfAnEarlierClientsWrite)
		tell("they go on behind a first read that had no answer", unansweredFirstRead)
		tell("they go on behind a failed repeat, whose stop waits for the cut to heal", failedRepeatInACut)
		tell("a write in a cut leaves its entry time to refuse it", timeToRefuse)
		tell("a call-off is settled from the other side of a cut", callOffBeyondTheCut)
		tell("a watch finds the cut-off site of an added session", watchFindsTheSiteOfAnAddedSession)
		tell("one loss fails one call, though others ran beside it", lossBesideOtherCalls)
		tell("a flush sounds a socket that leaves it waiting", flushSoundsItsSocket)
		tell("a watch's cursor moves on with its results", cursorMovesOn)
		tell("a cursor keeps every digit, in a result of any depth", cursorKeepsDigits)
		tell("a cursor's watch is open until the next one is", cursorLeavesNoGap)
		tell("a cursor's watch is marked when its group has gone back", cursorAcrossARestore)
		tell("a client that only receives sends a heartbeat", heartbeat)
		tell("a watch takes deltas, and drops a socket that sends a bad one", deltas)
		tell("refused watches are tried again at one pace", refusedWatches)
		tell("an entry that was frozen doesn't take a call's time back", entryThatWasFrozen)
		tell("a Pong that comes late doesn't take the IDs back", latePong)
		tell("nor does a Welcome", lateWelcome)
		tell("a new client sends no time until two nodes have told it", firstEntryWasFrozen)
		tell("the device's date stands in for a second node, if there is none", ownDateStandsInForAStandby)
		tell("a given-up write that is now refused is called off", callOff)
		tell("given-up calls hold up no method that is new", manyGivenUp)
		tell("a read that has become a write keeps its order", readBecomesWrite)
		tell("a move outlasts a token that ends just after its login", func(s *stage) { tokenEnds(s, "move", "1", "1") })
		tell("a name is minted though its token ends meanwhile", func(s *stage) { tokenEnds(s, "name", "f", "") })
	})
}

func anything(*attempt) bool { return true }

func (a *attempt) carries(token string) bool {
	return slices.Contains(strings.Split(a.Session, ","), token)
}

func retriesKeepTheirID(s *stage) {
	s.locked(func() { s.a.skew = 48 * time.Hour })
	passing := []call.Code{call.NoQuorum, call.Stale, call.Timeout, call.SessionBehind, call.Overloaded}
	s.a.plays(func(a *attempt) {
		if n := len(s.a.attempts) - 1; a.Method == "put" && n <= len(passing) {
			a.refuse(passing[n-1])
		} else {
			serve(a)
		}
	})
	p := s.attach(s.a)
	p.call(other, "get", "first")
	id := p.call(g, "put", "1").id
	for _, a := range s.a.got(with("1")) {
		equal(s, "the ID", a.ID, id)
	}
	ms, _ := strconv.ParseInt(id[:8]+id[9:13], 16, 64)
	equal(s, "hours from the phone's date to the ID's", time.Until(time.UnixMilli(ms)).Round(time.Hour).Hours(), 48)
}

func appliedIsTrue(s *stage) {
	p := s.attach(s.a)
	for code, applied := range map[call.Code]string{call.Forbidden: "unknown", call.FunctionError: "unknown", call.Conflict: "no"} {
		s.a.plays(refuse(code))
		equal(s, "applied, for a repeat", p.startWith(g, "put", "", timeout, "mine").fails(string(code)).applied, applied)
	}
	s.a.plays(func(a *attempt) {
		if a.FreshID {
			a.reply(call.Reply{Err: &call.Error{Code: call.Timeout, MaybeApplied: true}})
		} else {
			a.refuse(call.FunctionError)
		}
	})
	equal(s, "applied, after an attempt in doubt", p.start(g, "put", "").fails("function_error").applied, "unknown")
}

func doubtOutweighsToken(s *stage) {
	p, refused := s.attach(s.a), refuse(call.Unauthenticated)
	inDoubt := func(a *attempt) { a.reply(call.Reply{Err: &call.Error{Code: call.Timeout, MaybeApplied: true}}) }
	for name, scripts := range map[string][2]func(*attempt){"before": {refused, ignore}, "after": {inDoubt, refused}} {
		asked, n := map[string]int{}, 0
		s.a.plays(func(a *attempt) {
			scripts[min(asked[a.ID], 1)](a)
			asked[a.ID]++
		})
		var end outcome
		await(s, "a write is sent twice", func() bool { // on a busy machine its time may be up before
			n++
			end = p.startWith(group{"f", fmt.Sprint(name, n)}, "put", "", 2*time.Second, "").wait()
			return len(s.a.got(func(a *attempt) bool { return a.ID == end.id })) > 1
		})
		equal(s, "with a refusal "+name+" the doubt", end.code+" "+end.applied, "timeout unknown")
	}
}

func overload(s *stage) {
	p, pause := s.attach(s.a), time.Millisecond
	s.a.plays(func(a *attempt) { a.reply(call.Reply{Err: &call.Error{Code: call.Overloaded, RetryAfter: pause}}) })
	const calls = 20
	for i := range calls {
		p.start(group{"f", fmt.Sprint(i)}, "put", "").fails("overloaded")
	}
	s.locked(func() {
		if sent, reconnections := len(s.a.attempts), len(s.a.sockets)-1; sent > calls+2+calls/10+reconnections {
			s.Errorf("%d calls were sent %d times", calls, sent)
		}
	})

	s.locked(func() { pause = time.Second })
	n := 0
	await(s, "a call is refused without being sent", func() bool { // on a busy machine the pause may pass between the two
		n++
		p.startWith(g, "put", "", 400*time.Millisecond, "").wait()
		held := p.startWith(g, "put", fmt.Sprint(n), 400*time.Millisecond, "").wait()
		return held.code == "overloaded" && held.applied == "no" && len(s.a.got(with(fmt.Sprint(n)))) == 0
	})
}

func hedging(s *stage) {
	s.c.plays(serve)
	answer := s.attach(s.a, s.b, s.c).call(g, "put", "1")
	equal(s, "the entry", answer.entry, "c")
	equal(s, "the ID at the first", s.a.gets("the call", with("1")).ID, answer.id)
}

func notices(s *stage) {
	for _, e := range []*entry{s.a, s.b} {
		e.plays(serve)
	}
	p := s.attach(s.a, s.b)
	answersAt := func(e *entry) {
		s.Helper()
		await(s, e.name+" is the entry", func() bool { return p.call(g, "get", "").entry == e.name && p.do("entry") == e.name })
	}
	for _, notify := range []func(out bool){
		func(out bool) { s.b.report(s.a, !out) },
		func(out bool) { s.a.report(s.a, !out) },
		func(out bool) {
			s.a.tell(record.Record{Type: record.Divert, Diverted: map[bool]call.Diversion{true: {Own: 100}}[out]})
		},
	} {
		notify(true)
		answersAt(s.b)
		notify(false)
		answersAt(s.a)
	}
}

func approaches(s *stage) {
	for _, e := range []*entry{s.a, s.b, s.c} {
		e.plays(serve)
	}
	p := s.attach(s.a, s.b)
	p.call(g, "put", "1")
	p.do("follow", other[0], other[1])
	s.b.report(s.a, false)
	await(s, "b stands in", func() bool { return p.call(g, "get", "").entry == "b" })
	s.moveTo(p, s.c)
	await(s, "c is told of both groups", func() (told bool) {
		p.call(g, "get", "")
		s.locked(func() {
			told = !slices.ContainsFunc([]group{g, other}, func(want group) bool {
				return !slices.ContainsFunc(s.c.approaches, func(r record.Record) bool { return r.Arriving && r.Request.Group.Name == want[1] })
			})
		})
		return told
	})
	p.do("here", "ann")
	await(s, "c is told of the player", func() (told bool) {
		s.locked(func() {
			told = slices.ContainsFunc(s.c.approaches, func(r record.Record) bool { return r.Request.Group == call.Group{Name: "ann"} })
		})
		return told
	})
	s.locked(func() { equal(s, "what the stand-in was told", len(s.b.approaches), 0) })
}

// Entries a and b hear each other, and call c silent, which says the same of them. They serve only a causal group.
func cutOffDomain(s *stage, others func(*attempt)) {
	p, watcher := s.attach(s.a, s.b, s.c), s.attach(s.a, s.b, s.c)
	for _, e := range []*entry{s.a, s.b} {
		e.plays(func(a *attempt) {
			if a.Group.Name == other[1] {
				save(a)
			} else {
				others(a)
			}
		})
		e.report(s.c, false)
		s.c.report(e, false)
	}
	s.c.plays(serve)
	read := p.start(g, "get", "")
	await(s, "the call ends", func() bool { return p.call(other, "get", "") != reply{} && read.ended() })
	equal(s, "the entry", read.reply().entry, "c")

	for _, e := range []*entry{s.a, s.b} {
		e.plays(refuse(call.NoQuorum))
		s.c.report(e, true) // so that c alone is called silent
	}
	s.a.report(s.a, false)
	s.a.report(s.a, true) // it has heard its neighbour
	watcher.watch(g, "get", "").shows("c")
	equal(s, "the entry", p.call(g, "get", "").entry, "c")
}

func backToSite(s *stage) {
	s.a.plays(save)
	s.c.plays(refuse(call.SessionBehind))
	p := s.attach(s.a, s.c)
	p.call(g, "get", "")
	s.c.report(s.a, false)
	await(s, "it has asked c", func() bool {
		equal(s, "the entry", p.call(g, "get", "").entry, "a")
		return len(s.c.got(anything)) > 0
	})
	equal(s, "the entry", p.call(g, "get", "").entry, "a")
}

func refusalsToken(s *stage) {
	s.a.plays(func(a *attempt) {
		a.reply(call.Reply{Err: call.Errorf(call.FunctionError, "no"), Level: call.Causal, Session: "after-" + a.Method})
	})
	p := s.attach(s.a)
	p.start(g, "put", "").fails("function_error")
	equal(s, "the session", p.session(g), "after-put")
	p.watch(g, "get", "").fails("function_error")
	equal(s, "the session", p.session(g), "after-get")
}

func watchFollowsSession(s *stage) {
	s.a.plays(func(a *attempt) {
		if a.Watch {
			save(a)
		} else {
			a.refuse(call.Overloaded)
		}
	})
	s.b.plays(save)
	p := s.attach(s.a, s.b)
	watch := p.watch(g, "get", "watch")
	await(s, "the watch has a result", func() bool { return len(watch.shown()) > 0 })
	watchedWith := func(token string) {
		carrying := func(a *attempt) bool { return a.Watch && a.carries(token) }
		await(s, "the watch carries "+token, func() bool { return len(s.a.got(carrying))+len(s.b.got(carrying)) > 0 })
	}
	p.call(g, "put", "1")
	watchedWith("b1")
	p.addSession(g, "added")
	watchedWith("added")
}

func watchOutrun(s *stage) {
	p := s.attach(s.a)
	watch := p.watch(g, "get", "")
	for n := 1; len(watch.shown()) == 0; n++ {
		if n > 20 {
			s.Fatal("every result is dropped")
		}
		await(s, "the watch is sent, or has a result", func() bool { return len(s.a.got(anything)) >= n || len(watch.shown()) > 0 })
		p.addSession(g, fmt.Sprint("added", n))
		s.locked(func() { save(s.a.attempts[len(s.a.attempts)-1]) })
	}
}

func seenIsGone(a *attempt) {
	if a.carries("aseen") {
		a.reply(call.Reply{Err: call.Errorf(call.SessionLost, "gone"), Level: call.Causal, Session: "rest"})
	} else {
		a.reply(call.Reply{Level: call.Causal, Result: []byte("without"), Session: "rest"})
	}
}

func watchIsMarked(s *stage) {
	s.a.plays(save)
	p := s.attach(s.a)
	watch := p.watch(g, "get", "seen")
	watch.shows("a")
	s.a.plays(seenIsGone)
	p.start(g, "get", "").fails("session_lost")
	s.a.hangUp()
	equal(s, "the mark", watch.shows("without").sessionLost, true)
}

func watchHearsOfLoss(s *stage, p *phone) {
	s.a.plays(save)
	watch := p.watch(g, "get", "seen")
	watch.shows("a")
	s.a.plays(seenIsGone)
	s.a.hangUp()
	equal(s, "the mark", watch.shows("without").sessionLost, true)
}

func callIsTold(s *stage, method string) {
	p := s.attach(s.a)
	watchHearsOfLoss(s, p)
	equal(s, "a later watch's mark", p.watch(g, "get", "").shows("without").sessionLost, false)
	first, second := p.start(g, method, "1"), p.start(g, method, "2")
	equal(s, "applied", first.fails("session_lost").applied, "no")
	equal(s, "the next call", second.reply().text, "without")
	equal(s, "attempts that could have run", len(s.a.got(func(a *attempt) bool { return a.is("1") && !a.carries("aseen") })), 0)
}

func givenUpAfterLoss(s *stage) {
	s.a.plays(save)
	p := s.attach(s.a)
	p.call(g, "put", "seen")
	s.a.plays(func(a *attempt) {
		a.reply(call.Reply{Err: &call.Error{Code: call.FunctionError, MaybeApplied: true}})
	})
	equal(s, "applied", p.start(g, "put", "old").fails("function_error").applied, "unknown")
	watchHearsOfLoss(s, p)
	p.start(g, "put", "new").fails("session_lost")
	p.call(g, "put", "newer")
	equal(s, "repeats without what the write had seen", len(s.a.got(func(a *attempt) bool { return a.is("old") && !a.carries("aseen") && !a.Order.CallOff })), 0)
}

// inTurn answers a write only after those that it names.
func inTurn(script func(*attempt)) func(*attempt) {
	ran := map[string]bool{}
	return func(a *attempt) {
		if slices.ContainsFunc(a.Order.After, func(e call.Earlier) bool { return !ran[e.ID] }) {
			a.refuse(call.OutOfTurn)
			return
		}
		ran[a.ID] = ran[a.ID] || !a.Order.Read
		script(a)
	}
}

func callOff(s *stage) {
	for _, code := range []call.Code{call.SessionLost, call.Forbidden, call.NotFound} {
		e := s.newEntry("a")
		e.plays(inTurn(func(a *attempt) {
			switch {
			case a.Method != "mine" || a.Order.CallOff:
				save(a)
			case a.Order.GivenUp:
				a.refuse(code)
			}
		}))
		p := s.attach(e)
		p.call(g, "put", "start")
		old := giveUp(p, g, "mine", "old")
		p.start(g, "put", "new")
		off := e.gets("a call-off", func(a *attempt) bool { return a.Order.CallOff })
		want := [4]string{old.id, "put"}
		if code == call.SessionLost {
			want = [4]string{old.id, "mine", "", "old"}
		}
		equal(s, "the call-off", [4]string{off.ID, off.Method, off.Session, string(off.Argument)}, want)
	}
}

func manyGivenUp(s *stage) {
	s.a.plays(func(a *attempt) {
		if a.Method == "get" {
			serve(a)
		}
	})
	p := s.attach(s.a)
	p.call(g, "get", "")
	for range 70 {
		p.startWith(g, "put", "old", 200*time.Millisecond, "")
	}
	p.startWith(g, "put", "old", 300*time.Millisecond, "").wait()
	s.a.hangUp()
	s.locked(func() { s.a.attempts = nil })
	s.a.plays(inTurn(serve))
	p.call(g, "look", "")
	equal(s, "saved", p.call(g, "mine", "new").saved, "yes")
}

func readBecomesWrite(s *stage) {
	s.a.plays(serve)
	p := s.attach(s.a)
	p.call(g, "get", "")
	p.call(g, "look", "")
	deployed := func(a *attempt) {
		a.Method = "put"
		serve(a)
	}
	s.a.plays(deployed)
	equal(s, "saved", p.call(g, "get", "").saved, "yes")

	s.a.plays(func(a *attempt) {
		if a.Method == "put" {
			serve(a)
		}
	})
	passed := p.start(g, "look", "passed")
	s.a.gets("the read", with("passed"))
	p.call(g, "put", "")
	s.a.plays(deployed)
	equal(s, "applied", passed.fails("out_of_turn").applied, "no")
}

// A login service may give the same token until that expires.
func tokenEnds(s *stage, command ...string) {
	p := s.adapter.start(s, "token")
	p.connect(s.a.url).must()
	p.setToken("renewed")
	s.expired.Store(true)
	p.do(command...)
}
