package function

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Usage is what the functions have cost a node since it started.
type Usage struct {
	Functions []FunctionUsage `json:"functions,omitempty"`
	Crashing  []Crashing      `json:"crashing,omitempty"`
	Loading   int             `json:"loading,omitempty"` // modules that have yet to be fetched, compiled or opened
}

// FunctionUsage is one function's part of a Usage.
type FunctionUsage struct { //nolint:revive // Usage is the whole
	Name string `json:"name"`
	// CountedFrom is the version that was current when the node started, or the first.
	CountedFrom uint64 `json:"counted_from,omitempty"`
	// Loads counts the times that its module was brought into memory. Reloads are those after a lack of room had put it out.
	Loads    uint64        `json:"loads"`
	Reloads  uint64        `json:"reloads"`
	LoadTime time.Duration `json:"load_ns"`
	Methods  []MethodUsage `json:"methods"` // those that have run
}

// MethodUsage is one method's part of a Usage.
type MethodUsage struct {
	Name string `json:"name"`
	Cost
	Versions []Outcomes `json:"versions,omitempty"` // the last few that have run, and all of a rollout that is under way
}

// Outcomes counts how the runs of one version of a method have ended.
type Outcomes struct {
	Version  uint64 `json:"version"`
	Staged   bool   `json:"staged,omitempty"`
	Runs     uint64 `json:"runs"`
	Crashes  uint64 `json:"crashes"`  // among those: it threw, panicked or passed a limit
	Refusals uint64 `json:"refusals"` // likewise: it returned an error
}

// CrashShowsFor is how long after its last crash a method counts as Crashing.
const CrashShowsFor = 5 * time.Minute

// Crashing is a method whose code in use has crashed lately, perhaps under an earlier version than the current one, which it names.
type Crashing struct {
	Function string        `json:"function"`
	Method   string        `json:"method"`
	Version  uint64        `json:"version"`
	Staged   bool          `json:"staged,omitempty"`
	Crashes  uint64        `json:"crashes"`
	Ago      time.Duration `json:"ago_ns"` // since the last
	Cause    string        `json:"cause"`  // of that one
}

// Code names a Crashing's for an operator.
func (c Crashing) Code() string {
	if c.Staged {
		return fmt.Sprint("the staged code of version ", c.Version)
	}
	return fmt.Sprint("version ", c.Version)
}

// JoinCrashing adds one node's methods to those of others.
func JoinCrashing(all []Crashing, more ...Crashing) []Crashing {
	for _, c := range more {
		i, known := slices.BinarySearchFunc(all, c, func(a, b Crashing) int {
			return cmp.Or(cmp.Compare(a.Function, b.Function), cmp.Compare(a.Method, b.Method), cmp.Compare(a.Code(), b.Code()))
		})
		if !known {
			all = slices.Insert(all, i, c)
		} else if all[i].Crashes += c.Crashes; c.Ago < all[i].Ago {
			all[i].Ago, all[i].Cause = c.Ago, c.Cause
		}
	}
	return all
}

// Cost adds up some runs of a method.
type Cost struct {
	Runs uint64        `json:"runs"`
	Fuel uint64        `json:"fuel"`
	CPU  time.Duration `json:"cpu_ns"` // for which they held a core, attempts that were given up included
	// Queued counts the runs that were given to a worker, and Wait is how long they were without one.
	Queued   uint64        `json:"queued"`
	Wait     time.Duration `json:"wait_ns"`
	Restarts uint64        `json:"restarts"` // attempts that were given up
	Refused  uint64        `json:"refused"`  // calls that never ran, since too many waited
	// MostScanned is the most keys that one run has scanned, among those that scanned some prefix to its end.
	MostScanned uint64 `json:"most_scanned,omitempty"`
}

// Grows reports whether a method has read through so many keys that its cost follows the size of its group.
func (c Cost) Grows() bool {
	const manyKeys = 256
	return c.MostScanned >= manyKeys
}

// Plus gives the sum of two costs.
func (c Cost) Plus(d Cost) Cost {
	return Cost{c.Runs + d.Runs, c.Fuel + d.Fuel, c.CPU + d.CPU, c.Queued + d.Queued, c.Wait + d.Wait, c.Restarts + d.Restarts, c.Refused + d.Refused,
		max(c.MostScanned, d.MostScanned)}
}

// Minus gives what has been added since an earlier cost.
func (c Cost) Minus(d Cost) Cost {
	return Cost{c.Runs - d.Runs, c.Fuel - d.Fuel, c.CPU - d.CPU, c.Queued - d.Queued, c.Wait - d.Wait, c.Restarts - d.Restarts, c.Refused - d.Refused, c.MostScanned}
}
