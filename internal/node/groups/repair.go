package groups

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	repairsAtOnce  = 64
	repairPause    = time.Second
	maxRepairPause = 30 * time.Second
	recheckEvery   = 15 * time.Second
)

// repairer makes passes over the node's seats for as long as any is in a group with a seat to replace.
type repairer struct {
	// AskStranded finds out from other nodes whether a group can never have a quorum again.
	AskStranded func(group state.Group, done func(stranded bool))

	due, passing bool
	passAt       time.Duration
	recheckAt    time.Duration
	pause        time.Duration
	rootGrown    bool
	found        int64          // by the last pass
	mine         int64          // of those, the ones that this node must see to
	remnants     strandedGroups // of which it has seats, and which count as neither
	stalled      bool           // the last pass found no fewer than the one before
}

// Repair starts a search for groups that are under strength.
func (s *Server) Repair() {
	s.scrub.again()
	s.CheckDomains()
}

// CheckDomains is Repair when no seat has been lost, but some may now be badly placed.
func (s *Server) CheckDomains() {
	s.due, s.found, s.stalled = true, 0, false
	s.entries.again()
	s.hurryRepair()
}

func (s *Server) hurryRepair() { s.passAt, s.pause = min(s.passAt, s.Now()+repairPause), repairPause }

// UnderStrength counts the groups that this node has yet to repair. It is at least one while the node is looking,
// or knows of a weak group that another should repair: that one may not think so.
func (s *Server) UnderStrength() int64 {
	if s.mine == 0 && (s.due || s.passing || s.entries.pending() || s.narrow || s.rootIsShort() || s.table.Damaged()) {
		return 1
	}
	return s.mine
}

// Remnants counts this node's seats in groups that can never have a quorum again.
func (s *Server) Remnants() int64 { return int64(s.remnants.count) }

// weak reports whether a seat should be replaced.
func (s *Server) weak(seat state.SeatID) bool {
	m := s.catalog.Member(seat.Node)
	return s.table.Retired(seat) || s.Health.Lost(seat.Node) || m != nil && m.Standing != member.Active
}

// misplaced reports whether a group has a seat to replace, or most of its seats in one domain though its owner could do better.
func (s *Server) misplaced(name state.Group, config *state.Config, owner member.ID) bool {
	return slices.ContainsFunc(config.Voters(), s.weak) || s.planner.Lopsided(state.Nodes(config.Seats), owner, name.System())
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

// recheckStranded takes back a finding that rested on an entry of the directory which was behind its group.
func (s *Server) recheckStranded() {
	if s.Now() < s.recheckAt || mutant.On("a group that was found lost stays so") {
		return
	}
	s.recheckAt = s.Now() + recheckEvery
	_, named := s.Stranded()
	for _, name := range named {
		s.AskStranded(state.Group(name), func(stranded bool) {
			if !stranded {
				s.CheckDomains()
			}
		})
	}
}

func (s *Server) tickRepair() {
	s.recheckStranded()
	if !s.due || s.passing || s.Now() < s.passAt {
		return
	}
	s.due, s.passing = false, true
	var found, mine int64
	var remnants strandedGroups
	s.sweeps = append(s.sweeps, &sweep{
		atOnce: repairsAtOnce, sieve: s.mayNeedRepair,
		pick: func(name state.Group, seat *core.Seat) bool {
			if h := &seat.Header; !s.misplaced(name, &h.Config, seat.Promised.Owner) && !movedUnlisted(h) {
				return false
			}
			if found++; s.router.Stranded(&seat.Header.Config) {
				return true
			} else if s.responsible(seat) {
				mine++
				s.mine = max(s.mine, mine)
				return true
			}
			// When nothing improves, this seat's idea of the owner may be what is wrong.
			return s.stalled
		},
		start: func(g *group, done func()) {
			name, counted := g.Group, !s.router.Stranded(&g.Header.Config) && s.responsible(&g.Seat)
			s.repair(g, func(stranded bool) {
				if stranded {
					found--
					if remnants.add(name); counted {
						mine = max(mine-1, 0)
					}
				}
				done()
			})
		},
		end: func() {
			s.stalled = s.found > 0 && found >= s.found
			if s.passing, s.found, s.mine, s.remnants = false, found, mine, remnants; s.stalled {
				s.pause = min(2*s.pause, maxRepairPause)
			}
			s.due, s.passAt = s.due || found > 0, s.Now()+s.pause
		},
	})
}

// repair wakes a group. Other nodes are asked whether it is stranded, since this seat may be out of date either way.
func (s *Server) repair(g *group, done func(stranded bool)) {
	name := g.Group
	touch := func(then func(*route.Answer)) {
		if s.stalled {
			s.audit(g, nil)
		}
		s.router.Send(&route.Call{Group: name, Op: route.Touch}, route.Options{}, then)
	}
	if !s.router.Stranded(&g.Header.Config) {
		touch(func(a *route.Answer) {
			if a.Err != nil && s.stalled {
				s.AskStranded(name, done)
			} else {
				done(false)
			}
		})
		return
	}
	g.Pins++
	s.AskStranded(name, func(stranded bool) {
		if g.Pins--; stranded {
			done(true)
		} else {
			touch(func(*route.Answer) { done(false) })
		}
	})
}
