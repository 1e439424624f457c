package node

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// places turns the planner's choices into voters, for one lane and while that runs.
type places struct {
	*Node
	index   int
	catalog *catalog.View
	locator *locate.View
}

func (p places) lane() *lane.Lane { return p.lanes[p.index] }

func (p places) planner() *placement.Planner { return p.lane().Groups.Planner }

func (p places) FirstVoters(group state.Group) []state.VoterID {
	if group.System() {
		regionals := p.planner().SystemBirth(directory.Hash(group), directory.MostVoters(group, p.catalog.Version()))
		for _, id := range regionals {
			if health := p.lane().Health; !health.HeardLately(id) {
				health.Probe(id) // so that a birth which is put off isn't proposed again as it was
			}
		}
		return p.BirthVoters(regionals)
	}
	nodes := p.planner().BirthFor(p.catalog.Deadline(group.Public().Function))
	if len(nodes) == 3 && slices.Contains(nodes, p.mesh.Self) && p.awaitsStranger(nodes) {
		return nil
	}
	return p.BirthVoters(nodes)
}

// awaitsStranger reports whether this node has restarted, and has yet to find out if some node is up. If that one is out, this one
// may be unable to vote beside it, and a group of three that never had a quorum can't be moved.
func (p places) awaitsStranger(nodes []member.ID) (awaits bool) {
	for _, id := range nodes {
		if l := p.lane(); !l.Guard.VouchedBy(id) && !l.Health.HeardLately(id) && l.Health.Up(id) {
			l.Health.Probe(id)
			awaits = true
		}
	}
	return awaits
}

func (p places) Guess(group state.Group) []member.ID {
	if group != directory.Root {
		return p.planner().SystemVoters(directory.Hash(group), directory.MostVoters(group, p.catalog.Version()))
	}
	var nodes []member.ID
	for _, seed := range p.config.Seeds {
		nodes = append(nodes, member.IDOf(seed.Name))
	}
	for _, m := range p.catalog.Members() {
		if m.Kind == member.Regional && !slices.Contains(nodes, m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

func (p places) MetroRegionals() []member.ID { return p.planner().MetroRegionals() }

func (p places) KeepsCopies() bool { return p.planner().KeepsCopies() }

// VotersForLoad keeps a bulk call's new group at its entry, however busy the load makes that: its players will be there.
// It gives nil if the entry has no room, or may own nothing.
func (p places) VotersForLoad() []state.VoterID {
	if p.config.Policy == placement.Regional || p.lane().Table.Store.Voters > p.config.voters() {
		return nil
	}
	return p.BirthVoters(p.planner().BirthAt(p.mesh.Self))
}

func (p places) FirstEntry(group state.Group) (*directory.Entry, int64, *call.Error) {
	first, at, err := p.catalog.FirstEntry(group)
	if first != nil && p.catalog.Thinned(first.Config.Voters) {
		return nil, 0, call.Errorf(call.NoQuorum, "%q was minted for a disk that is lost or draining, and its nodes have yet to say whether it is unused", group)
	}
	return first, at, err
}

// Missing implements route.Places.
func (p places) Missing(group state.Group) {
	p.lane().Outside(func() { p.BearLapsed(group, p.FirstVoters, func() { p.lane().Router.Births++ }) })
}

// FirstRootConfig implements route.Places.
func (p places) FirstRootConfig(done func(number uint64)) {
	p.lane().Outside(func() { p.AskRootConfigs(func(number uint64) { p.lane().Later(func() { done(number) }) }) })
}

// Stranded finds out whether a group can never have a quorum again. Without every answer, it is taken to be sound.
func (p places) Stranded(group state.Group, done func(stranded bool)) {
	p.lane().Consult(directory.Get, &directory.Request{Group: group}, 0, func(entry *directory.Entry, _ *call.Error) {
		switch {
		case entry == nil || entry.Deleted():
			done(false)
		case p.lane().Router.Stranded(&entry.Config):
			done(true)
		default:
			p.NoneMayWin(group, &entry.Config, done)
		}
	})
}
