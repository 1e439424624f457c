// Command sheet-model searches every state of small scenes of writes in a cut. See README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// A job is a search to run and print.
type job struct {
	title string
	scene scene
	flaw  flaw
}

func main() {
	limit := flag.Int("states", 12_000_000, "stop a search at this many states")
	broken := flag.Bool("flaws", false, "break one rule at a time, and print a shortest path to its fault")
	flag.Parse()

	var jobs []job
	for _, s := range scenes {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), s.name) {
			continue
		}
		if !*broken {
			jobs = append(jobs, job{s.name, s, none})
		}
		for _, f := range flaws {
			if *broken && f.scene == s.name {
				jobs = append(jobs, job{f.name + " (" + s.name + ")", s, f.flaw})
			}
		}
	}
	if len(jobs) == 0 {
		fmt.Fprintln(os.Stderr, "nothing to search: scenes.go and flaws.go name the scenes")
		os.Exit(2)
	}
	surprised := false
	for i, r := range searchAll(jobs, *limit) {
		fmt.Printf("%s: %v\n", jobs[i].title, r)
		surprised = surprised || (r.fault != "") != *broken
	}
	if surprised {
		os.Exit(1)
	}
}

func searchAll(jobs []job, limit int) []result {
	results, turns := make([]result, len(jobs)), make(chan struct{}, runtime.GOMAXPROCS(0))
	var running sync.WaitGroup
	for i, j := range jobs {
		turns <- struct{}{}
		running.Go(func() {
			results[i] = search(j.scene, j.flaw, limit)
			<-turns
		})
	}
	running.Wait()
	return results
}

func (r result) String() string {
	switch {
	case r.whole:
		return fmt.Sprintf("no fault in all %d states", r.states)
	case r.fault == "":
		return fmt.Sprintf("no fault within %d steps; stopped at %d states", r.depth, r.states)
	}
	steps := make([]string, len(r.path))
	for i, s := range r.path {
		steps[i] = s.String()
	}
	return r.fault + "\n    " + strings.Join(steps, "; ")
}
