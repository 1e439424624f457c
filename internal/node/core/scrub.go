package core

import (
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A disk finds out that it has rotted only when it is read, so a group that nobody uses could lose one replica after another unseen.
// Each node therefore reads all its replicas again and again, slowly and beside its turns. The first scrub of a run is quick,
// since no other disk may be given up until it is over.

const (
	scrubEvery    = 12 * time.Hour // from the end of one to the start of the next
	slicePause    = time.Second
	votersInSlice = 128
	bytesInSlice  = 2 << 20 // though a replica is always read whole
)

type scrub struct {
	at      time.Duration
	next    state.Group
	reading bool
	first   bool
}

// Unchecked reports whether the node has replicas that it has yet to read in this run, or is reading now.
func (t *Table) Unchecked() bool {
	return t.checks.scrub.first || len(t.checks.running)+len(t.checks.comparing) > 0
}

func (t *Table) tickScrub() {
	o := &t.checks.scrub
	if o.reading || t.Now() < o.at || !o.first && mutant.On("replica is checked only once in a run") {
		return
	}
	o.reading = true
	from, next, sound, suspects := o.next, state.Group(""), []state.Slot(nil), []state.Group(nil)
	t.ReadAside(func(disk env.Reader) { sound, suspects, next = checkSlice(disk, from) }, func() {
		for _, slot := range slices.DeleteFunc(sound, t.Store.Checked) {
			t.Store.SetChecked(slot)
		}
		for _, group := range suspects {
			// It may only have been read in the middle of a turn. To load it is to check it, once in a run.
			if r := t.Get(group); r != nil && !o.first {
				r.check()
			}
		}
		switch o.next, o.reading = next, false; {
		case next == "":
			o.at, o.first = t.Now()+scrubEvery, false
		case !o.first:
			o.at = t.Now() + slicePause*time.Duration(t.Lanes)
		case t.Health.Resting(): // and so ticks seldom
			t.tickScrub()
		default:
			o.at = t.Now() + turn.Tick*time.Duration(t.Lanes)
		}
	})
}

func checkSlice(disk env.Reader, from state.Group) (sound []state.Slot, suspects []state.Group, next state.Group) {
	var groups []state.Group
	var voters []*Voter
	var bytes int64
	disk.Scan(keyspace.Voter.Key(string(from)), keyspace.Voter.End(), func(key, value []byte) bool {
		group, voter := state.Group(key[1:]), new(Voter)
		if len(groups) == votersInSlice || bytes >= bytesInSlice {
			next = group
			return false
		}
		if wire.Decode(value, voter) != nil {
			suspects = append(suspects, group)
		} else {
			groups, voters, bytes = append(groups, group), append(voters, voter), bytes+voter.Header.SnapshotBytes()
		}
		return true
	})
	for i, voter := range voters {
		if state.Sum(voter.Slot.In(disk)) != voter.Header.Checksum {
			suspects = append(suspects, groups[i])
		} else {
			sound = append(sound, voter.Slot)
		}
	}
	return sound, suspects, next
}
