// Package failures keeps track of the messages, timers and writes that have failed, and has them tried again after a deploy.
package failures

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// List lists the groups that this node owns and that keep failed messages or timers. Those may be idle for minutes
// between retries, so the list is what reports them, and what has them tried again after a deploy. The disk has a copy.
type List struct {
	*parts.Node
	sweeper *sweep.Sweeper

	counts map[state.Group]int64
	total  int64

	unchecked   []state.Group // may have failed under an earlier version than the present
	checks      int           // in flight
	checkAt     time.Duration
	countedAt   uint64 // the version of the catalog at which deployments was counted
	deployments int    // rises with each, and with each change of the endpoints

	searching, searchAgain bool // see searchOrphans
	probed                 []probedGroup
}

// A probedGroup keeps failures at another node. By the given time it is known whether that one is down.
type probedGroup struct {
	name state.Group
	at   time.Duration
}

// Check has a group's failures looked at, in case they are of an earlier version than the present.
func (f *List) Check(name state.Group) { f.unchecked = append(f.unchecked, name) }

// Open reads the list from the disk.
func Open(node *parts.Node, sweeper *sweep.Sweeper) *List {
	f := &List{Node: node, sweeper: sweeper, counts: map[state.Group]int64{}}
	f.scanFailing("", func(name state.Group, count int64) bool {
		f.counts[name] = count
		f.total += count
		return true
	})
	return f
}

func (f *List) scanFailing(from state.Group, visit func(state.Group, int64) bool) {
	f.Disk.Scan(keyspace.Failing.Key(string(from)), keyspace.Failing.End(), func(key, value []byte) bool {
		count, _ := binary.Varint(value)
		return visit(state.Group(key[1:]), count)
	})
}

// Stored hears that a voter has changed.
func (f *List) Stored(r *core.Replica) {
	if r.Header.Failing && !r.Header.Deleted && r.Promised.Owner == f.Self {
		f.setFailing(r.Group, state.FailedCount(r.Keys()))
	} else if f.total > 0 {
		f.setFailing(r.Group, 0)
	}
}

// Dropped hears that the node has deleted a voter.
func (f *List) Dropped(name state.Group) { f.setFailing(name, 0) }

func (f *List) setFailing(name state.Group, count int64) {
	old := f.counts[name]
	if count == old {
		return
	}
	if f.total += count - old; count == 0 {
		delete(f.counts, name)
		f.Disk.Delete(keyspace.Failing.Key(string(name)))
		return
	}
	f.counts[name] = count
	if f.Disk.Set(keyspace.Failing.Key(string(name)), binary.AppendVarint(nil, count)); old == 0 {
		f.Check(name) // it may have come from a node that had yet to hear of a deploy
	}
}

// Count is how many failed messages and timers the groups that this node owns keep.
func (f *List) Count() int64 { return f.total }

// Groups lists up to limit of those groups, in order, from one on.
func (f *List) Groups(from string, limit int) (groups []service.FailingGroup) {
	f.scanFailing(state.Group(from), func(name state.Group, count int64) bool {
		groups = append(groups, service.FailingGroup{Group: name.Public(), Failed: count})
		return len(groups) < limit
	})
	return groups
}

// Tick has the work that failed under an earlier version tried again.
func (f *List) Tick() {
	const checksAtOnce = 64
	if !f.Time.Known() || f.Now() < f.checkAt || mutant.On("deploy retries nothing") {
		return
	}
	deployments := f.deployments
	if f.countedAt != f.Links.CatalogVersion() {
		f.countedAt, deployments = f.Links.CatalogVersion(), len(f.Catalog.Functions())+int(f.Catalog.EndpointsVersion())
	}
	if deployments != f.deployments {
		f.searchAgain = f.deployments > 0 // or the node has only just started
		f.deployments, f.unchecked = deployments, nil
		f.scanFailing("", func(name state.Group, _ int64) bool {
			f.Check(name)
			return true
		})
	}
	if f.searchAgain && !f.searching {
		f.searchOrphans()
	}
	for ; len(f.probed) > 0 && f.probed[0].at <= f.Now(); f.probed = f.probed[1:] {
		f.Check(f.probed[0].name)
	}
	for n := 0; n < checksAtOnce && f.checks < f.Throttled(checksAtOnce) && len(f.unchecked) > 0; n++ {
		name := f.unchecked[0]
		f.unchecked = f.unchecked[1:]
		f.retryOutdated(name)
	}
}

// searchOrphans finds the groups that keep failures and that other nodes own, since one that is down hears of no deploy.
func (f *List) searchOrphans() {
	const verdictWithin = 2 * time.Second
	self := f.Self
	f.searching, f.searchAgain = true, false
	wanted := func(voter *core.Voter) bool {
		return voter.Header.Failing && !voter.Header.Deleted && voter.Promised.Owner != self
	}
	pass := &sweep.Pass{
		AtOnce: sweep.FewAtOnce, Sieve: func() func(*core.Voter) bool { return wanted },
		Pick: func(_ state.Group, voter *core.Voter) bool { return wanted(voter) },
		Start: func(g *core.Replica, done func()) {
			defer done()
			if !wanted(&g.Voter) {
				return
			}
			if owner := g.Leader().Owner; owner != 0 {
				f.Health.Probe(owner)
			}
			f.probed = append(f.probed, probedGroup{g.Group, f.Now() + verdictWithin})
		},
		End: func() { f.searching = false },
	}
	if names, known := f.Table.Failing(); known {
		pass.Among(names)
	}
	f.sweeper.Begin(pass)
}

func (f *List) retryOutdated(name state.Group) {
	r := f.Table.Get(name)
	if r == nil {
		f.setFailing(name, 0)
	}
	if orphan := r != nil && r.Header.Failing && f.Down(r.Leader().Owner); f.counts[name] == 0 && !orphan {
		return
	}
	if !r.Sound() && !mutant.On("damaged keys are searched") {
		f.checkAt = f.Now() + time.Second/4
		f.Check(name)
		return
	}
	found, outdated := false, f.Outdated(name)
	state.ScanFailed(r.Keys(), "", func(failed state.Failed) bool {
		found = outdated(failed)
		return !found
	})
	if !found && !state.RetriesArePutOff(r.Keys(), f.Time.Now().UnixMilli()) {
		return
	}
	f.checks++
	review, _ := json.Marshal(service.Review{Action: service.RetryOutdated}) // has nothing that could fail
	f.Router.Send(&route.Call{Group: name, Op: route.Review, Argument: review}, route.Options{}, func(a *route.Answer) {
		if f.checks--; a.Err != nil && !a.Deleted {
			f.checkAt = f.Now() + time.Second/4
			f.Check(name)
		}
	})
}
