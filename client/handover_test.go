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
