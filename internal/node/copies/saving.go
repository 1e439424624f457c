package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
)

// unsaved is a request whose answer waits for the stream to be saved up to a position.
type unsaved struct {
	*Request
	position uint64
	as       call.Saved // zero if it has changed nothing
}

// save answers a request once the site's writes so far are on enough disks, or plainly can't be.
func (r *replica) save(q *Request, as call.Saved) {
	s, position := r.site, r.site.pendingLog.last
	s.unsaved = append(s.unsaved, unsaved{q, position, as})
	r.markBusy()
	r.keeper.HurrySparing(s.pendingLog.written, r.buddyTrip())
	r.keeper.AwaitLazily(mutant.Zero("site answers before its sync", s.pendingLog.written), func() {
		if r.site == s {
			s.pendingLog.synced = max(s.pendingLog.synced, position)
			r.acknowledge()
		}
	})
	// A write may leave before it is synced here, since no later run adds to this stream.
	r.keeper.Later(func() {
		if r.site == s {
			r.sendToBuddy()
			s.pendingLog.hurry()
		}
	})
}

// buddiesNeeded is how many must hold a write, for it to survive the loss of as many disks as the group's voters do.
func (r *replica) buddiesNeeded() int {
	if c := &r.Header.Config; max(len(c.Voters), len(c.Next)) >= 5 && !mutant.On("one buddy is enough among five voters") {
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
	s.saved = max(s.saved, s.pendingLog.committed)
	for _, b := range s.buddies {
		if at := min(b.held, s.pendingLog.synced); at > s.saved && r.enoughBuddies(func(b buddy) bool { return b.held >= at }) {
			s.saved = at
		}
	}
	return s.saved
}

func (r *replica) buddiesInReach() bool {
	return r.enoughBuddies(func(b buddy) bool { return r.keeper.Health.Up(b.voter.Node) })
}

func (r *replica) acknowledge() {
	k, s := r.keeper, r.site
	if len(s.unsaved) == 0 {
		return
	}
	safe, now := r.safe(), k.Now()
	turn.Visit(&s.unsaved, func(u unsaved) bool {
		a, waited, synced := &u.answer, now-u.arrived, u.position <= s.pendingLog.synced
		switch {
		case u.as == 0 && (u.position <= safe || synced && r.savesLocally()):
		case u.as == call.SavedYes && (u.position <= safe || mutant.On("one disk counts as saved") && synced):
			a.Saved = call.SavedYes
		// An early write becomes local if the cut has come before its buddies' answers.
		case synced && (u.as == call.SavedLocal || r.ownerOutOfReach() && r.savesLocally() && waited > min(leftToClient, u.Timeout/2)):
			a.Saved, a.Token.Wrote = call.SavedLocal, s.pendingLog.find(u.Call.ID)
			if c := u.Call; a.Token.Wrote.At != 0 && k.Links.Version() >= version.Third {
				a.Token.Signature = state.SignReceipt(s.pendingLog.Nonce, a.Token.Wrote.At, c.ID, c.Player(), c.Method, c.Argument)
			}
		case waited <= u.Timeout:
			return true
		case synced:
			a = route.Refusal(call.NoQuorum, "no second disk has taken the writes to %q at %s", r.group, k.Links.Name(k.Self))
			a.Err.MaybeApplied = u.as != 0
		default:
			a = &route.Answer{Err: &call.Error{Code: call.Timeout, Detail: "this node's disk is not answering", MaybeApplied: u.as != 0}}
		}
		if u.position <= safe || synced {
			s.told = max(s.told, u.position)
		}
		k.Later(func() { u.Done(a) })
		return false
	})
}
