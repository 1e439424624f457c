package repair

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/sweep"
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

// search is the state of the passes that look for weak groups.
type search struct {
	due, passing bool
	passAt       time.Duration
	recheckAt    time.Duration
	pause        time.Duration
	rootGrown    bool
	found        int64                // by the last pass
	mine         int64                // of those, the ones that this node must see to
	remnants     strandedGroups       // of which it has voters, and which count as neither
	isRemnant    map[state.Group]bool // by the last pass
	stalled      bool                 // the last pass found no fewer than the one before
}

// Repair starts a search for groups that are under strength.
func (rp *Repairer) Repair() {
	rp.replicaGC.again()
	rp.CheckDomains()
}

// CheckDomains is Repair when no voter has been lost, but some may now be badly placed.
func (rp *Repairer) CheckDomains() {
	rp.due, rp.found, rp.stalled = true, 0, false
	rp.entries.again()
	rp.hurryRepair()
}

func (rp *Repairer) hurryRepair() {
	rp.passAt, rp.pause, rp.backlog.recountAt = min(rp.passAt, rp.Now()+repairPause), repairPause, 0
}

func (rp *Repairer) repairing() bool { return (rp.due || rp.passing) && !rp.stalled }

// UnderStrength counts the groups that this node has yet to repair. It is at least one while the node is looking,
// or knows of a weak group that another should repair: that one may not think so.
func UnderStrength(lanes ...*Repairer) int64 {
	var mine, least int64
	for _, rp := range lanes {
		if mine += rp.mine; rp.due || rp.passing || rp.entries.pending() || rp.narrow || rp.RootIsShort() || rp.Table.Damaged() {
			least = 1
		}
	}
	return max(mine, least)
}

// Remnants counts this node's voters in groups that can never have a quorum again.
func (rp *Repairer) Remnants() int64 { return int64(rp.remnants.count) }

// weak reports whether a voter should be replaced.
func (rp *Repairer) weak(voter state.VoterID) bool {
	m := rp.Catalog.Member(voter.Node)
	return rp.Table.Retired(voter) || rp.Health.Lost(voter.Node) || m != nil && m.Standing != member.Active
}

// misplaced reports whether a group has a voter to replace, or most of its voters in one domain though its owner could do better.
func (rp *Repairer) misplaced(name state.Group, config *state.Config, owner member.ID) bool {
	return slices.ContainsFunc(config.Replicas(), rp.weak) || rp.Planner.Lopsided(state.Nodes(config.Voters), owner, name.System())
}

// RootIsShort reports whether this node founded a root that one lost disk could end,
// as it could until three regionals have joined and a config with all three has committed.
func (rp *Repairer) RootIsShort() bool {
	if !rp.rootGrown {
		r := rp.Table.Get(directory.Root)
		rp.rootGrown = r == nil || len(r.Header.Config.Voters) >= 3 && r.Header.Settled()
	}
	return !rp.rootGrown
}

// responsible reports whether this node owns a voter's group, or is next in line to an owner that is gone.
func (rp *Repairer) responsible(voter *core.Voter) bool {
	owner, config := voter.Promised.Owner, &voter.Header.Config
	alive := slices.ContainsFunc(config.AllVoters(), func(v state.VoterID) bool { return v.Node == owner && rp.Table.Live(v) })
	return owner == rp.Self || !alive && rp.Table.Successor(config, owner) == rp.Self
}

// recheckStranded takes back a finding that rested on an entry of the directory which was behind its group.
func (rp *Repairer) recheckStranded() {
	if rp.Now() < rp.recheckAt || mutant.On("a group that was found lost stays so") {
		return
	}
	rp.recheckAt = rp.Now() + recheckEvery
	_, named := Stranded(rp)
	for _, name := range named {
		rp.AskStranded(state.Group(name), func(stranded bool) {
			if !stranded {
				rp.CheckDomains()
			}
		})
	}
}

func (rp *Repairer) tickRepair() {
	rp.recheckStranded()
	if !rp.due || rp.passing || rp.Now() < rp.passAt || rp.Now() < rp.backlog.recountAt && rp.HasCallers() {
		return
	}
	rp.due, rp.passing, rp.departed = false, true, nil
	rp.Table.ForgetFellows()
	suspect := rp.mayNeedRepair()
	var found, mine, waiting int64
	var backlog []state.Group
	rp.backlog.recountAt = -1
	var remnants strandedGroups
	isRemnant := map[state.Group]bool{}
	rp.sweeper.Begin(&sweep.Pass{
		AtOnce: repairsAtOnce, Sieve: func() func(*core.Voter) bool { return suspect },
		Pick: func(name state.Group, voter *core.Voter) bool {
			if h := &voter.Header; !rp.misplaced(name, &h.Config, voter.Promised.Owner) && !movedUnlisted(h) {
				return false
			}
			if found++; rp.seemsStranded(name, voter) {
				return true
			}
			responsible := rp.responsible(voter)
			if responsible {
				mine++
				rp.mine = max(rp.mine, mine)
			}
			// When nothing improves, this voter's idea of the owner may be what is wrong.
			wanted := responsible || rp.stalled
			if !rp.MayWait(name, &voter.Header.Config, voter.Promised.Owner) {
				return wanted
			}
			if waiting++; wanted {
				backlog = append(backlog, name)
			}
			return false
		},
		Start: func(g *core.Replica, done func()) {
			name, counted := g.Group, !rp.seemsStranded(g.Group, &g.Voter) && rp.responsible(&g.Voter)
			rp.repair(g, false, func(stranded bool) {
				if stranded {
					found, isRemnant[name] = found-1, true
					if remnants.add(name); counted {
						mine = max(mine-1, 0)
					}
				}
				done()
			})
		},
		End: func() {
			rp.stalled, rp.isRemnant = rp.found > 0 && found >= rp.found, isRemnant
			if rp.passing, rp.found, rp.mine, rp.remnants = false, found, mine, remnants; rp.stalled {
				rp.pause = min(2*rp.pause, maxRepairPause)
			}
			rp.due, rp.passAt = rp.due || found > 0, rp.Now()+rp.pause
			rp.backlog.refill(backlog, waiting, rp.Now())
		},
	})
}

// seemsStranded goes by the last pass too, since a voter that has missed its group's last config takes several to find that out.
func (rp *Repairer) seemsStranded(name state.Group, voter *core.Voter) bool {
	return rp.isRemnant[name] || rp.Router.Stranded(&voter.Header.Config)
}

// repair wakes a group. Other nodes are asked whether it is stranded, since this voter may be out of date either way.
func (rp *Repairer) repair(g *core.Replica, lazy bool, done func(stranded bool)) {
	name := g.Group
	touch := func(then func(*route.Answer)) {
		if rp.stalled {
			rp.audit(g, nil)
		}
		rp.Router.Send(&route.Call{Group: name, Op: route.Touch, Lazy: lazy}, route.Options{}, then)
	}
	if !rp.seemsStranded(name, &g.Voter) {
		touch(func(a *route.Answer) {
			if a.Err != nil && rp.stalled {
				rp.AskStranded(name, done)
			} else {
				done(false)
			}
		})
		return
	}
	g.Pins++
	rp.AskStranded(name, func(stranded bool) {
		if g.Pins--; stranded {
			done(true)
		} else {
			touch(func(*route.Answer) { done(false) })
		}
	})
}
