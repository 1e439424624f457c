package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

const (
	entriesKnown   = 3
	likelyPartners = 3
)

// network is the city's geometry, worked out once. Nodes are known by their place in the city.
type network struct {
	nodes      []member.Profile
	index      map[string]int
	roundTrips [][]time.Duration
	edges      []int
	// For each node: the nearest one in another domain, and the round trips to that and to the nearest regional.
	neighbour             []int
	nearQuorum, farQuorum []time.Duration
	partners              [][]int // for each node: the few nearest in other domains, where its groups are likely to have voters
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
		n.partners = append(n.partners, n.nearestOutside(i, likelyPartners))
		n.nearQuorum, n.farQuorum = append(n.nearQuorum, near), append(n.farQuorum, far)
	}
	return n
}

func (n *network) nearestOutside(node, count int) (nearest []int) {
	for other := range n.nodes {
		if n.nodes[other].Domain != n.nodes[node].Domain {
			at, _ := slices.BinarySearchFunc(nearest, other, func(a, b int) int { return cmp.Compare(n.roundTrips[node][a], n.roundTrips[node][b]) })
			nearest = slices.Insert(nearest, at, other)[:min(len(nearest)+1, count)]
		}
	}
	return nearest
}

// learnEntries asks each node where a phone beside it should attach. That also refuses a cluster with a node out,
// whose misses would be blamed on something else.
func (r *run) learnEntries() error {
	began := time.Now()
	return r.eachNode(func(node int) error {
		self, ask := r.cluster.Nodes[node], func() ([]client.Entry, error) {
			ctx, cancel := context.WithTimeout(r.ctx, call.DefaultTimeout)
			defer cancel()
			return r.admins[node].Entries(ctx)
		}
		named, err := ask()
		for ; err != nil && r.Part.Of > 1 && time.Since(began) < seedingStalls && r.ctx.Err() == nil; time.Sleep(pollEvery) {
			named, err = ask() // one part that gives up costs all the others their run
		}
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
