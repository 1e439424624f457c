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

// unsaved is an answer that waits for the stream to be saved up to a position.
type unsaved struct {
	position uint64
	request  *Request
	answer   *route.Answer
	wrote    bool
}

// show answers a call that changed nothing, once what it saw is as safe as the function asks.
func (r *replica) show(q *Request, a *route.Answer) {
	// Another site may have run an earlier attempt, and only the owner can call that off.
	if a.Err != nil && a.Err.Code != call.OutOfTurn && q.Call.Order.GivenUp && !mutant.On("site refuses a given-up write by itself") {
		q.Forward("")
	} else if sp := r.site.spool; !q.Writes || len(sp.writes) == 0 {
		q.Done(a)
	} else {
		r.save(unsaved{sp.last, q, a, false})
	}
}

// save answers a write once it is on enough disks, or plainly can't be.
func (r *replica) save(u unsaved) {
	s := r.site
	s.unsaved = append(s.unsaved, u)
	r.markBusy()
	r.keeper.HurrySparing(s.spool.written, r.buddyTrip())
	r.keeper.AwaitLazily(mutant.Zero("site answers before its sync", s.spool.written), func() {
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

// savesLocally reports whether the function lets writes be acknowledged, and shown, while they are on one disk.
func (r *replica) savesLocally() bool {
	d := r.keeper.invoker.Catalog.Current(r.group.Public().Function)
	return d != nil && d.Manifest.LocalWrites || mutant.On("every function saves locally")
}

// buddiesNeeded is how many must hold a write, for it to survive the loss of as many disks as the group's voters do.
func (r *replica) buddiesNeeded() int {
	if c := &r.Header.Config; max(len(c.Seats), len(c.Next)) >= 5 && !mutant.On("one buddy is enough among five voters") {
		return 2
	}
	return 1
}

// enoughBuddies reports whether something is true of as many buddies as a write needs.
func (r *replica) enoughBuddies(are func(buddy) bool) bool {
	lacking := r.buddiesNeeded()
	for _, b := range r.site.buddies {
		if are(b) {
			lacking--
		}
	}
	return lacking <= 0
}

// safe is the position up to which the site's writes are saved. It doesn't go back when the group gains voters.
func (r *replica) safe() uint64 {
	s := r.site
	s.saved = max(s.saved, s.spool.committed)
	for _, b := range s.buddies {
		if at := min(b.held, s.spool.synced); at > s.saved && r.enoughBuddies(func(b buddy) bool { return b.held >= at }) {
			s.saved = at
		}
	}
	return s.saved
}

// readable is the position up to which a read sees the site's writes.
func (r *replica) readable() uint64 {
	s := r.site
	if safe := r.safe(); safe < s.told && !r.savesLocally() && !mutant.On("site shows a write that can vanish") {
		return safe
	}
	return s.told
}

func (r *replica) buddiesInReach() bool {
	return r.enoughBuddies(func(b buddy) bool { return r.keeper.Health.Up(b.seat.Node) })
}

// cutOff reports whether a write plainly has no way to enough disks.
func (r *replica) cutOff() bool {
	return r.ownerOutOfReach() && !r.buddiesInReach()
}

// refuseAlone refuses a write that couldn't be saved, unless the cut ends soon. It hasn't run, so its caller knows where it stands.
func (r *replica) refuseAlone(q *Request) {
	k := r.keeper
	if !k.outwaited(q) {
		r.enqueue(q)
		return
	}
	q.Done(route.Refusal(call.NoQuorum, "%s is cut off from every other disk that could hold a write to %q", k.Links.Name(k.Self), r.group))
}

func (r *replica) acknowledge() {
	k, s := r.keeper, r.site
	if len(s.unsaved) == 0 {
		return
	}
	safe, inReach, now := r.safe(), r.buddiesInReach(), k.Now()
	turn.Visit(&s.unsaved, func(u unsaved) bool {
		waited, synced := now-u.request.arrived, u.position <= s.spool.synced
		// At first a write is left to the client, which may have a better way round.
		alone := k.Health.IsolatedFor() > aloneAfter || waited > min(aloneAfter, u.request.Timeout/2) || !inReach && waited > 12*turn.Tick
		switch {
		case !u.wrote && (u.position <= safe || synced && r.savesLocally()):
		case u.position <= safe, mutant.On("one disk counts as saved") && synced:
			u.answer.Saved = call.SavedYes
		case synced && alone && r.savesLocally():
			u.answer.Saved, u.answer.Token.Wrote = call.SavedLocal, s.spool.find(u.request.Call.ID)
		case waited <= u.request.Timeout:
			return true
		case synced:
			u.answer = route.Refusal(call.NoQuorum, "no second disk has taken the writes to %q at %s", r.group, k.Links.Name(k.Self))
			u.answer.Err.MaybeApplied = u.wrote
		default:
			u.answer = &route.Answer{Err: &call.Error{Code: call.Timeout, Detail: "this node's disk is not answering", MaybeApplied: u.wrote}}
		}
		if u.position <= safe || synced {
			s.told = max(s.told, u.position)
		}
		k.Later(func() { u.request.Done(u.answer) })
		return false
	})
}
