package core

import (
	"bytes"
	"math"
	"slices"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const (
	maxListed    = 1 << 15
	listedAtOnce = 128
	// changesPerWake count as one more. Followers take updates as they come, so their owner must leave them time for others.
	changesPerWake = 32
)

// dueVoters have been read from the index of wakes, and have yet to be woken. The index is in the order of time,
// so it is read ahead, or one function's crowd would keep all later timers waiting.
type dueVoters struct {
	listed        map[state.Group]bool
	lines         []*dueLine
	listing, full bool
	changes       int // that have been written since the last wake began
}

type dueLine struct {
	function  string
	groups    []state.Group
	allowance int // for the rest of the tick. While it has any, a chore is waking them
}

// Wake visits, as chores, the voters whose work is due: up to limit of each function. Each is woken again later for as long as it has work,
// but seldom if it is only unsettled, and visit says that it is stuck.
func (t *Table) Wake(limit int, visit func(*Replica) (stuck bool)) {
	d, now := &t.due, t.Time.Now().UnixMilli()
	// The clock may also have gone back since the last run, so lastWake starts at the end of time.
	if now < t.lastWake-ownerGrace {
		t.rewindWakes(now)
		t.lastWake = now
	}
	if t.lastWake = max(t.lastWake, now); now < t.nextWake || d.listing || d.full && len(d.listed) > maxListed/2 {
		t.wakeListed(limit, visit)
		return
	}
	from := keyspace.Wake.Numbered(uint64(t.nextWake), "")
	t.nextWake, d.listing = math.MaxInt64, true
	t.BeginChore("", func() bool {
		from = t.listDue(from, now)
		if d.listing = from != nil; !d.listing {
			t.wakeListed(limit, visit)
		}
		return d.listing
	})
}

// listDue reads a part of the index, and gives the key to go on from, if any.
func (t *Table) listDue(from []byte, now int64) (next []byte) {
	d, left := &t.due, listedAtOnce
	t.Disk.Scan(from, keyspace.Wake.EndOfNumbers(), func(key, _ []byte) bool {
		at, group := keyspace.Split(key)
		if d.full = len(d.listed) == maxListed; d.full || int64(at) > now {
			t.nextWake = min(t.nextWake, int64(at))
			return false
		}
		if left--; left < 0 {
			next = bytes.Clone(key)
			return false
		}
		if !d.listed[state.Group(group)] {
			d.add(state.Group(group))
		}
		return true
	})
	return next
}

func (d *dueVoters) add(group state.Group) {
	function := group.Public().Function
	at := slices.IndexFunc(d.lines, func(l *dueLine) bool { return l.function == function })
	if at < 0 {
		at, d.lines = len(d.lines), append(d.lines, &dueLine{function: function})
	}
	if d.listed == nil {
		d.listed = map[state.Group]bool{}
	}
	d.listed[group], d.lines[at].groups = true, append(d.lines[at].groups, group)
}

func (t *Table) wakeListed(limit int, visit func(*Replica) (stuck bool)) {
	d := &t.due
	if d.lines = slices.DeleteFunc(d.lines, func(l *dueLine) bool { return len(l.groups) == 0 }); len(d.lines) == 0 {
		d.listed = nil // a map never shrinks
	}
	for _, l := range d.lines {
		if l.allowance == 0 {
			t.AddChore(l.function, func() bool {
				group := turn.Shift(&l.groups)
				delete(d.listed, group)
				d.changes = 0
				t.wake(group, visit)
				if l.allowance = max(l.allowance-1-d.changes/changesPerWake, 0); len(l.groups) == 0 {
					l.allowance = 0
				}
				return l.allowance > 0
			})
		}
		l.allowance = limit
	}
}

func (t *Table) wake(group state.Group, visit func(*Replica) (stuck bool)) {
	r := t.Get(group)
	if r == nil {
		return
	}
	stuck := r.Overdue() && visit(r)
	if r.dropped {
		return
	}
	if stuck && r.Header.Wake == 0 && (!unlisted(&r.Header) || mutant.On("a roll call overlooks a voter that is stuck")) { // which is found by its entry
		r.setWake((t.Time.Now().UnixMilli() + stuckGrace) | soonBit)
		r.hearsay().sleeps = true
	} else {
		r.setWake(0)
	}
	r.save()
}
