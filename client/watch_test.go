package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestACausalWatchIsHeldToWhatItsClientHasSeenElsewhere(t *testing.T) {
	bothWays(t, func(r *rig) {
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			if req.Method == "put" {
				refuse(call.Overloaded, false)(req, done)
			} else if !req.Watch {
				done(causal(0, req.Session))
			}
		})
		r.b.Script(func(req call.Request, done func(call.Reply)) {
			if req.Method == "put" {
				done(causal(call.SavedYes, "b1"))
			}
		})
		p := r.player(r.a, r.b)
		watchedWith := func(token string) {
			r.Await(r, "a watch carries "+token, func() bool {
				return slices.ContainsFunc(slices.Concat(r.a.Calls, r.b.Calls), func(c call.Request) bool {
					return c.Method == "get" && strings.Contains(c.Session, token)
				})
			})
		}
		for _, err := range p.Watch(r.Context(), client.Request{Function: "f", Group: "g", Method: "get"}) {
			if err != nil {
				r.Fatal(err)
			}
			r.call(p, put("1"))
			watchedWith("b1")
			p.AddSession("f", "g", "added")
			watchedWith("added")
			break
		}
	})
}

func TestAWatchIsAnsweredThoughSessionsAreAddedFasterThanThat(t *testing.T) {
	const most = 200
	bothWays(t, func(r *rig) {
		p, added, adding := r.player(r.a), 0, true
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			if req.Watch {
				return
			}
			if adding && added < most { // each answer is overtaken
				added++
				time.Sleep(50 * time.Millisecond)
				p.AddSession("f", "g", fmt.Sprint("added", added))
			}
			done(call.Reply{Level: call.Causal, Session: "seen", Result: []byte(req.Session)})
		})
		for reply, err := range p.Watch(r.Context(), client.Request{Function: "f", Group: "g", Method: "get"}) {
			var last int
			r.Turn(func() { adding, last = false, added })
			if err != nil || len(reply.Result) == 0 || last == most {
				r.Fatalf("after %d sessions the watch gave %q, %v", last, reply.Result, err)
			}
			if strings.Contains(string(reply.Result), fmt.Sprint("added", last)) {
				break
			}
		}
	})
}

func TestAWatchIsMarkedThoughACallHeardOfTheLossFirst(t *testing.T) {
	bothWays(t, func(r *rig) {
		r.a.Script(func(req call.Request, done func(call.Reply)) {
			switch {
			case req.Method == "put":
				done(call.Reply{Level: call.Causal, Session: "rest", Err: call.Errorf(call.SessionLost, "scripted")})
			case !req.Watch:
				done(call.Reply{Level: call.Causal, Session: "seen", Result: []byte(req.Session)})
			}
		})
		p, get := r.player(r.a), client.Request{Function: "f", Group: "g", Method: "get"}
		var marks []bool
		for reply, err := range p.Watch(r.Context(), get) {
			if marks = append(marks, reply.SessionLost); err != nil || len(marks) == 3 {
				break
			}
			if len(marks) == 1 && (<-begin(p, put("1"))).Err == nil {
				r.Fatal("the call wasn't told")
			}
			p.AddSession("f", "g", fmt.Sprint("added", len(marks))) // so that the watch subscribes again
		}
		for reply, err := range p.Watch(r.Context(), get) {
			if marks = append(marks, reply.SessionLost); err != nil {
				r.Fatal(err)
			}
			break
		}
		if !slices.Equal(marks, []bool{false, true, false, false}) {
			r.Fatalf("three replies, and the first of a new watch, were marked %v", marks)
		}
	})
}
