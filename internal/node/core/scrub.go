package core

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A disk finds out that it has rotted only when it is read, so a group that nobody uses could lose one replica after another unseen.
// Each node therefore reads all its replicas again and again, slowly and beside its turns.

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
}

func (t *Table) tickScrub() {
	o := &t.checks.scrub
	if o.reading || t.Now() < o.at || mutant.On("replica is checked only once in a run") {
		return
	}
	o.reading = true
	from, next, suspects := o.next, state.Group(""), []state.Group(nil)
	t.ReadAside(func(disk env.Reader) { suspects, next = checkSlice(disk, from) }, func() {
		for _, group := range suspects {
			if r := t.Get(group); r != nil { // it may only have been read in the middle of a turn
				r.check()
			}
		}
		if *o = (scrub{at: t.Now() + slicePause*time.Duration(t.Lanes), next: next}); next == "" {
			o.at = t.Now() + scrubEvery
		}
	})
}

func checkSlice(disk env.Reader, from state.Group) (suspects []state.Group, next state.Group) {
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
		}
	}
	return suspects, next
}
