package replay

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/outage"
	"tagalong/internal/tools/replay/report"
)

const (
	// recovery is how long after an outage its node may still be blamed.
	recovery = 500 * time.Millisecond
	// teamStay is how often the all-knowing placement moves a team's group.
	teamStay = 30 * time.Second
	// quorumSlack is how far above a commit through a regional a latency may be and still be put down to one.
	quorumSlack = 5 * time.Millisecond
)

// blame explains misses, from what no player knows: the fault plan and the city's geometry.
type blame struct {
	net     *network
	outages outage.Index
	players *lanternfield // nil outside the game
	radio   time.Duration
	homes   map[teamPeriod]int
}

type teamPeriod struct{ team, period int }

func newBlame(r *run, players *lanternfield) *blame {
	return &blame{net: r.net, outages: r.plan.Index(), players: players, radio: r.Radio, homes: map[teamPeriod]int{}}
}

func needsOwner(res *result) bool {
	level := res.consistency()
	return level == call.Strict || level == call.Bounded && !isRead(res.method)
}

func needsQuorum(res *result) bool { return res.consistency() == call.Strict || !isRead(res.method) }

// wasOut says whether a node was out, or just back, at some time when the call could still have been on time.
func (b *blame) wasOut(node int, res *result) bool {
	if node < 0 {
		return false
	}
	_, out := b.outages.During(b.net.nodes[node].Name, res.at-recovery, res.at+report.Deadline)
	return out
}

// travel is the time that a call spends on the network if it enters at one node and runs at another.
func (b *blame) travel(res *result, entry, runner int, quorums []time.Duration) time.Duration {
	total := res.radio + b.net.roundTrips[res.cell][entry] + b.net.roundTrips[entry][runner]
	if needsQuorum(res) {
		total += quorums[runner]
	}
	return total
}

// ideal is a call's latency if faults were known at once, routes and moves were free, and nodes took no time.
// Each group is then at its caller, except that a team's writes need one owner.
func (b *blame) ideal(res *result) time.Duration {
	entry := res.cell
	if _, out := b.outages.During(b.net.nodes[entry].Name, res.at, res.at); out {
		entry = b.net.standby(entry)
	}
	runner := entry
	if res.team > 0 && needsOwner(res) {
		runner = b.bestHome(teamPeriod{res.team - 1, int(res.at / teamStay)})
	}
	return b.travel(res, entry, runner, b.net.nearQuorum)
}

// bestHome finds the node in its metro that has the most members of a team in reach, halfway through a period.
func (b *blame) bestHome(key teamPeriod) int {
	if home, known := b.homes[key]; known {
		return home
	}
	type group struct{ cell, members int }
	var groups []group
	world := b.players.world
	for _, player := range world.Members(key.team) {
		cell := int(world.Locate(player, min(time.Duration(key.period)*teamStay+teamStay/2, world.Duration)).Cell)
		if i := slices.IndexFunc(groups, func(g group) bool { return g.cell == cell }); i >= 0 {
			groups[i].members++
		} else {
			groups = append(groups, group{cell, 1})
		}
	}
	home, most, metro := 0, -1, b.net.nodes[groups[0].cell].Metro
	for node := range b.net.nodes {
		if b.net.nodes[node].Metro != metro {
			continue
		}
		inReach := 0
		for _, g := range groups {
			if b.radio+b.net.roundTrips[g.cell][node]+b.net.nearQuorum[node] <= report.Deadline {
				inReach += g.members
			}
		}
		if inReach > most {
			home, most = node, inReach
		}
	}
	b.homes[key] = home
	return home
}

// misplaced says whether a call's travel was too long by itself, or its detour was both decisive and the larger part of its delay.
func (b *blame) misplaced(res *result, travel time.Duration) bool {
	detour := travel - b.ideal(res)
	return travel > report.Deadline || res.latency-detour <= report.Deadline && detour >= res.latency-travel
}

// lacksNearVoter says whether an owner had reason to commit through a regional. If not, a latency that fits one is a slow sync's.
func (b *blame) lacksNearVoter(owner int, res *result) bool {
	return slices.ContainsFunc(b.net.partners[owner], func(node int) bool { return b.wasOut(node, res) })
}

// metOutage says whether its cell's outage is what made a call late: it was sent again, or waited for the cell, for a takeover or
// for a copy, or the way round the cell decided it. One that only queued at the standby is left to the other causes.
func (b *blame) metOutage(res *result, entry, runner int) bool {
	if res.reply.Attempts > 1 || res.reply.Path&(call.Failover|call.Rerouted) != 0 {
		return true
	}
	if entry == res.cell {
		_, waited := b.outages.During(b.net.nodes[entry].Name, res.at, res.at+res.latency)
		return waited
	}
	detour := b.travel(res, entry, runner, b.net.nearQuorum) - b.travel(res, res.cell, res.cell, b.net.nearQuorum)
	return res.reply.Path&(call.ColdRoute|call.CaughtUp) != 0 || res.latency-detour <= report.Deadline
}

// cause explains a miss that was in reach. The owner is the one that last answered for the group, or -1.
func (b *blame) cause(res *result, owner int) report.Cause {
	path := res.reply.Path
	runner, ran := b.net.index[res.reply.Node]
	if !ran {
		runner = -1
	}
	entry, entered := b.net.index[res.reply.Entry]
	otherOut := func(node int) bool { return node != res.cell && b.wasOut(node, res) }
	switch {
	case res.err == errNeverSent, res.answered() && res.latency-res.lag <= report.Deadline && res.lag > 2*uplinkTick:
		return report.GeneratorLag
	case b.wasOut(res.cell, res) && (!ran || !entered || b.metOutage(res, entry, runner)):
		return report.OwnCellOut
	case path&call.Failover != 0, otherOut(runner), otherOut(owner) && (needsOwner(res) || path&call.CaughtUp != 0 || !ran):
		return report.OwnerOut
	case !ran || !entered:
		if res.err != nil && res.err.Code == call.NoQuorum {
			return report.OwnerOut
		}
		return report.Queueing
	case b.misplaced(res, b.travel(res, entry, runner, b.net.nearQuorum)):
		return report.WrongPlace
	case path&(call.ColdRoute|call.Rerouted|call.CaughtUp) != 0:
		return report.ColdRoute
	}
	if far := b.travel(res, entry, runner, b.net.farQuorum); needsQuorum(res) && res.latency >= far && res.latency <= far+quorumSlack && far+quorumSlack/2 > report.Deadline && b.lacksNearVoter(runner, res) {
		return report.FarQuorum
	}
	return report.Queueing
}
