// Marks-model tries every order of the turns of a node's lanes, its syncs and its vouching. See README.md.
package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

var jobNames = []string{own: "own", resend: "resend", follow: "follow", promise: "promise", count: "count", bid: "bid"}

// Lanes meet only in the stored count and in the log of promises, so only those jobs are paired.
var scenes = [][]job{{bid}, {follow}, {promise}, {resend}, {count}, {own}, {promise, promise}, {count, count}, {count, own}}

// search gives the first fault that a scene has, after a shortest path to it.
func search(jobs []job, r rules) (path []string, states int) {
	type origin struct {
		parent int32
		lane   int8
		name   string
	}
	queue, origins := []state{start(jobs)}, []origin{{}}
	seen := map[state]struct{}{queue[0]: {}}
	for at := 0; at < len(queue); at++ {
		if fault := queue[at].fault(); fault != "" {
			for path = []string{fault}; at > 0; at = int(origins[at].parent) {
				path = append(path, describe(origins[at].name, int(origins[at].lane)))
			}
			slices.Reverse(path)
			return path, len(queue)
		}
		r.steps(queue[at], func(name string, lane int, to state) {
			if _, known := seen[to]; !known {
				seen[to], queue, origins = struct{}{}, append(queue, to), append(origins, origin{int32(at), int8(lane), name})
			}
		})
	}
	return nil, len(queue)
}

// notice gives the first scene in which a flaw shows.
func notice(f flaw) (jobs []job, path []string) {
	for _, jobs := range scenes {
		if path, _ := search(jobs, rules{f}); path != nil {
			return jobs, path
		}
	}
	return nil, nil
}

func nameOf(jobs []job) (name string) {
	for _, job := range jobs {
		name += jobNames[job] + " "
	}
	return name
}

func main() {
	failed := false
	for _, jobs := range scenes {
		path, states := search(jobs, rules{sound})
		fmt.Printf("%-20s %9d states %s\n", nameOf(jobs), states, strings.Join(path, "; "))
		failed = failed || path != nil
	}
	for _, f := range flaws {
		jobs, path := notice(f)
		fmt.Printf("\n%s\n\t%s: %s\n", f, nameOf(jobs), strings.Join(path, "; "))
		failed = failed || path == nil
	}
	if failed {
		os.Exit(1)
	}
}
