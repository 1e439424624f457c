package turn

import (
	"tagalong/internal/node/mutant"
)

// A Mark names writes, so that work can wait until they are durable. The node's marks are its counts of syncs, across runs, and peers see them.
//
// A sync covers the turns that have returned, and doesn't wait for a detached one. So such a turn can't know which sync will cover it,
// and each lane numbers its writes for itself. Count and Own translate. See journal/decisions/old-disks/marks-of-lanes.md.
type Mark uint64

// leeway is how many syncs may start during one detached turn. Each makes the peers keep its unconfirmed writes for a sync longer.
const leeway = 2

// progress is the highest marks that the syncs cover: the last that has ended, the last that has started, and the one to come.
type progress struct{ synced, issued, next Mark }

// marks are an agenda's. They stand still while it is detached.
type marks struct {
	progress
	counts   progress // the node's, at the same moment
	detached bool
	waiters  []waiter

	// OnDetach may be nil. It notes what the syncs need of a lane, which they can't ask during its turn.
	OnDetach func()
}

type waiter struct {
	mark Mark
	run  func()
}

// detachMarks needs all that the lane has changed to be on its way to the disk.
func (a *Agenda) detachMarks() {
	if a.OnDetach != nil {
		a.OnDetach()
	}
	a.detached = true
}

// attachMarks has the next sync cover the turn.
func (a *Agenda) attachMarks() {
	a.cover.next, a.detached = a.next+leeway, false
	if a.hub.catchUp(a); a.hurried <= a.issued && a.syncBy != 0 {
		a.syncBy = Lazily
	}
}

// Detached reports whether the lane is in a turn of its own.
func (a *Agenda) Detached() bool { return a.detached }

// outOfLeeway reports whether the next sync is the last that the lane may have named, and can't cover its turn yet.
func (a *Agenda) outOfLeeway() bool {
	return a.detached && a.cover.next >= a.next+leeway && !mutant.On("syncs go on without a lane")
}

// catchUp shows a lane how far the syncs have got, and frees the work that has waited for them.
func (t *Turns) catchUp(a *Agenda) {
	ended := a.cover.synced > a.synced
	if a.progress, a.counts = a.cover, t.cover; !ended {
		return
	}
	kept := a.waiters[:0]
	for _, w := range a.waiters {
		if w.mark <= a.synced {
			a.Later(w.run)
		} else {
			kept = append(kept, w)
		}
	}
	clear(a.waiters[len(kept):])
	a.waiters = kept
}

// Unsynced is the mark of this turn's writes. They need no sync until something awaits them.
func (a *Agenda) Unsynced() Mark {
	if a.detached && !mutant.On("a sync covers a turn that has yet to return") {
		return a.next + leeway
	}
	return a.next
}

// Synced is the highest mark that is durable.
func (a *Agenda) Synced() Mark { return a.synced }

// Count gives a count of the node's syncs at which its disk holds a mark, or zero if it does already.
func (a *Agenda) Count(mark Mark) Mark {
	switch {
	case mark <= a.synced:
		return 0
	case mark <= a.issued:
		return a.counts.issued
	case mark <= a.next, mutant.On("a detached turn names the next sync"):
		return a.counts.next
	}
	return a.counts.next + leeway
}

// Own gives the mark that is durable once the node has made a sync: at most, the one to come.
func (a *Agenda) Own(count Mark) Mark {
	switch {
	case count <= a.counts.synced:
		return 0
	case count <= a.counts.issued:
		return a.issued
	}
	return a.next
}

// Issued reports whether the node has started the sync with a count.
func (a *Agenda) Issued(count Mark) bool { return count <= a.counts.issued }

// Dirty asks for a sync, and gives the mark of this turn's writes.
func (a *Agenda) Dirty() Mark {
	a.Hurry(a.Unsynced())
	return a.Unsynced()
}

// DirtyLazily is Dirty for writes that can wait.
func (a *Agenda) DirtyLazily() Mark {
	a.SyncBy(a.Unsynced(), Lazily)
	return a.Unsynced()
}

// SyncBy asks for a sync, if the mark still needs one.
func (a *Agenda) SyncBy(mark Mark, by Deadline) {
	if mark <= a.issued {
		return
	}
	if a.syncBy = Sooner(a.syncBy, by); by != Lazily {
		a.hurried = max(a.hurried, mark)
	}
}

// Hurry is SyncBy now.
func (a *Agenda) Hurry(mark Mark) { a.SyncBy(mark, Now) }

// Await runs f once the mark is durable, which may be at once.
func (a *Agenda) Await(mark Mark, f func()) {
	a.Hurry(mark)
	a.AwaitLazily(mark, f)
}

// AwaitLazily is Await for work that can wait.
func (a *Agenda) AwaitLazily(mark Mark, f func()) {
	if mark <= a.synced {
		f()
		return
	}
	a.waiters = append(a.waiters, waiter{mark, f})
	a.SyncBy(mark, Lazily)
}
