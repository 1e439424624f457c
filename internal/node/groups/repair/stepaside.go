package repair

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Every write waits for its owner's disk, and every birth for its shard's. So a regional whose disk is slow, or that is behind, hands the system groups
// that it owns to their other voters. It keeps its own voters, which a quorum can do without, and returnShards brings them back.
const (
	stepAsideEvery = time.Second
	stepAsideAfter = 2500 * time.Millisecond // a bulk load makes syncs as slow, for a second or two
)

func (rp *Repairer) stepAside() {
	if !rp.Links.Pressed() {
		rp.stepAsideAt = rp.Now() + stepAsideAfter
	}
	if !rp.Health.Regional() || rp.Now() < rp.stepAsideAt {
		return
	}
	rp.stepAsideAt = rp.Now() + stepAsideEvery
	var owned []state.Group
	rp.Table.Scan("$", rp.Part(mostSystemGroups), func(name state.Group, voter *core.Voter) {
		if name.System() && voter.Header.Exists() && voter.Promised.Owner == rp.Self && rp.heir(name, &voter.Header.Config, rp.Self) >= 0 {
			owned = append(owned, name)
		}
	})
	for _, name := range owned[:min(len(owned), rp.Part(parts.MaxChanges))] {
		r := rp.Table.Get(name)
		switch {
		case r == nil:
		case !r.Owns(): // an earlier run did
			rp.Router.Send(&route.Call{Group: name, Op: route.Touch}, route.Options{}, func(*route.Answer) {})
		default:
			rp.mover.HandTo(r, rp.heir(name, &r.Header.Config, rp.Self), placement.ReasonShed, func() {})
		}
	}
}

// heir gives the place of the voter that is to have a group, or -1. Each that is fit gets some, since one that got all might fall behind in its turn.
func (rp *Repairer) heir(name state.Group, config *state.Config, owner member.ID) int {
	var fit []int
	for place, voter := range config.Voters {
		if voter.Node != owner && rp.Health.Steady(voter.Node) && !rp.Health.Full(voter.Node) {
			fit = append(fit, place)
		}
	}
	if len(fit) == 0 {
		return -1
	}
	return fit[directory.Hash(name)%uint64(len(fit))]
}

// relieve takes the root and the shards in use from regionals that were far behind at this look and the last.
// A handoff would pass their queue three times, and is given up after a few seconds.
func (rp *Repairer) relieve() {
	before := rp.farBehind
	rp.relieveAt, rp.farBehind = rp.Now()+stepAsideEvery/2, slices.DeleteFunc(rp.Planner.Regionals(), func(node member.ID) bool {
		return node == rp.Self || !rp.Table.FarBehind(node)
	})
	if len(before) == 0 {
		return
	}
	take := func(name state.Group) {
		r := rp.Table.Resident(name)
		if r == nil {
			return
		}
		if owner, config := r.Leader().Owner, &r.Header.Config; slices.Contains(before, owner) && slices.Contains(rp.farBehind, owner) {
			if place := rp.heir(name, config, owner); place >= 0 && config.Voters[place] == r.ID {
				r.Campaign(core.Diverted)
			}
		}
	}
	take(directory.Root)
	for n := range directory.Shards {
		take(directory.Shard(n))
	}
}
