package lane

import (
	"hash/fnv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/session"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// maxPersonal bounds the reads that an entry remembers to be their callers' own. Forgetting one costs its watchers one more trip.
const maxPersonal = 4096

// audiences lets an entry's watchers that ask the same share one read of the owner.
//
// The read is the first watcher's own call, and leaves only after they have all arrived, so it is as fresh as each one's would be.
// The others take its answer only if it is shareable, and otherwise make their own calls.
type audiences struct {
	gathering map[request]*audience
	inOrder   []*audience
	personal  map[uint64]struct{}      // by topic
	causal    turn.Calendar[*heldRead] // those that a site might answer
}

// request is all of a watching read but its caller.
type request struct {
	group            state.Group
	method, argument string
	past             string // of a causal group: only the owner can judge one
	route            string // from the session, which may be forged
	after            uint64
	shown            call.Digest
	functionVersion  uint64 // whose access rules its watchers have passed
	window, timeout  time.Duration
}

// An audience sends its first watchers at the end of their turn, and any later ones at the next tick.
type audience struct {
	request
	watchers []*watcher
}

type watcher struct {
	passage
	call  route.Call
	until time.Duration // the end of its window
}

func (r *request) topic() uint64 {
	h := fnv.New64a()
	for _, part := range [...]string{string(r.group), r.method, r.argument} {
		_, _ = h.Write(append([]byte(part), 0)) // never fails
	}
	return h.Sum64()
}

// watch takes a watching read to its owner, along with others if it can.
func (l *Lane) watch(p *passage, c *route.Call, req *call.Request, level call.Level) {
	w := &watcher{*p, *c, l.Now() + c.Watch.For}
	r := request{c.Group, c.Method, string(c.Argument), "", string(wire.Encode(&w.options.Route)), c.Watch.After, c.Watch.Shown, c.FunctionVersion, c.Watch.For, req.Timeout}
	if level == call.Causal || c.Causal.Past.NextVersion != 0 {
		past := mutant.Zero("watchers share whatever their sessions", c.Causal.Past)
		r.past = string(wire.Append(wire.Encode(&past), &past.Sheets))
	}
	// A write may have had an ID that the caller chose. A call with an order may wait for others.
	if _, personal := l.audiences.personal[r.topic()]; personal || req.ID != "" && !req.FreshID || req.Order.Nonce != 0 {
		l.readFor(r, []*watcher{w})
		return
	}
	a := l.audiences.gathering[r]
	if a == nil {
		if a = (&audience{request: r}); l.audiences.gathering == nil {
			l.audiences.gathering = map[request]*audience{}
		}
		l.audiences.gathering[r], l.audiences.inOrder = a, append(l.audiences.inOrder, a)
		l.Later(func() { l.send(a) })
	}
	a.watchers = append(a.watchers, w)
}

func (l *Lane) tickAudiences() {
	l.audiences.causal.Tick(l.Agenda, l.lookAtSite)
	turn.Visit(&l.audiences.inOrder, func(a *audience) bool {
		delete(l.audiences.gathering, a.request)
		l.send(a)
		return false
	})
}

func (l *Lane) send(a *audience) {
	if watchers := a.watchers; len(watchers) > 0 {
		a.watchers = nil
		l.readFor(a.request, watchers)
	}
}

func (l *Lane) readFor(r request, watchers []*watcher) {
	first, now := watchers[0], l.Now()
	h, options := &heldRead{call: first.call, first: first, several: len(watchers) > 1, began: now, until: watchers[len(watchers)-1].until}, first.options
	h.call.Watch.For, options.Timeout = max(h.until-now, 0), max(first.deadline-now, 1)
	h.call.Watch.Several = h.several && l.Links.Version() >= version.Fifth
	for _, w := range watchers {
		h.call.Sent, h.call.Latest = max(h.call.Sent, w.call.Sent), h.call.Latest || w.call.Latest
	}
	// A past that the others lack could keep them all waiting.
	stripped := len(watchers) > 1 && r.past == "" && !mutant.On("a shared read carries its first watcher's past")
	if stripped {
		h.call.Causal.Past = session.Past{}
	}
	h.done = func(a *route.Answer, bySite bool) {
		l.audiences.note(&r, a, len(watchers))
		shared, give := *a, (*passage).answered
		if shared.Created = false; bySite {
			give = (*passage).finish
		}
		if stripped && a.Level == call.Causal {
			l.readFor(r, watchers[:1])
		} else {
			give(&first.passage, a)
		}
		l.BeginChore(r.group.Public().Function, turn.Each(watchers[1:], func(w *watcher) {
			if r.satisfiedBy(&shared) {
				give(&w.passage, new(shared))
			} else {
				l.readFor(r, []*watcher{w})
			}
		}))
	}
	if r.past != "" || l.Copies.Has(r.group) {
		l.audiences.causal.Book(&h.booking, h, now)
		l.Copies.Watched(r.group)
	}
	l.Router.SendIn(&h.room, &h.call, options, func(a *route.Answer) { h.end(a, false) })
}

// satisfiedBy reports whether the answer to one watcher is the one that any other would have got.
func (r *request) satisfiedBy(a *route.Answer) bool {
	return a.Err == nil && (a.Shareable || mutant.On("entry shares an answer that read its caller")) &&
		(a.FunctionVersion == r.functionVersion || mutant.On("entry shares an answer of later code")) &&
		(a.Level != call.Causal || r.past != "")
}

// note remembers which reads can't be shared, so that their watchers don't first wait for another's.
func (s *audiences) note(r *request, a *route.Answer, watchers int) {
	switch {
	case a.Err != nil:
	case a.Shareable && len(s.personal) > 0:
		delete(s.personal, r.topic())
	case !a.Shareable && watchers > 1:
		if s.personal == nil || len(s.personal) >= maxPersonal {
			s.personal = map[uint64]struct{}{}
		}
		s.personal[r.topic()] = struct{}{}
	}
}
