package catalog

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// The entry that proposes a birth may be behind, so the group that would record it has the last word.
// A birth that is put off is asked for again, with what the entry then knows.

// Admit reports whether a shard may record a birth just now. It corrects a level that is meant to be the function's, unless the name fixes it.
func (k *Catalog) Admit(birth *directory.Request) bool {
	first, d := &birth.Entry, k.Current(birth.Group.Public().Function)
	byDefault := birth.AtDefault && d != nil && !mutant.On("shard takes the entry's word for a level")
	if byDefault {
		if notice := k.settings[levelNotices+d.Name]; len(notice) > 0 && !mutant.On("birth ignores a notice") {
			k.change(func(k *Catalog) { k.WithdrawNotice(d.Name, notice) })
			return false
		}
	}
	// A roll call enters groups that are alive already, and those are never refused.
	if b, shaped := minted.Parse(birth.Group); shaped && state.BornMinted(first.Born) {
		return !byDefault || !k.lapsed(d.Name, b)
	}
	// A restore can't have seen this group, so its first voters must learn of the barrier from the entry.
	if !birth.Group.System() && (state.BornBefore(first.Born, k.Barrier()) || k.MayLackBarrier(state.BornAfter(first.Born))) && !mutant.On("birth passes a barrier") {
		return false
	}
	if birth.AtDefault && k.ClosureOf(birth.Group.Public().Function) != nil && !mutant.On("a call gives birth in a closed function") {
		return false
	}
	if byDefault {
		first.Level = d.Manifest.Level
	}
	// The search for entries that name a lost or draining disk may be over.
	return !slices.ContainsFunc(first.Config.Replicas(), k.leaves) || mutant.On("late birth names a lost disk")
}

func (k *Catalog) leaves(voter state.VoterID) bool { return !k.stays(voter) }

// admit is Admit for the birth of a shard.
func (r root) admit(birth *directory.Request) bool {
	return r.fitsShard(&birth.Entry) && r.viable(birth) && (!slices.ContainsFunc(birth.Entry.Config.Voters, func(voter state.VoterID) bool {
		m := r.memberOf(voter)
		return m.Incarnation != voter.Incarnation || !takesVoters(&m)
	}) || mutant.On("shard is born on a lost disk"))
}

// takesVoters is false of a node that was removed and taken back, until it has joined: its join retires the incarnation that it has now.
func takesVoters(m *member.Member) bool {
	return m.Standing == member.Active && (m.DiskID != 0 || mutant.On("a node with no disk is made a voter"))
}

// memberOf gives the zero Member for one that is unknown or damaged.
func (r root) memberOf(voter state.VoterID) (m member.Member) {
	stored, _ := r.Get(entryKeys + memberEntry(voter.Node))
	fromJSON(decodeEntry(stored).Value, &m)
	return m
}
