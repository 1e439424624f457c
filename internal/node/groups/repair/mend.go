package repair

import (
	"slices"
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	// A regional is a replica of every group that some thirty edges own. Repaired at full speed, those take all that the edges have,
	// for a loss that each group can well bear. See journal/decisions/outages/repairs-yield.md.
	urgentPerSecond, patientPerSecond = 64_000, 1600
	touchAnywayFrom                   = 3 // tries, since the voter's config may be out of date
	stalledAfter                      = 2 * time.Second
)

// mending is the weak groups that this node knows of. An errand ends when its voter is stored with a sound config.
type mending struct {
	urgent, patient *errands.Line // that this node is responsible for
	// others are left alone while any get repaired. If none does, this voter's idea of the owner may be what is wrong.
	others     *errands.Line
	progressAt time.Duration
	remnants   map[state.Group]bool // can never have a quorum again, and count as none of those
}

func (rp *Repairer) openLines() {
	open := func(perSecond int, lazy bool, ready func() bool) *errands.Line {
		return rp.Errands.Open(&errands.Line{
			PerSecond: perSecond, AtOnce: repairsAtOnce,
			Ready: func() bool { return rp.Table.Changes() < parts.MaxChanges/2 && !rp.Crowded() && ready() },
			Do:    func(name state.Group, tries int, end func(bool)) { rp.mend(name, tries, lazy, end) },
		})
	}
	rp.urgent = open(urgentPerSecond, false, func() bool { return true })
	rp.patient = open(patientPerSecond, true, func() bool { return !rp.urgent.Behind() })
	rp.others = open(patientPerSecond, true, rp.stalled)
	rp.entries.wakes = rp.Errands.Open(&errands.Line{PerSecond: urgentPerSecond, AtOnce: repairsAtOnce / 2, Do: rp.wakeListed})
	rp.remnants = map[state.Group]bool{}
}

func (m *mending) lines() [3]*errands.Line { return [...]*errands.Line{m.urgent, m.patient, m.others} }

func (m *mending) known() int { return m.urgent.Len() + m.patient.Len() + m.others.Len() }

func (rp *Repairer) stalled() bool { return !rp.passing && rp.Now()-rp.progressAt > stalledAfter }

func (rp *Repairer) needsRepair(name state.Group, voter *core.Voter) bool {
	return rp.misplaced(name, &voter.Header.Config, voter.Promised.Owner) || movedUnlisted(&voter.Header)
}

// enlist gives a voter's group an errand if it is weak.
func (rp *Repairer) enlist(name state.Group, voter *core.Voter) {
	switch {
	case !rp.needsRepair(name, voter) || rp.urgent.Has(name):
	case rp.seemsStranded(name, voter):
		rp.urgent.Add(name, 0)
	case !rp.responsible(voter):
		rp.others.Add(name, 0)
	case rp.MayWait(name, &voter.Header.Config, voter.Promised.Owner):
		rp.patient.Add(name, 0)
	default:
		rp.patient.Drop(name)
		rp.urgent.Add(name, 0)
	}
}

// Stored hears that a voter has changed.
func (rp *Repairer) Stored(r *core.Replica) {
	listed := rp.urgent.Has(r.Group) || rp.patient.Has(r.Group) || rp.others.Has(r.Group) || rp.remnants[r.Group]
	if listed && !rp.needsRepair(r.Group, &r.Voter) {
		rp.Dropped(r.Group)
	}
}

// Dropped hears that a voter has been deleted.
func (rp *Repairer) Dropped(name state.Group) {
	delete(rp.remnants, name)
	for _, line := range rp.lines() {
		if had, begun := line.Drop(name); had && (line != rp.others || !begun) {
			rp.progressAt = rp.Now()
		}
	}
}

// strandedRemnants counts the remnants, and names the first.
func (rp *Repairer) strandedRemnants() (found strandedGroups) {
	found.count = len(rp.remnants)
	for name := range rp.remnants { // which may be too many to sort at each status
		if at, _ := slices.BinarySearch(found.named, string(name)); at < strandedNamed {
			found.named = slices.Insert(found.named[:min(len(found.named), strandedNamed-1)], at, string(name))
		}
	}
	return found
}

// seemsStranded goes by the last finding too, since a voter that has missed its group's last config takes several tries to make that.
func (rp *Repairer) seemsStranded(name state.Group, voter *core.Voter) bool {
	return rp.remnants[name] || rp.Router.Stranded(&voter.Header.Config)
}

// mend has a group's owner see to it. Other nodes are asked whether it is stranded, since this voter may be out of date either way.
func (rp *Repairer) mend(name state.Group, tries int, lazy bool, end func(over bool)) {
	r := rp.Table.Get(name)
	switch {
	case r == nil || !rp.needsRepair(name, &r.Voter):
		delete(rp.remnants, name)
		end(true)
	case r.Owns() && r.Reconfiguring() && r.QuorumInReach() && tries < 2:
		end(false)
	case rp.seemsStranded(name, &r.Voter):
		rp.askStranded(name, func(stranded bool) {
			if stranded {
				end(true)
			} else {
				rp.touch(name, tries > 0, lazy, end)
			}
		})
	case !r.QuorumInReach() && tries < touchAnywayFrom: // a touch would only wait for its time to run out, and keep others waiting
		rp.audit(r, func() { rp.askStranded(name, end) })
	default:
		rp.touch(name, tries > 0 || !rp.responsible(&r.Voter), lazy, end)
	}
}

func (rp *Repairer) askStranded(name state.Group, done func(stranded bool)) {
	rp.AskStranded(name, func(stranded bool) {
		if stranded = stranded && rp.Table.Get(name) != nil; stranded {
			rp.remnants[name] = true
		} else {
			delete(rp.remnants, name)
		}
		done(stranded)
	})
}

// touch wakes a group. If that should have been needless, the directory is asked too whether this voter is.
func (rp *Repairer) touch(name state.Group, inDoubt, lazy bool, end func(over bool)) {
	if r := rp.Table.Get(name); r != nil && inDoubt {
		rp.audit(r, func() {})
	}
	rp.Router.Send(&route.Call{Group: name, Op: route.Touch, Lazy: lazy}, route.Options{}, func(a *route.Answer) {
		if a.Err != nil && inDoubt {
			rp.askStranded(name, end)
		} else {
			end(a.Err == nil && rp.leftToOwner(name))
		}
	})
}

// leftToOwner reports whether a group lacks only a voter that this node has found lost. Its owner, being up, is the judge of that.
func (rp *Repairer) leftToOwner(name state.Group) bool {
	r := rp.Table.Get(name)
	if r == nil {
		return true
	}
	replicas := r.Header.Config.Replicas()
	return !rp.responsible(&r.Voter) && !slices.ContainsFunc(replicas, rp.unlisted) &&
		slices.ContainsFunc(replicas, func(voter state.VoterID) bool { return rp.Health.Lost(voter.Node) })
}
