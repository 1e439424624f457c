package repair

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/sweep"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

const (
	repairsAtOnce = 64
	recheckEvery  = 15 * time.Second
)

// search is the state of the passes that look for weak groups. One follows each piece of news, and gives those that it finds an errand (mend.go).
type search struct {
	due, passing bool
	passAt       time.Duration // a rest as long as the last
	recheckAt    time.Duration
	rootGrown    bool
}

// Repair starts a search for groups that are under strength.
func (rp *Repairer) Repair() {
	rp.replicaGC.again()
	rp.CheckDomains()
}

// CheckDomains is Repair when no voter has been lost, but some may now be badly placed.
func (rp *Repairer) CheckDomains() {
	rp.due = true
	rp.entries.again()
}

func (rp *Repairer) repairing() bool { return rp.due || rp.passing || rp.known() > 0 && !rp.stalled() }

// UnderStrength counts the groups that this node has yet to repair. It is at least one while the node is looking,
// or knows of a weak group that another should repair: that one may not think so.
func UnderStrength(lanes ...*Repairer) int64 {
	var mine, least int64
	for _, rp := range lanes {
		mine += int64(rp.urgent.Len() + rp.patient.Len())
		if rp.due || rp.passing || rp.others.Len() > 0 || rp.entries.pending() || rp.narrow || rp.RootIsShort() || rp.Table.Damaged() {
			least = 1
		}
	}
	return max(mine, least)
}

// Remnants counts this node's voters in groups that can never have a quorum again.
func (rp *Repairer) Remnants() int64 { return int64(len(rp.remnants)) }

// weak reports whether a voter should be replaced.
func (rp *Repairer) weak(voter state.VoterID) bool {
	return rp.unlisted(voter) || rp.Health.Lost(voter.Node)
}

// unlisted is weak by the catalog, which all nodes come to share.
func (rp *Repairer) unlisted(voter state.VoterID) bool {
	m := rp.Catalog.Member(voter.Node)
	return rp.Table.Retired(voter) || m != nil && m.Standing != member.Active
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
	if !rp.due || rp.passing || rp.Now() < rp.passAt {
		return
	}
	rp.due, rp.passing, rp.departed = false, true, nil
	rp.Table.ForgetFellows()
	for _, line := range rp.lines() {
		line.Clear()
	}
	suspect, began := rp.mayNeedRepair(), rp.Now()
	rp.sweeper.Begin(&sweep.Pass{
		AtOnce: 1, Sieve: func() func(*core.Voter) bool { return suspect },
		Pick: func(name state.Group, voter *core.Voter) bool {
			rp.enlist(name, voter)
			return false
		},
		End: func() { rp.passing, rp.passAt, rp.progressAt = false, 2*rp.Now()-began, rp.Now() },
	})
	for _, name := range slices.Sorted(maps.Keys(rp.remnants)) {
		rp.urgent.Add(name, 0)
	}
}
