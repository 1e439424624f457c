package conformance

import (
	"slices"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

// Another client's attempt under the same ID may still be on its way.
func failedRepeat(s *stage) {
	for _, code := range []call.Code{call.FunctionError, call.Forbidden, call.RequestExpired, call.SessionLost} {
		e := s.newEntry("a")
		p := refusing(s, e, code)
		equal(s, "applied", p.startWith(g, "put", "refused", timeout, "repeat").fails(string(code)).applied, "unknown")
		p.call(g, "put", "new")
		settled := code == call.RequestExpired && len(e.got(givenUp)) > 0 // which says that this attempt may have run too
		equal(s, "it is stopped after "+string(code), settled || slices.Contains(e.stopsOf("new"), "repeat"), true)
	}
}

// Settling costs a round trip, which a program that makes its own IDs must not pay for each refusal.
func refusalOfANewID(s *stage) {
	p := refusing(s, s.a, call.Forbidden)
	p.startWith(g, "put", "refused", timeout, "mine").fails("forbidden")
	p.addSession(g, "stored")
	time.Sleep(100 * time.Millisecond)
	p.startWith(g, "put", "refused", timeout, uuid.Must(uuid.NewV7()).String()).fails("forbidden")
	p.call(g, "put", "new")
	if len(s.a.got(with("refused"))) == 2 { // an attempt that a busy machine has lost is rightly settled
		equal(s, "attempts to settle", len(s.a.got(givenUp)), 0)
	}
}

func givenUp(a *attempt) bool { return a.Order.GivenUp }

func refusing(s *stage, e *entry, code call.Code) *phone {
	e.plays(func(a *attempt) {
		if a.is("refused") && !givenUp(a) {
			a.refuse(code)
		} else {
			save(a)
		}
	})
	p := s.attach(e)
	p.call(g, "put", "start")
	return p
}

// Each call that ran beside the failed one has left a token from before the loss. The tokens are real, since a client may merge them.
func lossBesideOtherCalls(s *stage) {
	token := func(seq uint64) string { return new(session.Token{Past: session.Past{Born: 1, Seq: seq}}).String() }
	p := s.attach(s.a)
	p.addSession(g, token(1))
	beside, failing := p.start(g, "get", "beside"), p.start(g, "get", "failing")
	s.a.gets("the second read", with("failing"))
	s.a.plays(func(a *attempt) {
		if a.is("beside") {
			a.reply(call.Reply{Level: call.Causal, Session: token(2)})
		}
	})
	beside.must()
	s.a.plays(func(a *attempt) {
		reply := call.Reply{Level: call.Causal, Session: token(3)}
		if a.carries(token(1)) || a.carries(token(2)) {
			reply.Err = call.Errorf(call.SessionLost, "gone")
		}
		a.reply(reply)
	})
	failing.fails("session_lost")
	p.call(g, "get", "")
}

// Sent again with what is left of its session, a write would run without the writes that it had seen.
func doubtfulWriteMeetsALoss(s *stage) {
	p := s.attach(s.a)
	s.a.plays(func(a *attempt) {
		switch {
		case a.is("old") && !givenUp(a):
		case a.carries("astart"):
			a.reply(call.Reply{Err: call.Errorf(call.SessionLost, "gone"), Level: call.Causal, Session: "rest"})
		default:
			save(a)
		}
	})
	p.call(g, "get", "")
	p.call(g, "put", "start")
	p.startWith(g, "put", "old", time.Second, "").fails("timeout")
	p.start(g, "get", "").fails("session_lost")
	p.call(g, "put", "new")
	equal(s, "it was called off", s.a.gets("the given-up write", givenUp).Order.CallOff, true)
}
