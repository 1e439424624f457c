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

// NoteDrained is for this node, as it was when it held no voter.
func (k *Catalog) NoteDrained(self member.Member, done func(*call.Error)) {
	k.SetSetting(drainedSettings+self.Name, toJSON(drained{self.Incarnation, self.Revision}), done)
}

// Drained reports whether a voter's disk was drained empty, and has since been at most retired.
func (k *Catalog) Drained(voter state.VoterID) bool {
	m := k.Member(voter.Node)
	if m == nil || mutant.On("drained disk counts as lost") {
		return false
	}
	var d drained
	return m.Vacated != 0 && m.Vacated == voter.Incarnation || m.Standing != member.Active && fromJSON(k.settings[drainedSettings+m.Name], &d) &&
		d.Incarnation == voter.Incarnation && m.Revision <= d.Revision+1
}

// drainIsOver is false once a drain has been undone, since the disk may have been refilled.
func (r root) drainIsOver(m member.Member) bool {
	var d drained
	stored, _ := r.Get(entryKeys + settingNames + drainedSettings + m.Name)
	return fromJSON(decodeEntry(stored).Value, &d) && d.Incarnation == m.Incarnation &&
		(d.Revision == m.Revision || mutant.On("an undone drain counts at a removal"))
}
