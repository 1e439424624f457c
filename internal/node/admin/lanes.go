package admin

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/repair"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// Lanes is all that the Service asks of the node's lanes. It knows neither how many there are, nor which has a group.
type Lanes interface {
	Calls
	Disks
	Replicas
}

// Calls reach groups, wherever those are.
type Calls interface {
	// Send gets an answer to one of the node's own calls.
	Send(c *route.Call, options route.Options, done func(*route.Answer))
	// Consult runs a directory method for a group.
	Consult(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error))
	// Resolve checks a group's name, and makes sure that its function is deployed.
	Resolve(group call.Group, caller call.Caller, done func(*call.Error))
	// Remains gives an archive of a deleted group's message counts.
	Remains(group state.Group, done func([]byte, *call.Error))
	// FindStranded finds out whether a group can never have a quorum again.
	FindStranded(group state.Group, done func(stranded bool))
	// Untimely is the refusal of a call that needs the time.
	Untimely(clustertime.Doubt) *call.Error
	// KnowsRoute reports whether the node has a hint of a group's owner, and Forget drops that.
	KnowsRoute(state.Group) bool
	Forget(state.Group)
}

// Disks are questions that every lane would answer alike.
type Disks interface {
	// Retired reports whether a voter's disk has been given up.
	Retired(state.VoterID) bool
	// Stranded reports whether too many of a config's disks have been.
	Stranded(*state.Config) bool
	// MayVoteAmong reports whether enough of some voters have vouched for this node's disk.
	MayVoteAmong([]state.VoterID) bool
}

// Replicas are this node's own.
type Replicas interface {
	// Voters counts those that vote.
	Voters() int64
	// Unlisted gives a function's groups, or all, that the directory may not have heard of.
	Unlisted(function string) []state.Group
	// FailingGroups gives at least the first limit groups that keep something failed, in no order.
	FailingGroups(from string, limit int) []service.FailingGroup
	// Vacated reports whether nothing here counts on a draining node.
	Vacated(node member.ID, revision uint32) bool
	// StrandedWithout finds the groups that would lose their majority with a node's disk. It names some, and counts the rest.
	StrandedWithout(node member.ID, done func(names []state.Group, more int))
	// Shortfall finds those that would have none in an absence, and their voters.
	Shortfall(supposed repair.Absence, done func(names []state.Group, more int, voters []member.ID))
	// FailingVoters is FailingGroups for the groups that others own too.
	FailingVoters(from state.Group, limit int, done func([]service.FailingGroup))
	// Lost gives a page of the groups that have lost it already.
	Lost(after state.Group, limit int, done func([]state.Group))

	// OwnsRoot may read the disk, and OwnsResidentRoot never does.
	OwnsRoot() bool
	OwnsResidentRoot() bool

	// These are core.Table's.
	HasLeftRoot() bool
	LeftRootAt() (config uint64)
	Peek(group state.Group, visit func(*core.Voter))
	Holding(state.Group) *core.Holding
	HoldBlank(group state.Group, last state.Header)
	Release(group state.Group, config state.Config, nodes []member.ID)
}
