package groups

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// failing lists the groups that this node owns and that keep failed letters or timers. Those may be idle for minutes
// between retries, so the list is what reports them, and what has them tried again after a deploy. The disk has a copy.
type failing struct {
	counts map[state.Group]int64
	total  int64

	unchecked   []state.Group // may have failed under an earlier version than the present
	checks      int           // in flight
	checkAt     time.Duration
	catalog     uint64 // the version at which deployments was counted
	deployments int

	searching, searchAgain bool // see searchOrphans
	probed                 []probedGroup
}

// A probedGroup keeps failures at another node. By the given time it is known whether that one is down.
type probedGroup struct {
	name state.Group
	at   time.Duration
}

func (f *failing) check(name state.Group) { f.unchecked = append(f.unchecked, name) }

func (s *Server) openFailing() {
	s.failing.counts = map[state.Group]int64{}
	s.scanFailing("", func(name state.Group, count int64) bool {
		s.failing.counts[name] = count
		s.failing.total += count
		return true
	})
}

func (s *Server) scanFailing(from state.Group, visit func(state.Group, int64) bool) {
	s.Disk.Scan(keyspace.Failing.Key(string(from)), keyspace.Failing.End(), func(key, value []byte) bool {
		count, _ := binary.Varint(value)
		return visit(state.Group(key[1:]), count)
	})
}

// Stored implements core.Listener.
func (s *Server) Stored(r *core.Replica) {
	s.noteTime(r)
	if r.Header.Failing && !r.Header.Deleted && r.Promised.Owner == s.Self {
		s.setFailing(r.Group, state.FailedCount(r.Keys()))
	} else if s.failing.total > 0 {
		s.setFailing(r.Group, 0)
	}
}

func (s *Server) setFailing(name state.Group, count int64) {
	f := &s.failing
	old := f.counts[name]
	if count == old {
		return
	}
	if f.total += count - old; count == 0 {
		delete(f.counts, name)
		s.Disk.Delete(keyspace.Failing.Key(string(name)))
		return
	}
	f.counts[name] = count
	if s.Disk.Set(keyspace.Failing.Key(string(name)), binary.AppendVarint(nil, count)); old == 0 {
		f.check(name) // it may have come from a node that had yet to hear of a deploy
	}
}

// FailedCount is how many failed letters and timers the groups that this node owns keep.
func (s *Server) FailedCount() int64 { return s.failing.total }

// FailingGroups lists up to limit of those groups, in order, from one on.
func (s *Server) FailingGroups(from string, limit int) (groups []service.FailingGroup) {
	s.scanFailing(state.Group(from), func(name state.Group, count int64) bool {
		groups = append(groups, service.FailingGroup{Group: name.Public(), Failed: count})
		return len(groups) < limit
	})
	return groups
}

// tickFailing has the work that failed under an earlier version tried again.
func (s *Server) tickFailing() {
	const checksAtOnce = 64
	f := &s.failing
	if !s.Health.TimeKnown() || s.Now() < f.checkAt || mutant.On("deploy retries nothing") {
		return
	}
	deployments := f.deployments
	if f.catalog != s.Links.CatalogVersion {
		f.catalog, deployments = s.Links.CatalogVersion, len(s.catalog.Functions())
	}
	if deployments != f.deployments {
		f.searchAgain = f.deployments > 0 // or the node has only just started
		f.deployments, f.unchecked = deployments, nil
		s.scanFailing("", func(name state.Group, _ int64) bool {
			f.check(name)
			return true
		})
	}
	if f.searchAgain && !f.searching {
		s.searchOrphans()
	}
	for ; len(f.probed) > 0 && f.probed[0].at <= s.Now(); f.probed = f.probed[1:] {
		f.check(f.probed[0].name)
	}
	for n := 0; n < checksAtOnce && f.checks < s.throttled(checksAtOnce) && len(f.unchecked) > 0; n++ {
		name := f.unchecked[0]
		f.unchecked = f.unchecked[1:]
		s.retryOutdated(name)
	}
}

// searchOrphans finds the groups that keep failures and that other nodes own, since one that is down hears of no deploy.
func (s *Server) searchOrphans() {
	const verdictWithin = 2 * time.Second
	f, self := &s.failing, s.Self
	f.searching, f.searchAgain = true, false
	wanted := func(seat *core.Seat) bool {
		return seat.Header.Failing && !seat.Header.Deleted && seat.Promised.Owner != self
	}
	s.sweeps = append(s.sweeps, &sweep{
		atOnce: auditsAtOnce, sieve: func() func(*core.Seat) bool { return wanted },
		pick: func(_ state.Group, seat *core.Seat) bool { return wanted(seat) },
		start: func(g *group, done func()) {
			if owner := g.Leader().Owner; owner != 0 {
				s.Health.Probe(owner)
			}
			f.probed = append(f.probed, probedGroup{g.Group, s.Now() + verdictWithin})
			done()
		},
		end: func() { f.searching = false },
	})
}

func (s *Server) retryOutdated(name state.Group) {
	f, r := &s.failing, s.table.Get(name)
	if r == nil {
		s.setFailing(name, 0)
	}
	if orphan := r != nil && r.Header.Failing && s.down(r.Leader().Owner); f.counts[name] == 0 && !orphan {
		return
	}
	if !r.Sound() && !mutant.On("damaged keys are searched") {
		f.checkAt = s.Now() + time.Second/4
		f.check(name)
		return
	}
	found, outdated := false, s.outdated(name)
	state.ScanFailed(r.Keys(), "", func(failed state.Failed) bool {
		found = outdated(failed)
		return !found
	})
	if !found && !state.RetriesArePutOff(r.Keys(), s.Health.Time().UnixMilli()) {
		return
	}
	f.checks++
	review, _ := json.Marshal(service.Review{Action: service.RetryOutdated}) // has nothing that could fail
	s.router.Send(&route.Call{Group: name, Op: route.Review, Argument: review}, route.Options{}, func(a *route.Answer) {
		if f.checks--; a.Err != nil && !a.Deleted {
			f.checkAt = s.Now() + time.Second/4
			f.check(name)
		}
	})
}
