package repair

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// mostConsulted bounds the groups that the directory is asked about. Any more are taken to be as the disk shows them.
const mostConsulted = 1024

type configured struct {
	name   state.Group
	config state.Config
}

// StrandedWithout names the first groups that would never have a quorum again if a node's disk were retired too, and counts the rest.
// A disk that knows that it went back counts as none, since it may lack what only that one holds.
// One that has none already counts if the disk has a replica of it, since that may be the best to recover from.
// It looks at this lane's voters, and at the entries in its shards, whose groups may have no voter in reach. So a node may count a group twice.
func (rp *Repairer) StrandedWithout(node member.ID, done func(names []state.Group, more int)) {
	if !rp.mayNeed(node) {
		rp.Later(func() { done(nil, 0) })
		return
	}
	live, putBack := rp.unretired(), mutant.Zero("the gate counts on disks that went back", rp.Guard.PutBack(node))
	rp.find(func(_ state.Group, config *state.Config) bool {
		return !config.Quorum(func(voter state.VoterID) bool {
			return voter.Node != node && live(voter) && !slices.Contains(putBack, voter.Node)
		}) &&
			slices.ContainsFunc(config.Replicas(), func(voter state.VoterID) bool { return voter.Node == node && live(voter) }) &&
			(config.Quorum(live) || !mutant.On("a lost group's replica may go"))
	}, func(found []configured, more int) { done(namesOf(found), more) })
}

// Absence is a service.Absence, by the nodes' IDs.
type Absence struct {
	Nodes, Out           []member.ID
	Surveying            []member.ID `json:",omitempty"`
	Unvouched, Unreached map[member.ID][]member.ID
}

func (a Absence) apart(one, other member.ID) bool {
	return (slices.Contains(a.Unreached[one], other) || slices.Contains(a.Unreached[other], one)) && !mutant.On("voters that can't reach each other are counted on")
}

// Shortfall is StrandedWithout for an Absence. It also gives the voters of the groups that it names. Groups that are lost already don't count.
func (rp *Repairer) Shortfall(a Absence, done func(names []state.Group, more int, voters []member.ID)) {
	if !slices.Contains(a.Surveying, rp.Self) || mutant.On("a voter that awaits its survey is counted on") {
		rp.shortfall(a, nil, done)
		return
	}
	rp.Later(func() {
		var unable map[state.Group][]member.ID
		awaitsPeers := rp.Table.AwaitsPeers()
		rp.Table.ReadAside(func(disk env.Reader) {
			if unable = core.MissedBirths(disk); mutant.On("a voter that has missed a birth is counted on") {
				clear(unable)
			}
			eachVoter(disk, func(name state.Group, voter *core.Voter) {
				if awaitsPeers(name, voter) { // as any other node that is surveying may
					unable[name] = append(unable[name], a.Surveying...)
				}
			})
		}, func() { rp.shortfall(a, unable, done) })
	})
}

// shortfall takes, by group, some more nodes that can't be counted on.
func (rp *Repairer) shortfall(a Absence, unable map[state.Group][]member.ID, done func(names []state.Group, more int, voters []member.ID)) {
	live := rp.unretired()
	rp.find(func(name state.Group, config *state.Config) bool {
		hasOneOf := func(nodes []member.ID) bool {
			on := func(voter state.VoterID) bool { return slices.Contains(nodes, voter.Node) && live(voter) }
			return slices.ContainsFunc(config.Voters, on) || slices.ContainsFunc(config.Next(), on)
		}
		votes := func(voter state.VoterID) bool {
			return live(voter) && !slices.Contains(a.Nodes, voter.Node) && !slices.Contains(mutant.Zero("a node that is out is counted on", a.Out), voter.Node) &&
				!hasOneOf(a.Unvouched[voter.Node]) && !slices.Contains(unable[name], voter.Node)
		}
		leads := func(owner state.VoterID) bool {
			return votes(owner) && config.Quorum(func(voter state.VoterID) bool { return votes(voter) && !a.apart(owner.Node, voter.Node) })
		}
		backs := slices.Contains(a.Nodes, config.Backstop.Node) && live(config.Backstop) && !mutant.On("a group's last replica may go if it is a backstop")
		return (len(a.Nodes) == 0 || hasOneOf(a.Nodes) || backs || name == directory.Root || isShard(name)) &&
			!slices.ContainsFunc(config.Voters, leads) && !slices.ContainsFunc(config.Next(), leads) && config.Quorum(live)
	}, func(found []configured, more int) {
		var voters []member.ID
		for _, g := range found {
			voters = append(voters, state.Nodes(g.config.AllVoters())...)
		}
		done(namesOf(found), more, slices.Compact(slices.Sorted(slices.Values(voters))))
	})
}

