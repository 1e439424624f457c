package groups

import (
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	repairsAtOnce     = 64
	afterSystemGroups = "$" + "\xff"
	repairPause       = time.Second
	maxRepairPause    = 30 * time.Second
)

// repairer makes passes over the node's seats for as long as any is in a group with a seat to replace.
type repairer struct {
	due, passing bool
	passAt       time.Duration
	pause        time.Duration
	rootGrown    bool
	unborn       bool  // the directory has yet to be searched for groups that no seat knows of
	found        int64 // by the last pass
	mine         int64 // of those, the ones that this node must see to
	stalled      bool  // the last pass found no fewer than the one before
}

// Repair starts a search for groups that are under strength.
func (s *Server) Repair() {
	s.due, s.unborn, s.found, s.stalled = true, true, 0, false
	s.scrub.again()
	s.hurryRepair()
}

func (s *Server) hurryRepair() { s.passAt, s.pause = min(s.passAt, s.Now()+repairPause), repairPause }

// UnderStrength counts the groups that this node has yet to repair. It is at least one while the node is looking,
// or knows of a weak group that another should repair: that one may not think so.
func (s *Server) UnderStrength() int64 {
	if s.mine == 0 && (s.due || s.passing || s.rootIsShort() || s.table.Damaged()) {
		return 1
	}
	return s.mine
}

// weak reports whether a seat should be replaced.
func (s *Server) weak(seat state.SeatID) bool {
	m := s.catalog.Member(seat.Node)
	return s.table.Retired(seat) || s.Health.Lost(seat.Node) || m != nil && m.Standing != member.Active
}

// rootIsShort reports whether this node founded a root that one lost disk could end,
// as it could until three regionals have joined and a config with all three has committed.
func (s *Server) rootIsShort() bool {
	if !s.rootGrown {
		r := s.table.Get(directory.Root)
		s.rootGrown = r == nil || len(r.Header.Config.Seats) >= 3 && r.Header.Settled()
	}
	return !s.rootGrown
}

// responsible reports whether this node owns a seat's group, or is next in line to an owner that is gone.
func (s *Server) responsible(seat *core.Seat) bool {
	owner, config := seat.Promised.Owner, &seat.Header.Config
	alive := slices.ContainsFunc(config.Voters(), func(v state.SeatID) bool { return v.Node == owner && s.table.Live(v) })
	return owner == s.Self || !alive && s.table.Successor(config, owner) == s.Self
}

func (s *Server) tickRepair() {
	if !s.due || s.passing || s.Now() < s.passAt {
		return
	}
	s.due, s.passing = false, true
	var found, mine int64
	s.sweeps = append(s.sweeps, &sweep{
		atOnce: repairsAtOnce, sieve: s.mayNeedRepair,
		pick: func(_ state.Group, seat *core.Seat) bool {
			if h := &seat.Header; !slices.ContainsFunc(h.Config.Voters(), s.weak) && !movedUnlisted(h) {
				return false
			}
			if found++; s.responsible(seat) {
				mine++
				s.mine = max(s.mine, mine)
				return true
			}
			// When nothing improves, this seat's idea of the owner may be what is wrong.
			return s.stalled
		},
		start: func(g *group, done func()) {
			if s.stalled {
				s.audit(g, nil)
			}
			s.router.Send(&route.Call{Group: g.Group, Op: route.Touch}, route.Options{}, func(*route.Answer) { done() })
		},
		end: func() {
			s.stalled = s.found > 0 && found >= s.found
			if s.passing, s.found, s.mine = false, found, mine; s.stalled {
				s.pause = min(2*s.pause, maxRepairPause)
			}
			s.due, s.passAt = s.due || found > 0, s.Now()+s.pause
			if found == 0 && s.unborn && !mutant.On("repair overlooks unborn groups") {
				s.repairUnborn()
			}
		},
	})
}

// repairUnborn wakes the groups whose first seats include a lost one. If the call that bore a group never reached it,
// it is on no disk but the directory's, and would otherwise lose one seat after another unseen.
func (s *Server) repairUnborn() {
	s.unborn, s.passing = false, true
	var weak []state.Group // of several shards, if each has few
	s.sweeps = append(s.sweeps, &sweep{
		atOnce: 1, below: afterSystemGroups,
		pick: func(name state.Group, seat *core.Seat) bool {
			return (name == directory.Root || name.Public().Function == directory.ShardFunction) &&
				(s.responsible(seat) || s.table.Successor(&seat.Header.Config, 0) == s.Self)
		},
		start: func(g *group, done func()) {
			if !g.Sound() {
				s.due, s.unborn = true, true
				s.Later(done)
				return
			}
			s.findWeakNewborns(g.Slot, func(found []state.Group) {
				var due []state.Group
				if weak = append(weak, found...); len(weak) >= repairsAtOnce {
					due, weak = weak, nil
				}
				s.touchEach(due, done)
			})
		},
		end: func() { s.touchEach(weak, func() { s.passing = false }) },
	})
}

func (s *Server) findWeakNewborns(shard state.Slot, done func([]state.Group)) {
	var weak []state.Group
	retired := s.frozen(s.table.Retired)
	s.table.ReadAside(func(disk env.Reader) {
		directory.Newborns(state.Values{Keys: shard.In(disk)}, func(name state.Group, entry *directory.Entry) {
			if slices.ContainsFunc(entry.Config.Seats, retired) {
				weak = append(weak, name)
			}
		})
	}, func() { done(weak) })
}

// touchEach goes a batch at a time: a shard may have a thousand such groups, and the node counts as repairing until the last.
func (s *Server) touchEach(groups []state.Group, done func()) {
	if len(groups) == 0 {
		s.Later(done)
		return
	}
	batch := groups[:min(len(groups), s.throttled(repairsAtOnce/2))]
	left := len(batch)
	for _, name := range batch {
		// Most are alive, and their owners are repairing them already.
		s.router.Send(&route.Call{Group: name, Op: route.Touch, Lazy: true}, route.Options{Bulk: true}, func(a *route.Answer) {
			if a.Err != nil && !a.Deleted {
				s.due, s.unborn = true, true
			}
			if left--; left == 0 {
				s.touchEach(groups[len(batch):], done)
			}
		})
	}
}
