// Package bench times a real cluster through its public interfaces, and checks every answer that it times.
//
// A suite (suites.go) starts its own cluster (rig.go) and runs its cases on it. Most cases drive counters (counters.go)
// under a load (load.go) through one of the interfaces (http.go, socket.go).
package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Options say what to time.
type Options struct {
	// Cases are names, or their first parts such as "counter" or "counter/hot".
	Cases    []string
	Duration time.Duration // of each timed load
	Callers  int           // in a closed loop
	Groups   int           // in the counter suite; the other suites scale with it
	// Cores is how many the nodes share. The load gets the others, where the system can keep them apart.
	Cores      int
	Dir        string // where the clusters' temporary folders go; empty means the system's place
	Executable string // the tagalong binary
	Report     func(Result)
}

// Result is what one case measured.
type Result struct {
	Case    string   `json:"case"`
	Figures []Figure `json:"figures"`
	Failure string   `json:"failure,omitempty"` // why one of the failed calls did
}

// Figure is one measurement.
type Figure struct {
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

func (r Result) String() string {
	var figures []string
	for _, f := range r.Figures {
		digits := 0
		if f.Value != float64(int64(f.Value)) && f.Value < 100 {
			digits = 2
		}
		figures = append(figures, fmt.Sprintf("%.*f %s", digits, f.Value, f.Unit))
	}
	if r.Failure != "" {
		figures = append(figures, "such as: "+r.Failure)
	}
	return fmt.Sprintf("%-27s %s", r.Case, strings.Join(figures, ", "))
}

// A suite's cases share a cluster.
type suite struct {
	name      string
	edges     int  // beside three regionals
	memoryMiB int  // of each node; zero means the default
	dedicated bool // its first edge is the only entry, and has the nodes' cores to itself
	cases     []benchCase
}

type benchCase struct {
	name string
	run  func(context.Context, *rig) ([]Figure, error)
}

// Cases lists every case's name.
func Cases() (names []string) {
	for _, s := range append(suites(), watchSuites()...) {
		for _, c := range s.cases {
			names = append(names, s.name+"/"+c.name)
		}
	}
	return names
}

func covers(pattern, name string) bool {
	return pattern == "all" || strings.HasPrefix(name+"/", pattern+"/")
}

// Run runs the chosen cases in order. A wrong answer ends it with an error.
func Run(ctx context.Context, o Options) error {
	for _, pattern := range o.Cases {
		if !slices.ContainsFunc(Cases(), func(name string) bool { return covers(pattern, name) }) {
			return fmt.Errorf("there is no case %q: --list names them", pattern)
		}
	}
	if o.Duration <= 0 || o.Callers < 1 || o.Groups < minGroups || o.Cores < 1 {
		return fmt.Errorf("the duration, callers and cores must be above zero, and the groups at least %d", minGroups)
	}
	cores, err := divideCores(o.Cores)
	if err != nil {
		return err
	}
	for _, s := range append(suites(), watchSuites()...) {
		s.cases = slices.DeleteFunc(s.cases, func(c benchCase) bool {
			return !slices.ContainsFunc(o.Cases, func(pattern string) bool { return covers(pattern, s.name+"/"+c.name) })
		})
		if len(s.cases) > 0 {
			if err := s.run(ctx, o, cores); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s suite) run(ctx context.Context, o Options, cores cores) (err error) {
	r, err := startRig(ctx, s, o, cores)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.close()) }()
	for _, c := range s.cases {
		name := s.name + "/" + c.name
		r.failure = ""
		figures, err := c.run(ctx, r)
		if err = errors.Join(ctx.Err(), err); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		o.Report(Result{name, figures, r.failure})
	}
	return nil
}