// Failing lists the first groups, from a name on, whose voters in this lane keep something failed, whoever owns them.
func (rp *Repairer) Failing(from state.Group, limit int, done func([]service.FailingGroup)) {
	var groups []service.FailingGroup
	rp.Later(func() {
		rp.Table.ReadAside(func(disk env.Reader) {
			eachVoter(disk, func(name state.Group, voter *core.Voter) {
				if h := &voter.Header; h.Failing && !h.Deleted && name >= from && len(groups) < limit {
					groups = append(groups, service.FailingGroup{Group: name.Public(), Failed: 1}) // or more: its keys may be damaged, and aren't read
				}
			})
		}, func() { done(groups) })
	})
}

func namesOf(groups []configured) (names []state.Group) {
	for _, g := range groups {
		names = append(names, g.name)
	}
	return FirstOf(names, len(names))
}

// find searches this lane's voters and shards, beside its turns. It confirms the first groups that it finds, and counts the rest.
func (rp *Repairer) find(needs func(state.Group, *state.Config) bool, done func(found []configured, more int)) {
	var suspects []configured
	count := 0
	rp.Later(func() {
		rp.Table.ReadAside(func(disk env.Reader) {
			eachConfig(disk, func(name state.Group, config *state.Config) {
				if !needs(name, config) {
					return
				}
				if count++; count <= mostConsulted {
					suspects = append(suspects, configured{name, *config})
				}
			})
		}, func() {
			rp.confirm(suspects, needs, func(found []configured) { done(found, count-len(suspects)) })
		})
	})
}

// mayNeed spares most edges a search of their voters. The filter of fellows is whole only between searches, and knows nothing of shards' entries.
func (rp *Repairer) mayNeed(node member.ID) bool {
	m := rp.Catalog.Member(node)
	return m == nil || rp.Health.Regional() || rp.due || rp.passing || rp.Table.MayShareWith(state.VoterID{Node: node, Incarnation: m.Incarnation})
}

// Lost lists the first groups after a name that most disks of are retired, by this lane's voters and shards. Those may be behind.
func (rp *Repairer) Lost(after state.Group, limit int, done func([]state.Group)) {
	var names []state.Group
	live := rp.unretired()
	rp.Later(func() {
		rp.Table.ReadAside(func(disk env.Reader) {
			eachConfig(disk, func(name state.Group, config *state.Config) {
				if name > after && config.Number > 0 && !config.Quorum(live) {
					names = append(names, name)
				}
			})
			names = FirstOf(names, limit)
		}, func() { done(names) })
	})
}

// FirstOf gives so many of some names, in order and each once.
func FirstOf(names []state.Group, limit int) []state.Group {
	slices.Sort(names)
	names = slices.Compact(names)
	return slices.Clone(names[:min(len(names), limit)])
}

// unretired gives a test of voters, by the members as they are now, for any goroutine.
func (rp *Repairer) unretired() func(state.VoterID) bool {
	firstLive := map[member.ID]uint32{}
	for _, m := range rp.Catalog.Members() {
		firstLive[m.ID] = m.Incarnation
	}
	return func(voter state.VoterID) bool { return voter.Incarnation >= firstLive[voter.Node] }
}

// eachVoter includes those of deleted groups, which may have changes left for their feeds.
func eachVoter(disk env.Reader, visit func(state.Group, *core.Voter)) {
	disk.Scan(keyspace.Voter.Start(), keyspace.Voter.End(), func(key, value []byte) bool {
		var voter core.Voter
		if wire.Decode(value, &voter) == nil {
			visit(state.Group(key[1:]), &voter)
		}
		return true
	})
}

func eachConfig(disk env.Reader, visit func(state.Group, *state.Config)) {
	var shards []state.Slot
	eachVoter(disk, func(name state.Group, voter *core.Voter) {
		if visit(name, &voter.Header.Config); (name == directory.Root || isShard(name)) && !mutant.On("a removal overlooks the directory") {
			shards = append(shards, voter.Slot)
		}
	})
	for _, slot := range shards {
		directory.Entries(state.Values{Keys: slot.In(disk)}, func(name state.Group, entry *directory.Entry) { visit(name, &entry.Config) })
	}
}

// confirm leaves out the groups that the directory shows to have ended, or to have moved on: a replica may be far behind.
func (rp *Repairer) confirm(suspects []configured, needs func(state.Group, *state.Config) bool, done func([]configured)) {
	var found []configured
	left := len(suspects)
	if left == 0 {
		done(nil)
	}
	for _, g := range suspects {
		rp.Router.Consult(directory.Get, &directory.Request{Group: g.name}, 0, func(entry *directory.Entry, _ *call.Error) {
			if entry == nil || !entry.Deleted() && (entry.Config.Number <= g.config.Number || needs(g.name, &entry.Config)) {
				found = append(found, g)
			}
			if left--; left == 0 {
				done(found)
			}
		})
	}
}
