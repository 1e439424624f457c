// Package feed reports the committed writes of the functions that ask for it.
//
// A write adds its change to its group's backlog, in the same commit (record.go). The owner ships committed changes, those of
// many groups at once (ship.go), to the function's shards: system groups that each keep a log (shard.go), which readers page through (read.go).
// See change-feed.md and complete-feeds.md, in journal/decisions/messages-and-backups.
package feed

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// Feeder serves the groups that one lane owns.
type Feeder struct {
	*parts.Node
	owner  Owner
	policy Policies

	groups                 map[state.Group]*group
	queues                 map[string]*[service.FeedShards]queue // by function
	occupied               []*queue
	windows                [2]window // for the shards that took their last batch, and for the others
	backfill               backfill
	tenders                map[state.Group]*tender
	shipAt, tidyAt, tendAt time.Duration
	afterStart             func() // see restart.go
	scratch                []byte
	packer                 packer
}

// Owner is the way to change a group.
type Owner interface {
	// Change writes the group's next state, by way of Record, unless the group can't be written now.
	Change(r *core.Replica, change func(*state.Draft))
	// WhenIdle does work as soon as no slow write is running.
	WhenIdle(r *core.Replica, work func())
	// Drained says that the feed has all the changes of a deleted group.
	Drained(name state.Group)
}

// group is what a Feeder remembers of one that has lately had a backlog. To lose it only repeats changes.
// It outlasts the replica's eviction, or a node that is short of memory would never learn what it may ship, or drop.
type group struct {
	name  state.Group
	born  uint64
	queue *queue
	// Versions up to which the changes have committed, the shard has them, and the backlog lacks them.
	committed, shipped, dropped uint64
	waiting                     bool          // in its queue
	sleepAt, usedAt             time.Duration // when its wake is next put off, and when it was last looked up
}

// New makes a feeder. Audit sees to it that a group has an owner.
func New(node *parts.Node, owner Owner, policy Policies, sweeper *sweep.Sweeper, audit func(r *core.Replica, done func())) *Feeder {
	f := &Feeder{Node: node, owner: owner, policy: policy, tenders: map[state.Group]*tender{}, groups: map[state.Group]*group{}, queues: map[string]*[service.FeedShards]queue{}}
	f.backfill = backfill{Feeder: f, sweeper: sweeper, audit: audit}
	if pass := f.leftovers(audit); pass != nil {
		f.afterStart = func() { sweeper.Begin(pass) }
	}
	return f
}

// Feeds reports whether a group's writes are to be reported.
func (f *Feeder) Feeds(r *core.Replica) bool {
	d := f.Catalog.Current(r.Group.Public().Function)
	if d == nil || d.Version < r.Header.FunctionVersion { // the last writer knew better
		return r.Header.Backlog.Whole
	}
	return d.Manifest.Feed
}

// isComplete reports whether a group's changes must all reach the feed. An owner that has yet to hear of its code takes no chance.
func (f *Feeder) isComplete(r *core.Replica) bool {
	d := f.Catalog.Current(r.Group.Public().Function)
	return d == nil || d.Version < r.Header.FunctionVersion || len(d.Manifest.FeedReaders) > 0
}

// wasComplete reports whether a group's feed has been complete under the code that last wrote it, or since. It needs no date, and covers the platform's own writes.
func (f *Feeder) wasComplete(r *core.Replica) bool {
	versions, last := f.Catalog.Versions(r.Group.Public().Function), r.Header.FunctionVersion
	complete := func(d function.Deployment) bool { return len(d.Manifest.FeedReaders) > 0 }
	return last > 0 && last <= uint64(len(versions)) && slices.ContainsFunc(versions[last-1:], complete) && !mutant.On("a complete feed that was off stops no reader")
}

// missedSinceComplete reports whether a group's last write went unreported though a reader had been named: the feed was off again, or its owner hadn't heard.
// The parts of an import are dated too, but are reported at its end.
func (f *Feeder) missedSinceComplete(h *state.Header, name state.Group) bool {
	if !missed(h) || h.Importing {
		return false
	}
	versions := f.Catalog.Versions(name.Public().Function)
	first := function.FirstComplete(versions)
	if first == nil || mutant.On("a complete feed that was off stops no reader") {
		return false
	}
	paused := first.Version < h.FunctionVersion && h.FunctionVersion <= uint64(len(versions)) && !versions[h.FunctionVersion-1].Manifest.Feed
	late := h.WrittenAt.UnixMilli() > first.DeployedAt+function.ReaderGrace.Milliseconds()
	return paused && !mutant.On("a group from a feed's pause stops no reader") || late && !mutant.On("a write that is late for a deploy stops no reader")
}

// mayBeKnown reports whether a reader may have heard of a group, though its function may have no feed now.
func (f *Feeder) mayBeKnown(r *core.Replica) bool {
	return r.Header.Backlog != state.Backlog{} || EverOn(f.Catalog.Versions(r.Group.Public().Function))
}

// EverOn reports whether any of a function's versions has a feed.
func EverOn(versions []function.Deployment) bool {
	return slices.ContainsFunc(versions, func(d function.Deployment) bool { return d.Manifest.Feed })
}

func (f *Feeder) group(r *core.Replica) *group {
	g := f.groups[r.Group]
	if g == nil || g.born != r.Header.Born {
		g = &group{name: r.Group, born: r.Header.Born, queue: f.queueOf(r.Group)}
		f.groups[r.Group] = g
	}
	g.usedAt = f.Now()
	return g
}

// Tick sends the batches that are due, and forgets the groups that have left or gone quiet.
func (f *Feeder) Tick() {
	now := f.Now()
	if len(f.occupied) > 0 && now >= f.shipAt {
		f.shipAt = now + shipEvery
		f.shipAll()
		f.noteShipping()
	}
	if f.afterStart != nil && f.Time.Known() && !f.Health.Isolated() {
		f.afterStart()
		f.afterStart = nil
	}
	f.backfill.tick(now)
	f.tickTenders(now)
	if now >= f.tidyAt {
		f.tidyAt = now + linger
		maps.DeleteFunc(f.groups, func(_ state.Group, g *group) bool { return !g.waiting && now-g.usedAt > 2*linger })
	}
}
