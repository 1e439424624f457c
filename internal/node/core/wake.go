package core

import (
	"bytes"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// An idle group has no timer. One with work to come is listed by time on the disk of each of its voters,
// so the work gets done whichever of them survive. Times are in milliseconds.
const (
	ownerGrace = 3000    // how long other voters leave the work to the owner
	stuckGrace = 300_000 // its errand has a clock of its own, and this entry is for a restart
)

// Unsettled reports whether the voter may be needless, or its config unknown to the directory.
func (s *Voter) Unsettled() bool { return s.unplaced() || s.Header.Deleted }

func (s *Voter) unplaced() bool {
	return !s.Header.Settled() || !s.Header.Config.Keeps(s.ID) || s.Header.Config.Number < s.MintedUnder
}

// awaitsFeed is true of a deleted group whose changes have been slow to leave. Its owner tells of its end once they have, so it sleeps as a living one would.
func (r *Replica) awaitsFeed(now int64) bool {
	h := &r.Header
	return h.Deleted && !h.Backlog.Empty() && now-h.Time > 2*ownerGrace && !r.unplaced() && !r.floored() && !mutant.On("an ended group stays awake for its feed")
}

// Unsettled is also true of a voter that has a floor to reach, or has been born but holds no write: that birth may have come after the group left.
func (r *Replica) Unsettled() bool {
	return r.Voter.Unsettled() || r.floored() || r.Header.Position.Seq == 0 && !mutant.On("empty birth voter sleeps")
}

func (r *Replica) floored() bool { return r.table.floors.of[r.Group] != nil }

// wanted is when the voter should next be woken, or zero.
func (r *Replica) wanted(now int64) int64 {
	if r.awaitsFeed(now) {
		return now + state.BacklogLingers.Milliseconds()
	}
	at := r.Header.Due(now)
	if at != 0 && !r.Owns() {
		at += ownerGrace
	}
	if r.Unsettled() && (at == 0 || at > now+ownerGrace) {
		at = now + ownerGrace
	}
	return at
}

// AwaitsFeed is awaitsFeed at this moment.
func (r *Replica) AwaitsFeed() bool { return r.awaitsFeed(r.table.Time.Now().UnixMilli()) }

// Overdue reports whether a wake would find the voter with work.
func (r *Replica) Overdue() bool {
	now := r.table.Time.Now().UnixMilli()
	if r.awaitsFeed(now) {
		return now-r.Header.Time >= state.BacklogLingers.Milliseconds()
	}
	at := r.wanted(now)
	return r.Unsettled() || at != 0 && at <= now
}

// indexWake only ever brings an entry forward: waking too early costs less than rewriting the index with every write.
func (r *Replica) indexWake() {
	if r.heard != nil && r.heard.sleeps {
		if r.heard.sleeps = false; r.Header.Wake == 0 {
			return
		}
	}
	if r.Header.Wake == 0 && (!r.Unsettled() || mutant.On("unsettled voter sleeps")) || mutant.On("only the owner wakes") && !r.Owns() {
		return
	}
	now := r.table.Time.Now().UnixMilli()
	r.table.lastWake = max(r.table.lastWake, now)
	at := r.wanted(now)
	soon := (r.Header.Busy || r.Unsettled()) && !r.awaitsFeed(now) || at <= now
	if at <= now && !r.Owns() {
		at = now + ownerGrace
	}
	if r.WakeAt != 0 {
		at, soon = min(at, r.WakeAt), soon || r.WakeAt&soonBit != 0
	}
	if at = max(at&^soonBit, 2); soon {
		at |= soonBit
	}
	if at != r.WakeAt {
		r.setWake(at)
	}
}

// soonBit marks an entry that means "in a moment" and not a time of day.
const soonBit = 1

// rewindWakes brings back the entries that a clock which was ahead has put off.
func (t *Table) rewindWakes(now int64) {
	var late []state.Group
	t.Disk.Scan(keyspace.Wake.Numbered(uint64(now+2*ownerGrace), ""), keyspace.Wake.End(), func(key, _ []byte) bool {
		if at, group := keyspace.Split(key); at&soonBit != 0 {
			late = append(late, state.Group(group))
		}
		return true
	})
	for _, group := range late {
		r := t.Get(group)
		r.setWake(now | soonBit)
		r.save()
	}
}

func (r *Replica) setWake(at int64) {
	t := r.table
	if r.WakeAt != 0 {
		t.Disk.Delete(keyspace.Wake.Numbered(uint64(r.WakeAt), string(r.Group)))
	}
	if r.WakeAt = at; at != 0 {
		t.Disk.Set(keyspace.Wake.Numbered(uint64(at), string(r.Group)), nil)
		t.nextWake = min(t.nextWake, at)
	}
}

// Lookahead visits, once each and as a chore, up to limit voters whose wake would come only after the owner's grace.
func (t *Table) Lookahead(limit int, visit func(*Replica)) {
	now := uint64(t.Time.Now().UnixMilli())
	from, to := keyspace.Wake.Numbered(now, ""), keyspace.Wake.Numbered(now+ownerGrace, "")
	if bytes.Compare(from, t.lookahead) < 0 {
		from = t.lookahead
	}
	if bytes.Compare(from, to) >= 0 {
		return
	}
	var due []state.Group
	t.lookahead = to
	t.Disk.Scan(from, to, func(key, _ []byte) bool {
		if len(due) == limit {
			t.lookahead = bytes.Clone(key)
			return false
		}
		_, group := keyspace.Split(key)
		due = append(due, state.Group(group))
		return true
	})
	t.AddChore("", turn.Each(due, func(group state.Group) {
		if r := t.Get(group); r != nil {
			visit(r)
		}
	}))
}

// RewindLookahead has Lookahead visit its voters again.
func (t *Table) RewindLookahead() { t.lookahead = nil }
