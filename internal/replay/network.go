package replay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/local"
	"tagalong/internal/member"
)

const entriesKnown = 3

// network is the city's geometry, worked out once. Nodes are known by their place in the city.
type network struct {
	nodes      []member.Profile
	index      map[string]int
	roundTrips [][]time.Duration
	edges      []int
	// For each node: itself and then its nearest neighbours in other domains, as a phone there would be told.
	nearby  [][]int
	entries [][]client.Entry
	// For each node as an owner: the round trip to the nearest voter that it could have, and to the nearest regional.
	nearQuorum, farQuorum []time.Duration
}

func newNetwork(cluster *local.Cluster) *network {
	nodes := cluster.City.Nodes
	n := &network{nodes: nodes, index: map[string]int{}}
	for i, node := range nodes {
		n.index[node.Name] = i
		if node.Kind == member.Edge {
			n.edges = append(n.edges, i)
		}
		trips, kilometres, order := make([]time.Duration, len(nodes)), make([]float64, len(nodes)), make([]int, len(nodes))
		near, far := time.Hour, time.Hour
		for j, other := range nodes {
			trips[j], kilometres[j], order[j] = cluster.City.RoundTrip(node, other), member.Kilometres(node.Lat, node.Lon, other.Lat, other.Lon), j
			if other.Domain != node.Domain {
				near = min(near, trips[j])
				if other.Kind == member.Regional {
					far = min(far, trips[j])
				}
			}
		}
		slices.SortFunc(order, func(a, b int) int {
			return cmp.Or(cmp.Compare(trips[a], trips[b]), cmp.Compare(kilometres[a], kilometres[b]))
		})
		var nearby []int
		var entries []client.Entry
		for _, j := range slices.Insert(order, 0, i) {
			if len(nearby) < entriesKnown && !slices.ContainsFunc(nearby, func(k int) bool { return nodes[k].Domain == nodes[j].Domain }) {
				nearby, entries = append(nearby, j), append(entries, client.Entry{Name: nodes[j].Name, URL: cluster.Nodes[j].URL})
			}
		}
		n.roundTrips, n.nearby, n.entries = append(n.roundTrips, trips), append(n.nearby, nearby), append(n.entries, entries)
		n.nearQuorum, n.farQuorum = append(n.nearQuorum, near), append(n.farQuorum, far)
	}
	return n
}

// standby is where a phone in a cell turns when the cell's own edge is out.
func (n *network) standby(cell int) int { return n.nearby[cell][min(1, len(n.nearby[cell])-1)] }

// phone is one player's client, and the radio between it and its cell. It shares sockets with others, but no knowledge.
type phone struct {
	*client.Client
	run   *run
	cell  atomic.Int32
	radio atomic.Int64 // the round trip, drawn afresh for each timed call; zero before the clock starts
	// newCell says that it has made no call since it changed cells.
	newCell atomic.Bool
}

func (r *run) newPhone(cell int) *phone {
	p := &phone{run: r}
	p.cell.Store(int32(cell))
	// Parts count their sessions apart, as a history's must be unique.
	r.phones = append(r.phones, p)
	session := uint64(len(r.phones))*uint64(r.Part.Of) + uint64(r.Part.Index)
	p.Client = r.pool.NewClient(client.Options{
		Entries:   r.net.entries[cell],
		Delay:     p.delay,
		OnAttempt: func(a client.Attempt) { r.recorder.attempt(session, a) },
	})
	return p
}

// delay is the way from the phone to an entry: the radio to its cell, and a hop from there.
func (p *phone) delay(entry string) time.Duration {
	r := p.run
	if !r.timed.Load() {
		return 0
	}
	hop := r.net.roundTrips[p.cell.Load()][r.net.index[entry]]
	if hop > 0 {
		hop += rand.N(r.city.Jitter() + 1)
	}
	return (cmp.Or(time.Duration(p.radio.Load()), r.Radio) + hop) / 2
}

func (p *phone) attach(cell int) {
	if int(p.cell.Swap(int32(cell))) != cell {
		p.newCell.Store(true)
		p.SetEntries(p.run.net.entries[cell]...)
	}
}

// drawRadio picks a round trip from the log-normal law with the configured median and p99.
func (r *run) drawRadio() time.Duration {
	if r.RadioP99 == r.Radio || r.Radio == 0 {
		return r.Radio
	}
	const z99 = 2.3263
	return time.Duration(float64(r.Radio) * math.Pow(float64(r.RadioP99)/float64(r.Radio), r.radios.NormFloat64()/z99))
}
