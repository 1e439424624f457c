package core

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A regional is sent every write of some thirty edges, though hardly any commit needs it. If it falls behind, those updates, their repeats and
// the hedges of late calls bury the few messages that do need it: the root's, the directory's, and those of groups with edges out.
// So an owner sends a swamped voter only what a quorum lacks. The rest is a debt, which trickles to it, one update for all that a group has missed.
// To the protocol that is loss. See journal/decisions/overload/swamped-regionals.md.
const (
	swampedFrom = 50 * time.Millisecond // of strain
	// askSwampedAfter is how long a wait lasts before the other voters, though they seem able, are no longer trusted to end it.
	askSwampedAfter = 500 * time.Millisecond
	// The trickle, in small groups a tick, goes on however long the strain lasts: a slow disk may be its cause.
	trickle = 1
)

// sparesFromWork reports whether a link's voter should be left alone, unless the others are too few.
func (r *Replica) sparesFromWork(k *link) bool {
	t, l := r.table, r.lead
	if t.Links.Strain(k.voter.Node) < swampedFrom || k.isCopy() || k.transfer != nil || k.itsTurn || mutant.On("a swamped voter is sent everything") {
		return false
	}
	overdue := len(l.waiters) > 0 && t.Now()-l.waiters[0].since > askSwampedAfter
	unborn := k.base.Seq == 0
	exempt := unborn || r.Group.System() || k.voter.Node == t.Successor(&r.Header.Config, t.Self)
	return !overdue && !l.handed && !r.reconfiguring() && (!exempt || t.withholds(r.Group, k.voter.Node))
}

// FarBehind reports whether a regional has given up its share of the work, and still has a queue longer than its frames can say.
func (t *Table) FarBehind(node member.ID) bool {
	const highestStrain = 250 * time.Millisecond
	return t.Health.Full(node) && t.Links.Strain(node) >= highestStrain
}

// withholds is true of the directory's shards at such a one. A load writes them faster than it could follow, and each false verdict on it would begin their snapshots anew.
func (t *Table) withholds(group state.Group, node member.ID) bool {
	return group.System() && t.FarBehind(node) && t.Health.Up(node) && group.Public().Function == directory.ShardFunction
}

// doesWithout reports whether a link's voter is one of those, however near it is, and the others make a quorum.
func (r *Replica) doesWithout(k *link) bool {
	t := r.table
	return t.withholds(r.Group, k.voter.Node) && r.Header.Config.Quorum(func(voter state.VoterID) bool { return t.Live(voter) && !t.FarBehind(voter.Node) })
}
