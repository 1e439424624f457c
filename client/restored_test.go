package client_test

import (
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/session"
)

func TestAWatchIsMarkedThoughAKeptWriteIsSavedAfterTheRestore(t *testing.T) {
	at := func(epoch, seq uint64) string {
		return (&session.Token{Route: session.Route{Epoch: epoch}, Past: session.Past{Born: 7, Seq: seq}}).String()
	}
	undone, restored := at(1, 5), at(9, 8)
	bothWays(t, func(r *rig) {
		wasRestored := false
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			switch {
			case !wasRestored && req.Method == "put":
				done(causal(call.SavedLocal, undone))
			case !wasRestored && !req.Watch:
				done(call.Reply{Level: call.Causal, Session: undone, Result: []byte("2")})
			case !wasRestored:
			case slices.Contains(strings.Split(req.Session, ","), undone):
				done(call.Reply{Level: call.Causal, Session: restored, Err: call.Errorf(call.SessionLost, "scripted")})
			case req.Method == "put":
				done(causal(call.SavedYes, at(9, 9)))
			case !req.Watch:
				done(call.Reply{Level: call.Causal, Session: at(9, 9), Result: []byte("1")})
			}
		})
		p := r.player(r.a)
		r.call(p, put("1"))
		for reply, err := range p.Watch(r.Context(), client.Request{Function: "f", Group: "g", Method: "get"}) {
			if err != nil || string(reply.Result) == "1" {
				if !reply.SessionLost {
					r.Fatalf("the watch stepped back to %q with no mark: %v", reply.Result, err)
				}
				break
			}
			r.Turn(func() { wasRestored = true })
			if err := p.Flush(r.Context()); err != nil {
				r.Fatal(err)
			}
			p.AddSession("f", "g", restored) // so that the watch subscribes again
		}
	})
}
