package api

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

const (
	// awaitEarlier is how long a call waits at its entry for the one sent before it, which may have gone to another.
	awaitEarlier = 50 * time.Millisecond
	// arrivalsKept is how many of the latest calls are remembered, at least.
	arrivalsKept = 4096
)

// arrivals puts a client's plain HTTP calls, which race on their own connections, back in the order sent.
// That only spares them a refusal: it is the group that enforces the order. It is used within turns.
type arrivals struct {
	recent, older map[call.Earlier]bool
	waiting       map[call.Earlier]func(service.Node) // by the call that each waits for
}

// startInOrder starts a call after the one that it follows.
func (s *Server) startInOrder(n service.Node, req *call.Request, done func(call.Reply)) {
	a := &s.arrivals
	if a.waiting == nil {
		a.waiting = map[call.Earlier]func(service.Node){}
	}
	if len(req.Order.After) == 0 {
		a.pass(n, req, done)
		return
	}
	earlier := req.Order.After[0]
	if a.recent[earlier] || a.older[earlier] || a.waiting[earlier] != nil {
		a.pass(n, req, done)
		return
	}
	var timer *time.Timer
	release := func(n service.Node) {
		if timer != nil {
			timer.Stop()
			timer = nil
			delete(a.waiting, earlier)
			a.pass(n, req, done)
		}
	}
	a.waiting[earlier], timer = release, time.AfterFunc(awaitEarlier, func() { s.postNow(release) })
}

func (a *arrivals) pass(n service.Node, req *call.Request, done func(call.Reply)) {
	const longID = 64 // one that is longer isn't worth its memory
	name := call.Earlier{ID: req.ID, Nonce: req.Order.Nonce}
	if a.recent == nil || len(a.recent) >= arrivalsKept {
		a.older, a.recent = a.recent, map[call.Earlier]bool{}
	}
	if len(name.ID) <= longID {
		name.ID = strings.Clone(name.ID) // or it would keep the request's whole head
		a.recent[name] = true
	}
	n.Call(*req, func(reply call.Reply) {
		if reply.Err != nil && reply.Err.Code == call.OutOfTurn { // it will come again
			delete(a.recent, name)
			delete(a.older, name)
		}
		done(reply)
	})
	if next := a.waiting[name]; next != nil {
		next(n)
	}
}
