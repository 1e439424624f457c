// Package outbox sends the messages that a node's groups have committed, each until its outcome is known.
package outbox

import (
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/state"
)

// Outbox serves the groups that one node owns.
type Outbox struct {
	*parts.Node
	owner    Owner
	failures *failures.List

	deliveries     deliveries
	lines          lines
	searches       []*Group      // for messages, that go on in later ticks
	rootFreshUntil time.Duration // see rootIsFresh
	readingRoot    bool

	waiting        map[state.Group]count
	forgetCountsAt time.Duration
	errands        errands
	allowances     allowances
	sponsoredCalls uint32
	sponsorships   []sponsorship
}

// Owner is the way to change a group.
type Owner interface {
	// Change writes the group's next state, unless the group can't be written now. If that lets a message leave, it calls Deliver.
	Change(r *core.Replica, change func(*state.Draft))
	// ChangeCounts is Change for the counts of messages, which a deleted group still has. Done may be nil.
	ChangeCounts(r *core.Replica, change func(*state.Draft), done func(ok bool))
	// Busy reports whether not even those can be changed now.
	Busy(r *core.Replica) bool
	// MaySend is false of a group that may have been recovered without this replica, and so have given its messages up.
	MaySend(r *core.Replica) bool
	// WhenIdle does work as soon as no slow write is running.
	WhenIdle(r *core.Replica, work func())
	// Sending gives what is kept for a replica here.
	Sending(r *core.Replica) *Group
}

// Group is what an Outbox keeps for a resident replica.
type Group struct {
	*core.Replica
	delivering   []state.Group
	lastReceiver state.Group // that the search has looked at
	laps         int8        // how often the search has yet to pass the last receiver
	searching    bool        // it is among the searches
	tidying      bool
	charged      map[state.Group]*allowance // for receivers that may yet turn out to exist
	untried      map[string]bool            // the keys of the requests that await a response, and were made in this term and not yet posted
}

// New makes an outbox.
func New(node *parts.Node, owner Owner, failed *failures.List) *Outbox {
	o := &Outbox{
		Node: node, owner: owner, failures: failed, deliveries: newDeliveries(node.Lanes), waiting: map[state.Group]count{}, errands: errands{},
		lines: lines{of: map[want]*line{}, joined: map[standing]time.Duration{}},
	}
	node.Table.Lines = o
	return o
}
