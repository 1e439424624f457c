package route

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
)

const searchedAtOnce = 128

// A ledger holds pending calls by when they are due and by their groups' buckets. They pile up when the cluster is slow, so no turn goes through all.
type ledger struct {
	calendar turn.Calendar[*pendingCall]
	buckets  [math.MaxUint8 + 1]turn.List[*pendingCall]
	searches []*search
}

// news is what has happened to a peer, and concerns the calls that await it.
type news struct {
	concerns func(*pendingCall, member.ID) bool
	act      func(*pendingCall)
}

// A search brings news of a peer to the calls that had begun by then.
type search struct {
	*news
	peer     member.ID
	heardAt  time.Duration
	bucket   uint8
	unsought int      // buckets
	found    []uint64 // numbers, some of which have ended
}

// ledgerOf keeps watches apart, so that no other call is found or repeated only after a crowd of them.
func (r *Router) ledgerOf(e *pendingCall) *ledger {
	if e.call.Watch.For > 0 {
		return &r.watches
	}
	return &r.calls
}

func (r *Router) enter(e *pendingCall) {
	r.pendingCalls[e.call.Number] = e
	r.ledgerOf(e).buckets[e.bucket].Add(&e.inBucket, e)
}

func (r *Router) strike(e *pendingCall) {
	delete(r.pendingCalls, e.call.Number)
	e.inBucket.Leave()
	e.booking.Leave()
}

// book has the call's tick made at a time, if not before.
func (e *pendingCall) book(at time.Duration) {
	if e.done != nil {
		e.router.ledgerOf(e).calendar.Book(&e.booking, e, at)
	}
}

// spread begins a search. One that is under way for the same news goes on for a whole round instead.
func (r *Router) spread(l *ledger, n *news, peer member.ID) {
	if at := slices.IndexFunc(l.searches, func(s *search) bool { return s.news == n && s.peer == peer }); at >= 0 {
		l.searches[at].heardAt, l.searches[at].unsought = r.Now(), len(l.buckets)
		return
	}
	s := &search{news: n, peer: peer, heardAt: r.Now(), unsought: len(l.buckets)}
	l.searches = append(l.searches, s)
	s.seek(l)
	r.AddChore("", func() bool {
		if len(s.found) == 0 {
			s.seek(l)
		} else if e := r.pendingCalls[turn.Shift(&s.found)]; e != nil && s.concerns(e, peer) {
			s.act(e)
		}
		if len(s.found)+s.unsought > 0 {
			return true
		}
		l.searches = slices.DeleteFunc(l.searches, func(other *search) bool { return other == s })
		return false
	})
}

func (s *search) seek(l *ledger) {
	for seen := 0; seen < searchedAtOnce && s.unsought > 0; s.bucket, s.unsought = s.bucket+1, s.unsought-1 {
		for e := range l.buckets[s.bucket].All() {
			if seen++; e.began <= s.heardAt && s.concerns(e, s.peer) {
				s.found = append(s.found, e.call.Number)
			}
		}
	}
}
