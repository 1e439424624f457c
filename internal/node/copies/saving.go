package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// aloneAfter is how long a write waits for a second disk that seems to be in reach.
const aloneAfter = time.Second

// unsaved is an answer that waits for the stream to be on this disk up to a position and, if its call wrote, on a second.
type unsaved struct {
	position uint64
	request  *Request
	answer   *route.Answer
	wrote    bool
}

// show answers a call that changed nothing, once what it saw would survive a crash.
func (r *replica) show(q *Request, a *route.Answer) {
	if sp := r.site.spool; !q.Writes || len(sp.writes) == 0 {
		q.Done(a)
	} else {
		r.save(unsaved{sp.last, q, a, false})
	}
}

// save answers a write once it is on a second disk, or plainly can't be.
func (r *replica) save(u unsaved) {
	s := r.site
	s.unsaved = append(s.unsaved, u)
	r.markBusy()
	r.keeper.HurrySparing(s.spool.written, r.buddyTrip())
	r.keeper.AwaitAtLeisure(mutant.Zero("site answers before its sync", s.spool.written), func() {
		if r.site != s {
			return
		}
		s.spool.synced = max(s.spool.synced, u.position)
		r.acknowledge()
	})
	// A write may leave before it is synced here, since no later run adds to this stream.
	r.keeper.Later(func() { r.spread(s) })
}

// spread gets new writes onto a second disk. The owner is sent them at leisure, unless something waits for their commit.
func (r *replica) spread(s *site) {
	if r.site == s && (!r.sendToBuddy() || r.keeper.Now() < r.watchedUntil || s.spool.pressing()) {
		s.spool.hurry()
	}
}

// hear notes from an owner's answer that the group is watched.
func (r *replica) hear(a *route.Answer) {
	const lasts = 10 * time.Second // a watcher may be between two calls at the next renewal
	if a.Watched {
		r.watchedUntil = r.keeper.Now() + lasts
	}
}

func (r *replica) acknowledge() {
	k, s := r.keeper, r.site
	safe, inReach := s.spool.committed, false
	for _, b := range s.buddies {
		safe, inReach = max(safe, min(b.held, s.spool.synced)), inReach || k.Up(b.seat.Node)
	}
	now := k.Now()
	turn.Visit(&s.unsaved, func(u unsaved) bool {
		waited := now - u.request.arrived
		// At first a write is left to the client, which may have a better way round.
		alone := k.IsolatedFor() > aloneAfter || waited > min(aloneAfter, u.request.Timeout/2) || !inReach && waited > 12*turn.Tick
		switch {
		case !u.wrote && u.position <= s.spool.synced:
		case u.position <= safe, mutant.On("one disk counts as saved") && u.position <= s.spool.synced:
			u.answer.Saved = call.SavedYes
		case u.position <= s.spool.synced && alone:
			u.answer.Saved, u.answer.Token.Wrote = call.SavedLocal, s.spool.find(u.request.Call.ID)
		case waited > u.request.Timeout:
			u.answer = &route.Answer{Err: &call.Error{Code: call.Timeout, Detail: "this node's disk is not answering", MaybeApplied: u.wrote}}
		default:
			return true
		}
		if u.position <= max(safe, s.spool.synced) {
			s.told = max(s.told, u.position)
		}
		k.Later(func() { u.request.Done(u.answer) })
		return false
	})
}
