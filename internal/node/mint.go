package node

import (
	"cmp"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Mint implements service.Node.
func (n *Node) Mint(function, prefix string, count int, caller call.Caller, done func([]string, *call.Error)) {
	if len(prefix) > minted.MaxPrefixBytes {
		done(nil, call.Errorf(call.TooLarge, "a prefix may have %d bytes at most", minted.MaxPrefixBytes))
		return
	}
	like := call.Group{Function: function, Name: prefix + "~"}
	owner := prefix[:strings.Index(prefix, "/")+1] // with no slash, a minted name is no player's own
	n.anyLane().Invoker.Resolve(like, "", caller, call.DefaultTimeout, func(err *call.Error) {
		if err == nil && caller.Kind == call.Player && !n.catalog.Current(function).Manifest.Opens(caller, owner) {
			err = call.Errorf(call.Forbidden, "this player may call no group of %q whose name begins %q; its own begin %q", function, prefix, caller.ID+"/")
		}
		if doubt := n.mesh.Health.TimeDoubt(); err == nil && doubt != "" && n.catalog.Current(function).Manifest.Lifespan > 0 { // the name has its end
			err = n.anyLane().Invoker.Untimely(doubt).Err
		}
		if err != nil {
			done(nil, err)
			return
		}
		n.catalog.NeedMintKey(func(err *call.Error) {
			voters := n.voters(n.planner.Birthplace(n.catalog.Deadline(function)))
			if err != nil || voters == nil {
				done(nil, cmp.Or(err, call.Errorf(call.NoQuorum, "a new group needs three regionals in reach")))
				return
			}
			n.catalog.ChooseBirthplace(function, voters, func(voters []state.VoterID, err *call.Error) {
				var names []string
				for err == nil && len(names) < count {
					names = append(names, n.catalog.Mint(function, prefix, voters).Public().Name)
				}
				done(names, err)
			})
		})
	})
}

func (p places) FirstEntry(group state.Group) (*directory.Entry, int64, *call.Error) {
	first, at, err := p.catalog.FirstEntry(group)
	if p.thinned(first) {
		return nil, 0, call.Errorf(call.NoQuorum, "%q was minted for a disk that is lost or draining, and its nodes have yet to say whether it is unused", group)
	}
	return first, at, err
}

// acquaint has some first voters meet before any group is born on them. One that restarts can excuse only a voter that it has met.
func (n *Node) acquaint(function string, voters []state.VoterID) {
	if !mutant.On("first voters never meet") {
		n.canvass(function, voters, voters, func(func(state.VoterID) bool) {})
	}
}
