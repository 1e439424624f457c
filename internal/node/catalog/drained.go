package catalog

import (
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A disk that was empty when it was retired took no group with it. A draining node records that it is,
// if a birthplace still names it or it is a regional, whose word other drains would await.
const drainedSettings = "drained/"

type drained struct{ Incarnation, Revision uint32 }

// NoteDrained is for this node, as it was when it held no seat.
func (k *Catalog) NoteDrained(self member.Member, done func(*call.Error)) {
	k.SetSetting(drainedSettings+self.Name, toJSON(drained{self.Incarnation, self.Revision}), done)
}

// Drained reports whether a seat's disk was drained empty, and its node has since been at most removed.
func (k *Catalog) Drained(seat state.SeatID) bool {
	var d drained
	m := k.Member(seat.Node)
	return m != nil && m.Standing != member.Active && fromJSON(k.settings[drainedSettings+m.Name], &d) &&
		d.Incarnation == seat.Incarnation && m.Revision <= d.Revision+1 && !mutant.On("drained disk counts as lost")
}
