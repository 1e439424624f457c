package replay

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/replay/report"
)

// mostBusy is the share of its cores that a plan may give any machine. Beyond it, queues make calls late.
const mostBusy = 0.5

// Fleet is the machines that a run may have.
type Fleet struct {
	Cores    int     // of each
	Machines int     // for edges; zero is the fewest that will do
	Overhead float64 // multiplies the measured costs, for what a machine's network and host take besides
	Together bool    // see local.Packing
}

// Plan says which machines a run needs. Each regional has its own.
type Plan struct {
	Rate         float64     `json:"calls_per_second"`
	EdgeMachines int         `json:"edge_machines"`
	Regionals    int         `json:"regional_machines"`
	Cores        int         `json:"cores_in_all"`
	BusiestEdges float64     `json:"busiest_edge_machine"` // shares of their cores, with the generator
	MeanEdges    float64     `json:"mean_edge_machine"`
	MeanRegional float64     `json:"mean_regional_machine"`
	Loads        local.Loads `json:"-"`
}

// NewPlan spreads the very game that will be played over a fleet, and refuses if any machine would be over half busy.
func NewPlan(c *city.City, cfg Config, costs report.Costs, fleet Fleet) (*Plan, error) {
	if fleet.Cores < 1 || fleet.Machines < 0 || !(fleet.Overhead >= 1) {
		return nil, errors.New("a plan needs machines of one core or more, and an overhead of 1 or more")
	}
	loads, err := estimate(c, &cfg)
	if err != nil {
		return nil, err
	}
	p := &Plan{Rate: cfg.Rate, Regionals: len(c.OfKind(member.Regional)), Loads: loads}
	machinesBusy := func(secondsPerCall float64) float64 {
		return secondsPerCall * cfg.Rate * fleet.Overhead / float64(fleet.Cores)
	}
	edges, total := machinesBusy(costs.Edges+costs.Generator), 0.0
	for _, load := range loads {
		total += load
	}
	if p.MeanRegional = machinesBusy(costs.Regionals) / float64(p.Regionals); p.MeanRegional > mostBusy {
		return nil, fmt.Errorf("the regionals' machines would be %.0f%% busy, and half is the most: give them more cores", 100*p.MeanRegional)
	}
	if alone := edges * slices.Max(slices.Collect(maps.Values(loads))) / total; alone > mostBusy {
		return nil, fmt.Errorf("the busiest edge alone would keep its machine %.0f%% busy, and half is the most: give machines more cores, or try another seed", 100*alone)
	}
	metros := map[string]bool{}
	for _, edge := range c.OfKind(member.Edge) {
		metros[edge.Metro] = true
	}
	fewest := min(max(len(metros), int(edges/mostBusy)), len(loads))
	for p.EdgeMachines = cmp.Or(fleet.Machines, fewest); ; p.EdgeMachines++ {
		shares, err := local.Packing{Loads: loads, Together: fleet.Together}.Shares(c, p.EdgeMachines)
		if err != nil {
			return nil, err
		}
		if p.BusiestEdges = edges * slices.Max(shares) / total; p.BusiestEdges <= mostBusy {
			break
		} else if fleet.Machines > 0 {
			return nil, fmt.Errorf("the busiest of %d machines would be %.0f%% busy, and half is the most: leave their number out to get the fewest that will do", fleet.Machines, 100*p.BusiestEdges)
		}
	}
	p.MeanEdges, p.Cores = edges/float64(p.EdgeMachines), (p.EdgeMachines+p.Regionals)*fleet.Cores
	return p, nil
}

func (p *Plan) String() string {
	return fmt.Sprintf("%g calls/s need %d machines for edges and their players, and %d for regionals: %d cores in all.\n"+
		"Edges' machines will be %.0f%% busy, and the busiest %.0f%%; regionals' %.0f%%.\n",
		p.Rate, p.EdgeMachines, p.Regionals, p.Cores, 100*p.MeanEdges, 100*p.BusiestEdges, 100*p.MeanRegional)
}
