package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/knownbug"
)

func TestAThirdClientTakesOverTheRestOfTheRepeats(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a)
	saves(r.a, call.SavedLocal)
	r.call(p, put("1"))
	r.call(p, put("2"))
	left, _ := errors.AsType[*client.UnsavedError](p.Close())
	r.b.Script(func(req call.Request, done func(call.Reply)) {
		if tokens := strings.Split(req.Session, ","); slices.Contains(tokens, "a1") && !slices.Contains(tokens, "b1") {
			refuse(call.SessionBehind, false)(req, done)
		} else {
			done(causal(call.SavedYes, "b"+string(req.Argument)))
		}
	})
	repeat := func(i int) error {
		next := r.player(r.b)
		next.AddSession("f", "g", left.Sessions[i])
		left.Writes[i].Once = true
		return errOf(<-begin(next, left.Writes[i]))
	}
	if err := repeat(0); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "rest-of-repeats-waits-for-site", func() error { return repeat(1) })
}

func TestAWriteThatIsRefusedForItsRateCostsNoFurtherCall(t *testing.T) {
	r := start(t, client.Config{})
	p, refused := r.player(r.a), put("refused")
	r.a.Script(refuse(call.Overloaded, false))
	refused.ID, refused.Once = newID(), true
	<-begin(p, refused)
	r.a.Script(func(req call.Request, done func(call.Reply)) {
		if len(req.Order.After) > 0 {
			done(refusal(call.OutOfTurn, call.Strict))
		} else {
			done(call.Reply{Level: call.Strict, Saved: call.SavedYes})
		}
	})
	r.call(p, put("next"))
	if calls := len(r.a.Received()); calls > 2 {
		t.Errorf("two writes took %d calls", calls)
	}
}

func TestARepeatDependsOnNoReadThatCameAfterItsFirstRun(t *testing.T) {
	r := start(t, client.Config{})
	p, next := r.player(r.a), r.player(r.a)
	saves(r.a, call.SavedLocal)
	r.call(p, put("1"))
	left, _ := errors.AsType[*client.UnsavedError](p.Close())
	next.AddSession("f", "g", left.Sessions[0])
	r.a.Script(func(_ call.Request, done func(call.Reply)) { done(causal(0, "read")) })
	r.call(next, read("g"))
	saves(r.a, call.SavedLocal)
	r.call(next, left.Writes[0])
	left, _ = errors.AsType[*client.UnsavedError](next.Close())
	if strings.Contains(left.Sessions[0], "read") {
		t.Error("the write depends on a read that has seen it")
	}
}
