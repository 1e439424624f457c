package core

import (
	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// votersPerSearch keeps a snapshot open for some tens of milliseconds.
const votersPerSearch = 16 << 10

// Found is a voter that a search wanted. Voter is nil if its record is damaged.
type Found struct {
	Name  state.Group
	Voter *Voter
}

// Search is Scan for a pass that wants few of the voters. It reads them beside the node, and gives done
// up to limit of them as they then were, and the group to go on from. A pass begins at "". Wanted is called on another goroutine, so it may share nothing with the node.
func (t *Table) Search(from state.Group, limit int, wanted func(*Voter) bool, done func(found []Found, next state.Group)) {
	var found []Found
	var failing []state.Group
	var next state.Group
	var met fellows
	left := votersPerSearch
	t.ReadAside(func(disk env.Reader) {
		disk.Scan(keyspace.Voter.Key(string(from)), keyspace.Voter.End(), func(key, value []byte) bool {
			if left--; left < 0 || len(found) == limit {
				next = state.Group(key[1:])
				return false
			}
			// A damaged record is for the node itself to meet.
			voter := new(Voter)
			if wire.Decode(value, voter) != nil {
				found = append(found, Found{Name: state.Group(key[1:])})
			} else if wanted(voter) {
				found = append(found, Found{state.Group(key[1:]), voter})
			}
			if met.add(&voter.Header.Config); voter.Header.Failing && !mutant.On("a search notes no failing voters") {
				failing = append(failing, state.Group(key[1:]))
			}
			return true
		})
	}, func() {
		if !mutant.On("a search notes no fellows") {
			t.fellows.addAll(&met)
		}
		for _, name := range failing {
			t.failing.note(name, true)
		}
		t.failing.whole = t.failing.whole || next == ""
		done(found, next)
	})
}

// ReadAside has another goroutine read the disk as it is now, and calls done later.
func (t *Table) ReadAside(read func(env.Reader), done func()) {
	snapshot := t.Disk.Snapshot()
	finish := func() {
		snapshot.Close()
		t.Stir()
		done()
	}
	if t.Prefetcher == nil {
		read(snapshot)
		t.Later(finish)
	} else {
		t.Prefetcher.Prefetch(func(env.Reader) { read(snapshot) }, finish)
	}
}

// Peek visits a group's stored voter, if it has one, without loading it. Visit must not use the table.
func (t *Table) Peek(group state.Group, visit func(*Voter)) {
	if value, ok := t.Disk.Get(keyspace.Voter.Key(string(group))); ok {
		var voter Voter
		wire.MustDecode(value, &voter)
		visit(&voter)
	}
}
