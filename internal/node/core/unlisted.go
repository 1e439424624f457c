package core

import (
	"maps"
	"slices"
	"strings"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Unlisted gives the groups of a function, or of all, that have a voter here, and that the directory may never have heard of.
// Their voters are unsettled, and so due to be woken in a moment.
func (t *Table) Unlisted(function string) (groups []state.Group) {
	var soon []state.Group
	prefix, horizon := function+"/", max(t.lastWake, t.Time.Now().UnixMilli())
	if function == "" {
		prefix = ""
	}
	t.Disk.Scan(keyspace.Wake.Start(), keyspace.Wake.Numbered(uint64(horizon)+2*ownerGrace, ""), func(key, _ []byte) bool {
		if at, group := keyspace.Split(key); at&soonBit != 0 && strings.HasPrefix(string(group), prefix) {
			soon = append(soon, state.Group(group))
		}
		return true
	})
	// A voter that this turn has woken or changed is out of the index until the turn ends.
	for _, r := range t.pending {
		if strings.HasPrefix(string(r.Group), prefix) && !mutant.On("roll call overlooks a voter that is being woken") {
			soon = append(soon, r.Group)
		}
	}
	for _, group := range soon {
		if r := t.Get(group); r != nil && unlisted(&r.Header) {
			groups = append(groups, group)
		}
	}
	// An old disk may know of one only by an unconfirmed write.
	for _, group := range slices.Sorted(maps.Keys(t.floors.of)) {
		if _, shaped := minted.Parse(group); shaped && strings.HasPrefix(string(group), prefix) {
			if r := t.Get(group); r != nil && r.belowFloor(state.Position{}) {
				groups = append(groups, group)
			}
		}
	}
	return groups
}

// MayVoteAmong reports whether the disks that could know this one to be old have vouched for it, as they must before it votes among them.
func (t *Table) MayVoteAmong(voters []state.VoterID) bool {
	return t.vouchedBy(&state.Config{Voters: voters})
}
