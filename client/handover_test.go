package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/knownbug"
)

// These are about what one Client hands to the next, as when an app restarts.

func TestAFailedRepeatOfAStrictWriteIsSettled(t *testing.T) {
	r := start(t, client.Config{})
	p, repeat := r.player(r.a), put("repeat")
	r.a.Script(func(req call.Request, done func(call.Reply)) {
		reply := call.Reply{Level: call.Strict, Saved: call.SavedYes}
		if string(req.Argument) == "repeat" {
			reply.Saved, reply.Err = 0, call.Errorf(call.FunctionError, "not now")
		}
		done(reply)
	})
	repeat.ID = newID()
	if err := (<-begin(p, repeat)).Err; err == nil || !err.MaybeApplied {
		t.Fatalf("the repeat gave %+v", err)
	}
	r.call(p, put("next"))
	knownbug.Shows(t, "refused-strict-repeat-fences-nothing", func() error {
		if !slices.ContainsFunc(r.a.Received(), func(c call.Request) bool { return c.ID == repeat.ID && c.Order.GivenUp }) {
			return errors.New("the next write has run, and an earlier client's attempt still may")
		}
		return nil
	})
}

func TestClosingTellsWhatWasSeenBetweenUnsavedWrites(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a)
	saves(r.a, call.SavedLocal)
	r.call(p, put("1"))
	p.AddSession("f", "g", "between")
	r.call(p, put("2"))
	left, _ := errors.AsType[*client.UnsavedError](p.Close())
	if left == nil || len(left.Sessions) != 2 {
		t.Fatalf("closing gave %+v", left)
	}
	knownbug.Shows(t, "repeated-writes-lack-what-was-seen", func() error {
		if !strings.Contains(left.Sessions[1], "between") {
			return fmt.Errorf("the second write's session is %q", left.Sessions[1])
		}
		return nil
	})
}

func TestASessionThatIsStoredAfterAFlushFitsItsSite(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a)
	saves(r.a, call.SavedLocal)
	saves(r.b, call.SavedYes)
	r.call(p, put("1"))
	p.SetEntries(entries(r.a, r.b)...)
	if err := p.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	r.a.Script(func(req call.Request, done func(call.Reply)) {
		if slices.Contains(strings.Split(req.Session, ","), "b1") {
			refuse(call.SessionBehind, false)(req, done)
		} else {
			done(causal(0, "a"))
		}
	})
	next, read := r.player(r.a), client.Request{Function: "f", Group: "g", Method: "get", Once: true, Timeout: put("").Timeout}
	next.AddSession("f", "g", p.Session("f", "g"))
	knownbug.Shows(t, "stored-session-fits-no-site", func() error { return errOf(<-begin(next, read)) })
}
