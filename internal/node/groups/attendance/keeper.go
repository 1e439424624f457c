// Package attendance tells a function when players join and leave its groups.
//
// An entry sends a group a roll of the players who watch it there, every two seconds. The owner only remembers when it last heard of each (register.go).
// A player who is heard of and has no seat joins. One with a seat who isn't heard of for the grace leaves, whatever has become of her entry.
// Each of those is one write, which runs the function and changes the seat (calls.go). So they come by turns, once each, whoever owns the group.
// The other voters only see to it that a group with seats has an owner (this file). See journal/decisions/functions/attendance.md.
package attendance

import (
	"encoding/binary"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	visitPace = 250 * time.Millisecond
	probePace = time.Second
	// A voter asks for an owner this often with no verdict, since a handoff may have been lost.
	nudgePace = time.Minute
	// It does so within this time of a verdict. By then the group's callers have nearly always taken it to where they are.
	nudgeWithin = time.Second
	maxNudges   = 256
)

// Owner is what a Keeper asks of package groups.
type Owner interface {
	// Change writes, unless something is in the way.
	Change(*core.Replica, func(*state.Draft))
}

// A Keeper sees to the attended groups among one lane's voters. The disk lists those that have seats.
type Keeper struct {
	*parts.Node
	owner Owner
	calls route.Rooms

	groups  map[state.Group]*group
	inOrder []*group
	next    int           // to be visited
	owed    time.Duration // a visitPace for each visit
	nudges  int           // in flight

	// listened is a clock that stands while the node is paused, and so can hear no roll.
	listened, tickedAt time.Duration
	probed             map[member.ID]bool // in this period
}

type group struct {
	name     state.Group
	leader   member.ID // as the disk lists it, or zero if the group has no seats
	nudgeAt  time.Duration
	nudging  bool
	register *register // nil unless this node owns the group
}

// Open reads the list from the disk.
func Open(node *parts.Node, owner Owner) *Keeper {
	k := &Keeper{Node: node, owner: owner, calls: route.Rooms{Router: node.Router}, groups: map[state.Group]*group{}, probed: map[member.ID]bool{}, tickedAt: node.Now()}
	k.Disk.Scan(keyspace.Attended.Start(), keyspace.Attended.End(), func(key, value []byte) bool {
		if leader, _ := binary.Uvarint(value); !mutant.On("a restart forgets the attended groups") {
			k.group(state.Group(key[1:])).leader = member.ID(leader)
		}
		return true
	})
	return k
}

func (k *Keeper) group(name state.Group) *group {
	g := k.groups[name]
	if g == nil {
		g = &group{name: name, nudgeAt: k.Now() + nudgePace/2 + k.within(nudgePace)}
		k.groups[name], k.inOrder = g, append(k.inOrder, g)
	}
	return g
}

func (k *Keeper) within(d time.Duration) time.Duration { return time.Duration(k.Rand.Int64N(int64(d))) }

// Stored hears that a voter has changed.
func (k *Keeper) Stored(r *core.Replica) {
	if r.Header.Attended && !r.Header.Deleted {
		k.list(k.group(r.Group), r.Promised.Owner)
	} else {
		k.Dropped(r.Group)
	}
}

// Dropped hears that the node has deleted a voter.
func (k *Keeper) Dropped(name state.Group) {
	if g := k.groups[name]; g != nil {
		k.list(g, 0)
	}
}

func (k *Keeper) list(g *group, leader member.ID) {
	switch leader {
	case g.leader:
	case 0:
		k.Disk.Delete(keyspace.Attended.Key(string(g.name)))
	default:
		k.Disk.Set(keyspace.Attended.Key(string(g.name)), binary.AppendUvarint(nil, uint64(leader)))
	}
	g.leader = leader
}

// Tick visits its share of the groups.
func (k *Keeper) Tick() {
	now := k.Now()
	passed := min(now-k.tickedAt, visitPace)
	if now/probePace != k.tickedAt/probePace {
		clear(k.probed)
	}
	k.tickedAt, k.listened = now, k.listened+passed
	for k.owed += time.Duration(len(k.inOrder)) * passed; k.owed >= visitPace && len(k.inOrder) > 0; k.owed -= visitPace {
		k.next %= len(k.inOrder)
		if g := k.inOrder[k.next]; k.visit(g) {
			k.next++
		} else {
			last := len(k.inOrder) - 1
			k.inOrder[k.next], k.inOrder[last] = k.inOrder[last], nil
			k.inOrder = k.inOrder[:last]
			delete(k.groups, g.name)
		}
	}
}

// visit reports whether the group needs more visits.
func (k *Keeper) visit(g *group) bool {
	if g.leader == k.Self || g.register != nil {
		switch r := k.Table.Get(g.name); {
		case r != nil && r.Owns():
			k.review(g, r)
			return g.leader != 0 || g.register != nil
		case r != nil && r.Parting():
			return true
		}
		g.register = nil
	}
	if g.leader != 0 && !mutant.On("only an owner minds attendance") {
		k.wantOwner(g)
	}
	return g.leader != 0
}

// wantOwner is for a voter that doesn't own its group. The owner is often its players' entry too, and then no roll comes to take its place.
func (k *Keeper) wantOwner(g *group) {
	now := k.Now()
	if !k.probed[g.leader] {
		k.probed[g.leader] = true
		k.Health.Probe(g.leader)
	}
	if ownerless := g.leader == k.Self || k.Down(g.leader); ownerless && g.nudgeAt > now+nudgeWithin {
		g.nudgeAt = now + nudgeWithin/2 + k.within(nudgeWithin/2)
	}
	if now < g.nudgeAt || g.nudging || k.nudges >= k.Throttled(maxNudges) || k.Health.Returning() || k.Health.Isolated() {
		return
	}
	g.nudging = true
	k.nudges++
	k.send(g.name, nil, func(*route.Answer) {
		k.nudges--
		g.nudging, g.nudgeAt = false, k.Now()+nudgePace
	})
}
