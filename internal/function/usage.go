package function

import "time"

// Usage is what the functions have cost a node since it started.
type Usage struct {
	Functions []FunctionUsage `json:"functions,omitempty"`
	Loading   int             `json:"loading,omitempty"` // modules that have yet to be fetched, compiled or opened
}

// FunctionUsage is one function's part of a Usage.
type FunctionUsage struct { //nolint:revive // Usage is the whole
	Name string `json:"name"`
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
