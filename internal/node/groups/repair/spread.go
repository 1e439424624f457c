package repair

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/moves"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

const (
	spreadEvery      = 2 * time.Second
	spreadsAtOnce    = 32
	returnsAtOnce    = 32
	returnEvery      = 200 * time.Millisecond // while any shard is away, or could be wider
	mostSystemGroups = 4 * directory.Shards
	strainMargin     = 5 * time.Millisecond
)

// spreader moves system groups into more metros, and gives the root and the shards five voters. The root and the first shards are born on the first three regionals
// to join, which are likely to fail together.
type spreader struct {
	spread                          bool // no group was found that could be wider
	narrow                          bool // one that this node must see to could be so at once
	spreadAt, returnAt, stepAsideAt time.Duration
	relieveAt                       time.Duration
	farBehind                       []member.ID     // regionals, at the last look
	version                         version.Cluster // at which it last looked
}

// RegionalJoined has the node look at its system groups again.
func (rp *Repairer) RegionalJoined() { rp.spread = false }

func (rp *Repairer) tickSpread() {
	if now := rp.Catalog.Version(); now != rp.version {
		rp.spread, rp.version = false, now
	}
	rp.stepAside()
	if rp.Health.Regional() && rp.Now() >= rp.relieveAt {
		rp.relieve()
	}
	if rp.Health.Regional() && rp.Now() >= rp.returnAt {
		rp.returnShards()
	}
	if !rp.Health.Regional() || rp.spread || rp.Now() < rp.spreadAt {
		return
	}
	rp.spread, rp.spreadAt = true, rp.Now()+spreadEvery
	var narrow []state.Group
	rp.Table.Scan("$", rp.Part(mostSystemGroups), func(name state.Group, voter *core.Voter) {
		if !name.System() || !voter.Header.Exists() {
			return
		}
		if wider := rp.wider(name, &voter.Header.Config); wider != nil {
			// The others keep looking too, in case the owner changes first.
			if rp.spread = false; rp.responsible(voter) && !slices.ContainsFunc(wider, rp.Down) && len(narrow) < rp.Part(spreadsAtOnce) {
				narrow = append(narrow, name)
			}
		}
	})
	if rp.narrow = len(narrow) > 0; rp.narrow {
		rp.spreadAt = rp.Now() + 2*returnEvery
	}
	for _, name := range narrow {
		rp.Router.Send(&route.Call{Group: name, Op: route.Touch}, route.Options{}, func(*route.Answer) { rp.widen(name) })
	}
}

func (rp *Repairer) wider(name state.Group, config *state.Config) []member.ID {
	return rp.Planner.Spread(state.Nodes(config.Voters), directory.MostVoters(name, rp.Catalog.Version()))
}

func (rp *Repairer) widen(name state.Group) {
	r := rp.Table.Get(name)
	if r == nil || !r.Owns() || r.Reconfiguring() || !r.Header.Config.Has(r.ID) || !r.QuorumInReach() || rp.Crowded() {
		return
	}
	voters := rp.wider(name, &r.Header.Config)
	if voters != nil && !slices.ContainsFunc(voters, rp.Down) {
		r.Reconfigure(voters, placement.ReasonRepair, true, func(bool) {})
	}
}

// returnShards hands some shards in use back to their own regionals. A successor takes all of a regional's shards at once,
// so a few outages would otherwise leave some regionals with three times their share of the births, and others with none.
func (rp *Repairer) returnShards() {
	rp.returnAt = rp.Now() + spreadEvery
	for n, left := 0, rp.Part(returnsAtOnce); n < directory.Shards && left > 0; n++ {
		r := rp.Table.Resident(directory.Shard(n))
		if r == nil || !r.Owns() || r.Reconfiguring() || !r.Header.Config.Has(r.ID) {
			continue
		}
		home, voters := rp.homeOf(r.Group), r.Header.Config.Voters
		if home == nil || home[0] == rp.Self || !rp.Health.Up(home[0]) || len(voters) != len(home) ||
			slices.ContainsFunc(voters, func(voter state.VoterID) bool { return r.Gone(voter) || !slices.Contains(home, voter.Node) }) {
			continue
		}
		if rp.returnAt = rp.Now() + returnEvery; rp.Health.Steady(home[0]) && !rp.Health.Full(home[0]) && rp.Links.Strain(home[0]) <= rp.Links.OwnStrain()+strainMargin && !rp.Crowded() {
			r.Reconfigure(home, moves.ReasonReturned, true, func(bool) {})
			left--
		}
	}
}
