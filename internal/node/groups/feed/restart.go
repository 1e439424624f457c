package feed

import (
	"encoding/binary"

	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
)

// A node that stops has changes on their way, and no longer owns their groups when it is back. So that those needn't wait for
// their wake, it has an owner found for each group that it wrote shortly before it last shipped, or since. Only the lag rests on this.
const shortlyMillis = 10_000

var shippedKey = keyspace.Clock.Key("shipped")

func (f *Feeder) noteShipping() {
	f.Outside(func() { f.Disk.Set(shippedKey, binary.AppendVarint(nil, f.Time.Now().UnixMilli())) }) // the key is all lanes'
}

// leftovers gives the pass over those groups, or nil if the disk has never shipped.
func (f *Feeder) leftovers(audit func(*core.Replica, func())) *sweep.Pass {
	stored, ok := f.Disk.Get(shippedKey)
	if !ok {
		return nil
	}
	shipped, _ := binary.Varint(stored)
	self := f.Self
	left := func(voter *core.Voter) bool {
		return voter.Promised.Owner == self && !voter.Header.Backlog.Empty() && voter.Header.Time >= shipped-shortlyMillis
	}
	return &sweep.Pass{
		AtOnce: sweep.FewAtOnce, Start: audit,
		Sieve: func() func(*core.Voter) bool { return left },
		Pick:  func(_ state.Group, voter *core.Voter) bool { return left(voter) && voter.OwnedRun != f.Table.Run },
	}
}
