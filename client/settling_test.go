package client_test

import (
	"slices"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
)

func refusal(code call.Code, level call.Level) call.Reply {
	return call.Reply{Level: level, Err: call.Errorf(code, "scripted")}
}

// doubted gives a client whose call of "mine" has failed with an unknown outcome, and the way to take the entry's later calls.
func (r *rig) doubted(level call.Level) (p *client.Client, id string, next func(string) held) {
	r.a.Script(func(_ call.Request, done func(call.Reply)) {
		done(call.Reply{Level: level, Saved: call.SavedYes, Session: "seen"})
	})
	p, old := r.player(r.a), put("old")
	r.call(p, put("start"))
	r.a.Script(refuse(call.Timeout, true))
	old.Method, old.Once = "mine", true
	return p, (<-begin(p, old)).ID, r.holdCalls(r.a)
}

func TestARepeatIsNeverSaidNotToBeApplied(t *testing.T) {
	bothWays(t, func(r *rig) {
		p, repeat := r.player(r.a), put("")
		repeat.ID, repeat.Once = newID(), true
		for code, want := range map[call.Code]bool{call.NoQuorum: true, call.FunctionError: true, call.Conflict: false} {
			r.a.Script(refuse(code, false))
			if err := (<-begin(p, repeat)).Err; err.Code != code || err.MaybeApplied != want {
				r.Errorf("got %+v", err)
			}
		}
		if calls := r.a.Received(); len(calls) != 3 {
			r.Errorf("a call whose own attempts changed nothing was given up: %+v", calls)
		}
	})
}

func TestAWriteThatCannotBeSentAgainIsCalledOff(t *testing.T) {
	for _, code := range []call.Code{call.SessionLost, call.Forbidden, call.NotFound} {
		bothWays(t, func(r *rig) {
			p, id, next := r.doubted(call.Causal)
			later := begin(p, put("new"))
			r.answer(next("old"), refusal(code, call.Causal))
			method, argument := "put", ""
			if code == call.SessionLost {
				method, argument = "mine", "old"
			}
			off := next(argument)
			if calls := r.a.Received(); off.ID != id || off.Method != method || off.Session != "" || !off.Order.CallOff || len(calls) != 4 {
				r.Fatalf("after %s the entry got %+v", code, calls)
			}
			r.answer(off, call.Reply{Level: call.Causal})
			r.answer(next("new"), causal(call.SavedYes, "new"))
			if err := (<-later).Err; err != nil {
				r.Error(err)
			}
		})
	}
}

func TestABarredCallOffFailsOnlyTheWriteThatLentItsMethod(t *testing.T) {
	bothWays(t, func(r *rig) {
		p, id, next := r.doubted(call.Strict)
		barred := begin(p, put("barred"))
		r.answer(next(""), refusal(call.Forbidden, 0))
		if err := (<-barred).Err; err == nil || err.Code != call.Forbidden || err.MaybeApplied {
			r.Fatalf("got %+v", err)
		}
		later := begin(p, put("new"))
		off := next("")
		r.answer(off, refusal(call.Conflict, call.Strict)) // it has run
		r.answer(next("new"), call.Reply{Level: call.Strict, Saved: call.SavedYes})
		if err := (<-later).Err; err != nil || off.ID != id {
			r.Errorf("got %v, after calling off %s", err, off.ID)
		}
	})
}

func TestOnlyAMethodThatIsNotKnownToWriteIsSentAsUnsure(t *testing.T) {
	bothWays(t, func(r *rig) {
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			if req.Order.Unsure {
				done(refusal(call.OutOfTurn, call.Causal))
			} else {
				done(causal(call.SavedYes, "a"))
			}
		})
		p := r.player(r.a)
		if first, second := r.call(p, put("")), r.call(p, put("")); first.Attempts != 2 || second.Attempts != 1 {
			r.Errorf("the calls took %d and %d attempts", first.Attempts, second.Attempts)
		}
	})
}

func TestTheLostAttemptOfAWriteThatIsAnsweredAsAReadIsCalledOff(t *testing.T) {
	bothWays(t, func(r *rig) {
		saves(r.a, call.SavedYes)
		p, other := r.player(r.a), put("new")
		other.Method = "mine"
		r.call(p, put("start"))
		r.call(p, other)
		next := r.holdCalls(r.a)
		turned := begin(p, put("turned"))
		r.answer(next("turned"), call.Reply{Err: &call.Error{Code: call.Timeout, MaybeApplied: true}})
		r.answer(next("turned"), causal(0, "a"))
		id := (<-turned).ID
		begin(p, other)
		if off := next(""); off.ID != id || !off.Order.CallOff || off.Method != "mine" {
			r.Errorf("the entry got %+v", off.Request)
		}
	})
}

// Calls under their caller's IDs are all named by the next, which can name only so many.
func TestGivenUpCallsHoldUpNoMethodThatIsNew(t *testing.T) {
	for held, id := range map[int]func() string{64: func() string { return "" }, 33: newID} {
		bothWays(t, func(r *rig) {
			r.a.Script(func(req call.Request, done func(call.Reply)) { done(call.Reply{Level: call.Strict}) })
			p := r.player(r.a)
			r.call(p, read("g"))
			r.a.Script(refuse(call.Timeout, true))
			for range 70 {
				old := put("old")
				old.ID, old.Once = id(), true
				<-begin(p, old)
			}
			ended, stopped := map[string]bool{}, map[string]bool{}
			r.a.Script(func(req call.Request, done func(call.Reply)) {
				switch early := slices.ContainsFunc(req.Order.After, func(e call.Earlier) bool { return !ended[e.ID] }); {
				case req.Method == "look":
					done(call.Reply{Level: call.Strict})
				case req.Order.Read, early:
					done(refusal(call.OutOfTurn, call.Strict))
				case req.Order.CallOff:
					ended[req.ID] = true
					done(call.Reply{Level: call.Strict})
				default:
					for _, id := range req.Order.Stops {
						stopped[id] = true
					}
					if len(req.Order.Stops) == call.MaxStops {
						done(call.Reply{Err: call.Errorf(call.OutOfTurn, "there may be more"), Path: call.Stopped})
						return
					}
					if len(ended) != held || stopped[call.AnyID] || (len(stopped) == 70) != (id() != "") {
						r.Errorf("the write ran after %d calls were settled, and %d stopped", len(ended), len(stopped))
					}
					done(call.Reply{Level: call.Strict, Saved: call.SavedYes})
				}
			})
			for _, method := range []string{"look", "mine"} {
				req := put("new")
				req.Method = method
				r.call(p, req)
			}
		})
	}
}
