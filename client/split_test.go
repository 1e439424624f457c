package client_test

import (
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
)

// Entry a is cut off while it has a read, and b answers another meanwhile. Neither has the state that the other's answer rests on.
func TestCallsThatOverlapAsACutBeginsLeaveASessionThatSomeEntryServes(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a, r.b)
	side := func(own, other string) func(call.Request, func(call.Reply)) {
		return func(req call.Request, done func(call.Reply)) {
			if strings.Contains(req.Session, other) {
				refuse(call.SessionBehind, false)(req, done)
			} else {
				done(causal(0, own))
			}
		}
	}
	once := read("g")
	once.Once = true
	held := make(chan func(), 1)
	r.a.Script(func(req call.Request, done func(call.Reply)) {
		held <- func() { side("inside.sheet", "outside")(req, done) }
	})
	r.b.Script(side("outside", "inside.sheet"))
	first := begin(p, once)
	answer := <-held
	r.a.Script(side("inside.sheet", "outside"))
	r.a.API.Health("a", false)
	r.awaitEntry(p, r.b)
	second := begin(p, once)
	r.Turn(answer)
	<-first
	<-second
	if err := errOf(<-begin(p, read("g"))); err != nil {
		t.Error(err)
	}
}
