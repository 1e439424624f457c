package sandbox

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tagalong/internal/function"
)

type methodName struct{ function, method string }

// method is what a node knows of one method of a deployed function.
type method struct {
	function.Cost
	habit
	outcomes  outcomes
	salt      uint64 // for the forecast
	overruns  ration
	usualTime time.Duration
}

func (r *Runner) method(inv *function.Invocation) *method {
	m := r.methods[methodName{inv.Group.Function, inv.Method}]
	if m == nil {
		m = &method{salt: rand.Uint64()}
		r.methods[methodName{strings.Clone(inv.Group.Function), strings.Clone(inv.Method)}] = m // they may lie in a large frame
	}
	return m
}

// Usage says what each deployed function has cost, in the order of their names.
func (r *Runner) Usage() function.Usage {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	var all function.Usage
	for _, m := range r.modules {
		if m.loads == 0 && m.current {
			all.Loading++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.deployed)) {
		d := r.deployed[name]
		usage := function.FunctionUsage{Name: name, CountedFrom: r.metAt[name], Methods: []function.MethodUsage{}}
		if m := r.modules[d.Code.Module]; m != nil {
			usage.Loads, usage.Reloads, usage.LoadTime = m.loads, max(m.loads, 1)-1, m.loadTime
		}
		for _, each := range slices.Sorted(maps.Keys(d.Manifest.Methods)) {
			if m := r.methods[methodName{name, each}]; m != nil {
				usage.Methods = append(usage.Methods, function.MethodUsage{Name: each, Cost: m.Cost, Versions: m.outcomes.counts()})
				all.Crashing = append(all.Crashing, m.outcomes.crashing(&d, each)...)
			}
		}
		all.Functions = append(all.Functions, usage)
	}
	return all
}
