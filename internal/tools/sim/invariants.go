package sim

import (
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A node can assert only what it knows. The world checks the invariants of docs/internals/protocol.md that span turns and disks,
// on each voter as it is stored. That finds a broken rule even where no client happens to see it.

type positionOf struct {
	group    string
	born     uint64
	position state.Position
}

// summary is what two replicas at one position must agree on.
type summary struct {
	checksum               state.Checksum
	version, epoch, config uint64
}

// checkVoters looks at the voters that a turn has stored, given where in the disk's undo list it began.
func (p *Process) checkVoters(from int) {
	for _, o := range p.undo[from:] {
		if o.key[0] != byte(keyspace.Voter) || p.Net.Tap != nil { // a tap may garble frames
			continue
		}
		var was, is core.Voter
		value, _ := p.Keys.Get(o.key)
		if wire.Decode(value, &is) != nil || !is.Header.Exists() || is.Header.Checksum == state.NoChecksum {
			continue
		}
		h := &is.Header
		if wire.Decode(o.old, &was) == nil && was.ID == is.ID && (is.Promised.Less(was.Promised) || h.Position.Less(was.Header.Position)) {
			p.Failf("invariant 2: %s took %s back from %v to %v", p.Name, o.key[1:], was, is)
		}
		at, held := positionOf{o.key, h.Born, h.Position}, summary{h.Checksum, h.Version, h.Epoch, h.Config.Number}
		if first, seen := p.states[at]; seen && first != held {
			p.Failf("invariant 3: position %v of %s names both %+v and %+v", h.Position, o.key[1:], first, held)
		}
		p.states[at] = held
	}
}
