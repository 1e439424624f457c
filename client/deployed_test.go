package client_test

import (
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
)

func asWrite(req call.Request, done func(call.Reply)) {
	if req.Order.Read {
		done(call.Reply{Err: call.Errorf(call.OutOfTurn, "it has become a write")})
	} else {
		done(call.Reply{Saved: call.SavedYes})
	}
}

// knowingARead gives a client that has seen "get" answered as a read.
func (r *rig) knowingARead() (*client.Client, client.Request) {
	p, get := r.player(r.a), put("")
	get.Method = "get"
	if _, err := p.Call(r.Context(), get); err != nil {
		r.Fatal(err)
	}
	return p, get
}

func TestAReadThatHasBecomeAWriteTakesItsPlace(t *testing.T) {
	bothWays(t, func(r *rig) {
		p, get := r.knowingARead()
		r.a.Script(asWrite)
		reply, err := p.Call(r.Context(), get)
		if calls := r.a.Received(); err != nil || reply.Saved != call.SavedYes || len(calls) != 3 || calls[2].Order.Nonce == 0 {
			r.Errorf("it gave %v, after %+v", err, calls)
		}
	})
}

func TestAReadThatHasBecomeAWriteDoesNotFollowALaterOne(t *testing.T) {
	bothWays(t, func(r *rig) {
		p, get := r.knowingARead()
		var held func()
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			if held == nil {
				held = func() { asWrite(req, done) }
			} else {
				asWrite(req, done)
			}
		})
		ended := make(chan client.Reply)
		p.Go(get, func(reply client.Reply, _ error) { ended <- reply })
		r.Await(r, "the call has arrived", func() bool { return held != nil })
		if _, err := p.Call(r.Context(), put("later")); err != nil {
			r.Fatal(err)
		}
		r.Turn(held)
		if reply := <-ended; reply.Err == nil || reply.Err.Code != client.OutOfTurn || reply.Err.MaybeApplied {
			r.Errorf("it gave %+v", reply)
		}
	})
}

func TestNoCopyMayAnswerTheRepeatOfACallThatMayHaveWritten(t *testing.T) {
	bothWays(t, func(r *rig) {
		r.a.Script(func(_ call.Request, done func(call.Reply)) {
			if len(r.a.Calls)%2 == 1 {
				done(call.Reply{Err: &call.Error{Code: call.Timeout, MaybeApplied: true}})
			} else {
				done(call.Reply{})
			}
		})
		p, get := r.knowingARead()
		if _, err := p.Call(r.Context(), get); err != nil {
			r.Fatal(err)
		}
		for i, want := range []bool{true, false, true, true} { // once it is known for a read, no attempt can write
			if got := r.a.Received()[i].FreshID; got != want {
				r.Errorf("attempt %d says that its ID is fresh: %v", i, got)
			}
		}
	})
}
