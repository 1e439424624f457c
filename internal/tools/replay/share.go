package replay

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
)

// findCells notes which part plays at each edge, if the players are shared out by machine.
func (r *run) findCells() error {
	if r.home = r.Part.Index % len(r.net.nodes); !r.ByMachine {
		return nil
	}
	var machines []int
	for _, edge := range r.net.edges {
		machines = append(machines, r.cluster.Nodes[edge].Machine)
	}
	if slices.Sort(machines); len(slices.Compact(slices.Clone(machines))) != r.Part.Of {
		return fmt.Errorf("%d machines run edges, so --by-machine needs that many parts", len(slices.Compact(machines)))
	}
	machines, r.parts = slices.Compact(machines), make([]int, len(r.net.nodes))
	for _, edge := range r.net.edges {
		if r.parts[edge] = slices.Index(machines, r.cluster.Nodes[edge].Machine); r.plays(edge) {
			r.home = edge
		}
	}
	return nil
}

func (r *run) plays(cell int) bool { return r.parts[cell] == r.Part.Index }

// watched lists the nodes that this part asks how they are: those of its machine, and its share of any where no part is.
func (r *run) watched() (nodes []int) {
	for node, profile := range r.net.nodes {
		if beside := r.parts != nil && profile.Kind == member.Edge; beside && r.plays(node) || !beside && node%r.Part.Of == r.Part.Index {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// share lists this part's players or tiles, of which there are count in all.
func (r *run) share(count int, cellOf func(number int) int) (numbers []int) {
	for number := range count {
		if r.parts == nil && number%r.Part.Of == r.Part.Index || r.parts != nil && r.plays(cellOf(number)) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// Loads estimates the work that a scenario of the game will give each edge of a city, as a multiple of the mean.
func Loads(c *city.City, cfg Config) (local.Loads, error) { return estimate(c, &cfg) }

// estimate also completes the Config.
func estimate(c *city.City, cfg *Config) (local.Loads, error) {
	const idle, replicas, moments = 0.15, 0.35, 3 // the first two are shares of all work
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	s, _ := findScenario(cfg.Scenario)
	commuters, err := cfg.complete(s, c)
	if err != nil {
		return nil, err
	}
	r := &run{Config: *cfg, city: c, net: newNetwork(c)}
	world, err := r.newWorld(s.movement, commuters)
	if err != nil {
		return nil, err
	}
	work := make([]float64, len(c.Nodes))
	for moment := range time.Duration(moments) {
		for player, place := range world.Places(r.Duration * (2*moment + 1) / (2 * moments)) {
			cell := place.Cell
			calls := world.AllCalls(player) * float64(len(r.net.edges)) / moments
			work[cell] += (1 - idle - replicas) * calls
			for _, partner := range r.net.partners[cell] {
				work[partner] += replicas * calls / likelyPartners
			}
		}
	}
	loads := local.Loads{}
	for _, edge := range r.net.edges {
		loads[c.Nodes[edge].Name] = idle + work[edge]
	}
	return loads, nil
}
