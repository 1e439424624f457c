package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/outage"
)

// network is the nodes, by their index in the city. All of them learn of an outage at one moment.
type network struct {
	*city.City
	policy   placement.Policy
	ids      []member.ID
	index    map[member.ID]int
	trips    [][]float64 // ms
	nearest  [][]int     // other nodes, by round trip
	outages  [][]outage.Outage
	planners []*placement.Planner
	random   *rand.Rand
	now      time.Duration
}

func newNetwork(c *city.City, faults outage.Plan, policy placement.Policy, seed uint64) *network {
	n := &network{City: c, policy: policy, index: map[member.ID]int{}, random: rand.New(rand.NewPCG(seed, 9))}
	var members []member.Member
	byName := faults.Index()
	for i, a := range c.Nodes {
		id := member.IDOf(a.Name)
		members = append(members, member.Member{DiskID: 1, Profile: a, ID: id, Standing: member.Active})
		n.ids, n.index[id], n.outages = append(n.ids, id), i, append(n.outages, byName[a.Name])
		var trips []float64
		var others []int
		for j, b := range c.Nodes {
			trips = append(trips, c.RoundTrip(a, b).Seconds()*1000)
			if j != i && a.Metro == b.Metro {
				others = append(others, j)
			}
		}
		km := func(j int) float64 { return member.Kilometres(a.Lat, a.Lon, c.Nodes[j].Lat, c.Nodes[j].Lon) }
		slices.SortFunc(others, func(x, y int) int { return cmp.Or(cmp.Compare(trips[x], trips[y]), cmp.Compare(km(x), km(y))) })
		n.trips, n.nearest = append(n.trips, trips), append(n.nearest, others)
	}
	for i, id := range n.ids {
		p := placement.NewPlanner(policy, id, n)
		p.SetMembers(members)
		for _, peer := range p.Neighbours() {
			for range 8 {
				p.Observe(peer, time.Duration((n.trip(i, n.index[peer])+n.random.ExpFloat64()*(*noise+*queues))*1e6), 0)
			}
		}
		for range 1000 {
			p.NoteSync(time.Duration(*syncTime * 1e6))
		}
		n.planners = append(n.planners, p)
	}
	return n
}

// trip draws a round trip.
func (n *network) trip(a, b int) float64 {
	if a == b {
		return 0
	}
	return n.trips[a][b] + n.random.Float64()*n.RoundTrips.Jitter
}

// state says whether a node is out, and whether the others know.
func (n *network) state(node int, at time.Duration) (out, known bool) {
	for _, o := range n.outages[node] {
		if o.From <= at && at < o.Until {
			return true, at >= o.From+*detect
		}
	}
	return false, false
}

func (n *network) out(node int) bool              { out, _ := n.state(node, n.now); return out }
func (n *network) knownOut(node int) bool         { _, known := n.state(node, n.now); return known }
func (n *network) Up(id member.ID) bool           { return !n.knownOut(n.index[id]) }
func (n *network) Lost(member.ID) bool            { return false }
func (n *network) Full(member.ID) bool            { return false }
func (n *network) Strain(member.ID) time.Duration { return 0 }

// entry is the node that a player in a cell calls through.
func (n *network) entry(cell, player int) int {
	if !n.knownOut(cell) {
		return cell
	}
	twins := slices.DeleteFunc(slices.Clone(n.nearest[cell]), func(e int) bool { return n.knownOut(e) || n.Nodes[e].Domain != n.Nodes[cell].Domain })
	if *standby == "any" && len(twins) > 0 {
		return twins[player%min(len(twins), 3)]
	}
	return n.nearest[cell][slices.IndexFunc(n.nearest[cell], func(e int) bool {
		return !n.knownOut(e) && (*standby != "other" || n.Nodes[e].Domain != n.Nodes[cell].Domain)
	})]
}

const (
	deadline = 18.0   // ms
	lost     = 1000.0 // ms; a call that waits for a node that is out
)

// syncs is what a round waits for disks, in ms: its own sync, and often the one before.
func syncs() float64 { return 1.45 * *syncTime }

// bid draws the time of a first call at a successor, without syncs. Each of its nearest voters waits for the others' promises.
func (n *network) bid(leader int, seats []int) (ms float64) {
	among := slices.DeleteFunc(slices.Clone(seats), func(s int) bool { return s == leader || n.out(s) })
	if len(among) < len(seats)/2 {
		return lost
	}
	slices.SortStableFunc(among, func(a, b int) int { return cmp.Compare(n.trips[leader][a], n.trips[leader][b]) })
	for _, a := range among[:len(seats)/2] {
		for _, b := range among[:len(seats)/2] {
			ms = max(ms, (n.trip(leader, a)+n.trip(a, b)+n.trip(b, leader))/2)
		}
	}
	return ms
}

// majority draws the time in which a leader hears from enough of the seats.
func (n *network) majority(leader int, seats []int) float64 {
	trips := make([]float64, 0, 5)
	for _, seat := range seats {
		if n.out(seat) {
			trips = append(trips, lost)
		} else {
			trips = append(trips, n.trip(leader, seat))
		}
	}
	slices.Sort(trips)
	return trips[len(trips)/2]
}

// answer draws the time until an entry has a call's answer. Followers answer a far entry themselves.
func (n *network) answer(entry, owner int, seats []int, established bool) float64 {
	hop, commit := n.trip(entry, owner), n.majority(owner, seats)
	if hop+commit+4*max(*syncTime-1, 0) < 10+n.RoundTrips.Jitter || !established {
		return hop + commit
	}
	votes := make([]float64, 0, 5)
	for _, seat := range seats {
		if n.out(seat) {
			votes = append(votes, lost)
		} else {
			votes = append(votes, (hop+n.trip(owner, seat)+n.trip(seat, entry))/2)
		}
	}
	slices.Sort(votes)
	return max(hop, votes[len(votes)/2])
}

// nearestLive gives the nearest live nodes in as many other domains.
func (n *network) nearestLive(node, count int) []int {
	found := append(make([]int, 0, 3), node)
	for _, other := range n.nearest[node] {
		if !n.out(other) && !slices.ContainsFunc(found, func(f int) bool { return n.Nodes[f].Domain == n.Nodes[other].Domain }) {
			if found = append(found, other); len(found) > count {
				break
			}
		}
	}
	return found[1:]
}
