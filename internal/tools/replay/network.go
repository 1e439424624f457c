package replay

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

const entriesKnown = 3

// network is the city's geometry, worked out once. Nodes are known by their place in the city.
type network struct {
	nodes      []member.Profile
	index      map[string]int
	roundTrips [][]time.Duration
	edges      []int
	// For each node: the nearest one in another domain, and the round trips to that and to the nearest regional.
	neighbour             []int
	nearQuorum, farQuorum []time.Duration
	// For each node: itself, and then the entries that the cluster names for a phone there.
	entries [][]client.Entry
}

func newNetwork(c *city.City) *network {
	n := &network{nodes: c.Nodes, index: map[string]int{}, entries: make([][]client.Entry, len(c.Nodes))}
	for i, node := range c.Nodes {
		n.index[node.Name] = i
		if node.Kind == member.Edge {
			n.edges = append(n.edges, i)
		}
		trips, neighbour, near, far := make([]time.Duration, len(c.Nodes)), i, time.Hour, time.Hour
		for j, other := range c.Nodes {
			if trips[j] = c.RoundTrip(node, other); other.Domain == node.Domain {
				continue
			}
			if trips[j] < near {
				neighbour, near = j, trips[j]
			}
			if other.Kind == member.Regional {
				far = min(far, trips[j])
			}
		}
		n.roundTrips, n.neighbour = append(n.roundTrips, trips), append(n.neighbour, neighbour)
		n.nearQuorum, n.farQuorum = append(n.nearQuorum, near), append(n.farQuorum, far)
	}
	return n
}

// learnEntries asks each node where a phone beside it should attach. That also refuses a cluster with a node out,
// whose misses would be blamed on something else.
func (r *run) learnEntries() error {
	return r.eachNode(func(node int) error {
		ctx, cancel := context.WithTimeout(r.ctx, call.DefaultTimeout)
		defer cancel()
		self := r.cluster.Nodes[node]
		named, err := r.admins[node].Entries(ctx)
		if err != nil {
			return fmt.Errorf("a replay starts with every node running (see `tagalong status`), but %s gave: %w", self.Name, err)
		}
		entries := []client.Entry{{Name: self.Name, URL: self.URL}}
		for _, entry := range named {
			if other, known := r.net.index[entry.Name]; known && other != node && len(entries) < entriesKnown {
				entries = append(entries, client.Entry{Name: entry.Name, URL: r.cluster.Nodes[other].URL})
			}
		}
		r.net.entries[node] = entries
		return nil
	})
}

// standby is where a phone in a cell turns when the cell's own edge is out.
func (n *network) standby(cell int) int {
	return n.index[n.entries[cell][min(1, len(n.entries[cell])-1)].Name]
}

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
	way := (cmp.Or(time.Duration(p.radio.Load()), r.Radio) + hop) / 2
	r.alarm.expect(way)
	return way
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
