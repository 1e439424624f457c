package catalog

import (
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// maxEdgeRequestBytes bounds what an edge can have every node keep.
const maxEdgeRequestBytes = 16 << 10

// ownerOf gives the node, if a setting is one that a node writes under its own name.
func ownerOf(setting string) (node string, own bool) {
	if node, own = strings.CutPrefix(setting, restartSettings); own {
		return node, true
	}
	return strings.CutPrefix(setting, drainedSettings)
}

// EdgeMayAsk reports whether the root runs a method for an edge, which may have been stolen. It may change only its own entries.
func EdgeMayAsk(edge member.ID, method string, argument []byte) bool {
	if len(argument) > maxEdgeRequestBytes {
		return false
	}
	switch method {
	case sinceMethod, birthplacesMethod, addBirthplaceMethod:
		return true
	case joinMethod:
		var join joinRequest
		return fromJSON(argument, &join) && join.judgement == judgement{} && (member.IDOf(join.Profile.Name) == edge || mutant.On("an edge joins as another node")) &&
			(join.Profile.Kind == member.Edge || mutant.On("an edge joins as a regional"))
	case settingMethod:
		var setting settingRequest
		readable := fromJSON(argument, &setting)
		node, own := ownerOf(setting.Name)
		return readable && own && member.IDOf(node) == edge || mutant.On("an edge changes any setting")
	case swapMethod: // whichever node first needs the key makes it, and all then hold it
		var swap swapRequest
		return fromJSON(argument, &swap) && swap.Name == mintKeySetting && len(swap.Old) == 0 && len(swap.New) == mintKeyBytes
	}
	return directory.EdgeMayAsk(directory.Root, method, argument) || mutant.On("an edge changes the root")
}

// fitsShard reports whether a first entry is one that a sound node would propose for a shard.
func (r root) fitsShard(first *directory.Entry) bool {
	voters := first.Config.Voters
	unfit := func(voter state.VoterID) bool {
		return voter.Serial != state.BirthSerial || r.memberOf(voter).Kind != member.Regional
	}
	nodes := slices.Compact(slices.Sorted(slices.Values(state.Nodes(voters))))
	return first.Newborn() && first.Level == call.Strict && !first.Config.Joint() && !state.BornMinted(first.Born) &&
		(len(voters) == 3 || len(voters) == 5) && len(nodes) == len(voters) && !slices.ContainsFunc(voters, unfit) || mutant.On("a shard is born on an edge")
}

// foreseen reports whether a birthplace names an era or a disk that has yet to come, and so might never be spent.
func (r root) foreseen(b Birthplace) bool {
	return (b.Era > r.head() || len(b.Voters) == 0 || slices.ContainsFunc(b.Voters, func(voter state.VoterID) bool {
		return voter.Incarnation == 0 || voter.Incarnation > r.memberOf(voter).Incarnation
	})) && !mutant.On("a birthplace names no member")
}
