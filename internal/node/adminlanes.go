package node

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/repair"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// adminLanes implements admin.Lanes: it takes each question to the lanes that can answer it.
type adminLanes struct{ node *Node }

func (a adminLanes) Send(c *route.Call, options route.Options, done func(*route.Answer)) {
	a.node.send(c, options, done)
}

func (a adminLanes) Consult(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error)) {
	a.node.laneOf(directory.Parent(request.Group)).Consult(method, request, timeout, done)
}

func (a adminLanes) Resolve(group call.Group, caller call.Caller, done func(*call.Error)) {
	a.node.anyLane().Invoker.Resolve(group, "", caller, call.DefaultTimeout, done)
}

func (a adminLanes) Remains(group state.Group, done func([]byte, *call.Error)) {
	a.node.anyLane().Router.Remains(group, done)
}

func (a adminLanes) FindStranded(group state.Group, done func(bool)) {
	places{Node: a.node}.Stranded(group, done)
}

func (a adminLanes) Untimely(doubt clustertime.Doubt) *call.Error {
	return a.node.anyLane().Invoker.Untimely(doubt).Err
}

func (a adminLanes) KnowsRoute(group state.Group) bool {
	return new(a.node.laneOf(group).Router.Route(group)).Known()
}

func (a adminLanes) Forget(group state.Group) { a.node.laneOf(group).Router.Forget(group) }

func (a adminLanes) Retired(voter state.VoterID) bool { return a.node.anyLane().Table.Retired(voter) }

func (a adminLanes) Stranded(config *state.Config) bool {
	return a.node.anyLane().Router.Stranded(config)
}

func (a adminLanes) MayVoteAmong(voters []state.VoterID) bool {
	return a.node.anyLane().Table.MayVoteAmong(voters)
}

func (a adminLanes) Voters() int64 { return a.node.census().Voters }

func (a adminLanes) Unlisted(function string) []state.Group {
	if mutant.On("only the first lane answers a roll call") {
		return a.node.anyLane().Table.Unlisted(function)
	}
	return gather(a.node, func(l *lane.Lane) []state.Group { return l.Table.Unlisted(function) })
}

func (a adminLanes) FailingGroups(from string, limit int) []service.FailingGroup {
	return gather(a.node, func(l *lane.Lane) []service.FailingGroup { return l.Groups.Failures.Groups(from, limit) })
}

func (a adminLanes) Vacated(node member.ID, revision uint32) bool {
	return !slices.ContainsFunc(a.node.lanes, func(l *lane.Lane) bool { return !l.Groups.Repairs.Vacated(node, revision) })
}

func (a adminLanes) StrandedWithout(node member.ID, done func(names []state.Group, more int)) {
	a.search(func(rp *repair.Repairer, found func([]state.Group, int)) { rp.StrandedWithout(node, found) }, done)
}

func (a adminLanes) Shortfall(supposed repair.Absence, done func(names []state.Group, more int, voters []member.ID)) {
	var all []member.ID
	a.search(func(rp *repair.Repairer, found func([]state.Group, int)) {
		rp.Shortfall(supposed, func(names []state.Group, more int, voters []member.ID) {
			rp.Outside(func() { all = append(all, voters...) })
			found(names, more)
		})
	}, func(names []state.Group, more int) { done(names, more, all) })
}

func (a adminLanes) FailingVoters(from state.Group, limit int, done func([]service.FailingGroup)) {
	var all []service.FailingGroup
	a.search(func(rp *repair.Repairer, found func([]state.Group, int)) {
		rp.Failing(from, limit, func(groups []service.FailingGroup) {
			rp.Outside(func() { all = append(all, groups...) })
			found(nil, 0)
		})
	}, func([]state.Group, int) { done(all) })
}

func (a adminLanes) Lost(after state.Group, limit int, done func([]state.Group)) {
	a.search(func(rp *repair.Repairer, found func([]state.Group, int)) {
		rp.Lost(after, limit, func(names []state.Group) { found(names, 0) })
	}, func(lost []state.Group, _ int) { done(repair.FirstOf(lost, limit)) })
}

// search joins what each lane's repairer finds.
func (a adminLanes) search(each func(_ *repair.Repairer, found func([]state.Group, int)), done func(names []state.Group, more int)) {
	var all []state.Group
	unnamed, awaited := 0, len(a.node.lanes)
	for _, l := range a.node.allLanes() {
		each(l.Groups.Repairs, func(names []state.Group, more int) {
			l.Outside(func() {
				all, unnamed, awaited = append(all, names...), unnamed+more, awaited-1
				if awaited == 0 {
					done(all, unnamed)
				}
			})
		})
	}
}

func (a adminLanes) table(group state.Group) *core.Table { return a.node.laneOf(group).Table }

func (a adminLanes) OwnsRoot() bool {
	root := a.table(directory.Root).Get(directory.Root)
	return root != nil && root.Owns()
}

func (a adminLanes) OwnsResidentRoot() bool {
	root := a.table(directory.Root).Resident(directory.Root)
	return root != nil && root.Owns()
}

func (a adminLanes) HasLeftRoot() bool { return a.table(directory.Root).HasLeftRoot() }

func (a adminLanes) LeftRootAt() uint64 { return a.table(directory.Root).LeftRootAt() }

func (a adminLanes) Peek(group state.Group, visit func(*core.Voter)) {
	a.table(group).Peek(group, visit)
}

func (a adminLanes) Holding(group state.Group) *core.Holding { return a.table(group).Holding(group) }

func (a adminLanes) HoldBlank(group state.Group, last state.Header) {
	a.table(group).HoldBlank(group, last)
}

func (a adminLanes) Release(group state.Group, config state.Config, nodes []member.ID) {
	a.table(group).Release(group, config, nodes)
}
