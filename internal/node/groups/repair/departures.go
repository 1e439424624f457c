package repair

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

// A large cluster loses disks all the time, and each had shared groups with few nodes. Only those search their voters.

// DisksLeft hears of a member that has lost a disk, or has changed its standing. Was may be nil.
func (rp *Repairer) DisksLeft(was, is *member.Member) {
	first, last := uint32(1), is.Incarnation
	if was != nil {
		first = was.Incarnation
	}
	if is.Standing == member.Active {
		last--
	}
	rp.departed = slices.DeleteFunc(rp.departed, func(disk state.VoterID) bool { return disk.Node == is.ID && disk.Incarnation >= first })
	for incarnation := first; incarnation <= last; incarnation++ {
		rp.departed = append(rp.departed, state.VoterID{Node: is.ID, Incarnation: incarnation})
	}
	rp.entries.again()
	rp.replicaGC.afterRest()
	rp.Errands.Hurry(0) // one that is stuck may have lacked this node
}

// tickDepartures goes on looking until the next search, since a voter may yet be sent a config from before the news.
func (rp *Repairer) tickDepartures() {
	if slices.ContainsFunc(rp.departed, rp.Table.MayShareWith) {
		rp.departed = nil
		rp.Repair()
	}
}
