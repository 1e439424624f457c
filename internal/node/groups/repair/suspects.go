package repair

import (
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/state"
)

// soundness is what a search needs to know of a node.
type soundness struct {
	firstSound uint32 // of its incarnations: the earlier ones are weak
	domain     string
}

// A roster is the members as a pass found them. It never changes, so all of the pass's searches may read it at once.
type roster struct {
	members []member.Member
	lost    []member.ID
}

func (rp *Repairer) roster() roster {
	return roster{rp.Catalog.Members(), rp.lostNodes()}
}

func (rp *Repairer) lostNodes() []member.ID {
	return slices.DeleteFunc(rp.Health.Out(), func(node member.ID) bool { return !rp.Health.Lost(node) })
}

func (r roster) soundness() map[member.ID]soundness {
	all := make(map[member.ID]soundness, len(r.members))
	for _, m := range r.members {
		v := soundness{m.Incarnation, m.Domain}
		if m.Standing != member.Active || slices.Contains(r.lost, m.ID) {
			v.firstSound = math.MaxUint32
		}
		all[m.ID] = v
	}
	return all
}

// mayBeMisplaced gives a test, for one search at a time, that passes every misplaced config. The search's goroutine reads the members too.
func (r roster) mayBeMisplaced() func(*state.Config) bool {
	var on map[member.ID]soundness
	return func(config *state.Config) bool {
		if on == nil {
			on = r.soundness()
		}
		suspect := func(voter state.VoterID) bool { return voter.Incarnation < on[voter.Node].firstSound }
		crowded := func(voter state.VoterID) bool {
			domain := on[voter.Node].domain
			return domain != "" && (&state.Config{Voters: config.Voters}).Quorum(func(other state.VoterID) bool { return on[other.Node].domain == domain })
		}
		// A majority includes one of the first half.
		return slices.ContainsFunc(config.Voters, suspect) || config.Backstop.Node != 0 && suspect(config.Backstop) ||
			config.Joint() && slices.ContainsFunc(config.Coming.Replicas(), suspect) ||
			slices.ContainsFunc(config.Voters[:(len(config.Voters)+1)/2], crowded)
	}
}

// mayNeedRepair gives a test for core.Search that passes every voter which repair would pick just now.
func (rp *Repairer) mayNeedRepair() func(*core.Voter) bool {
	suspect := rp.roster().mayBeMisplaced()
	return func(voter *core.Voter) bool { return suspect(&voter.Header.Config) || movedUnlisted(&voter.Header) }
}

// movedUnlisted is true of a group that can be found only through first voters which it is leaving, so it may lose no more of them.
func movedUnlisted(h *state.Header) bool {
	return h.Published == 0 && h.Config.Number > 1 && state.BornMinted(h.Born)
}
