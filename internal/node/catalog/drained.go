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

type drained struct {
	Incarnation, Revision uint32
	Closed                bool `json:",omitempty"` // see Catalog.Closed
}

// NoteDrained is for this node, as it was when it held no voter.
func (k *Catalog) NoteDrained(self member.Member, closed bool, done func(*call.Error)) {
	k.SetSetting(drainedSettings+self.Name, toJSON(drained{self.Incarnation, self.Revision, closed}), done)
}

// Drained reports whether a voter's disk was drained empty, and has since been at most retired.
func (k *Catalog) Drained(voter state.VoterID) bool {
	empty, _ := k.drainOf(voter)
	return empty
}

// Closed is true of a Drained disk that had forgotten no vote, and votes no more in a group that the directory lacks. So it has answered every roll call to come.
func (k *Catalog) Closed(voter state.VoterID) bool {
	empty, closed := k.drainOf(voter)
	return empty && closed
}

func (k *Catalog) drainOf(voter state.VoterID) (empty, closed bool) {
	m := k.Member(voter.Node)
	if m == nil || mutant.On("drained disk counts as lost") {
		return false, false
	}
	if m.Vacated != 0 && voter.Incarnation <= m.Vacated {
		bit := uint32(1) << (m.Vacated - voter.Incarnation)
		return (m.VacatedBefore|1)&bit != 0, m.Closed&bit != 0
	}
	var d drained
	empty = m.Standing != member.Active && fromJSON(k.settings[drainedSettings+m.Name], &d) && d.Incarnation == voter.Incarnation && m.Revision <= d.Revision+1
	return empty, d.Closed
}

// noteVacated is for a member that is being removed. A drain that has been undone doesn't count, since the disk may have been refilled.
func (r root) noteVacated(m *member.Member) {
	var d drained
	stored, _ := r.Get(entryKeys + settingNames + drainedSettings + m.Name)
	if !fromJSON(decodeEntry(stored).Value, &d) || d.Incarnation != m.Incarnation || d.Revision != m.Revision && !mutant.On("an undone drain counts at a removal") {
		return
	}
	if since := m.Incarnation - m.Vacated; m.Vacated != 0 && !mutant.On("only a name's last drained disk is noted") {
		m.VacatedBefore, m.Closed = (m.VacatedBefore|1)<<since, m.Closed<<since
	}
	if m.Vacated = m.Incarnation; d.Closed {
		m.Closed |= 1
	}
}

// MayBeClosed is true of this node from the start of a drain. After a restart it is true until the node would know of one.
func (k *Catalog) MayBeClosed() bool {
	self := k.Member(k.Self)
	return self != nil && self.Standing != member.Active && !mutant.On("a drained node votes in an unlisted group") || !k.RestartPublished()
}
