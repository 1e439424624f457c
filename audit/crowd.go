package main

import (
	"maps"
	"strconv"
	"strings"
	"time"
)

// crowdClients each go round groups of their own, so that between two calls a group is evicted, and its keys leave the caches.
const crowdClients = 32

func (c *client) wander(groups int) {
	created := map[group]bool{}
	for !c.over.Load() {
		for i := 0; i < groups && !c.over.Load(); i++ {
			kind := kinds[[]int{0, 0, 2, 3, 4}[i%5]]
			if i%20 == 0 { // few, since an edge that has all the copies that it may opens no site
				kind = kinds[5]
			}
			g := kind.named("crowd", c.number, "-", i)
			if c.random.IntN(10) == 0 {
				c.entry = pick(c.random, c.everyone)
			}
			if created[g] = created[g] || c.persist(c.create(g)).ok(); created[g] {
				c.exists(g)
				c.persist(c.read(g))
				c.submit(c.write(g))
			}
		}
	}
}

// paths are the counters that show which of a node's ways a run has taken.
var paths = map[string]string{
	`tagalong_peer_messages_total{kind="offer"}`: "offers",
	"tagalong_evictions_total":                   "evictions",
	"tagalong_takeovers_total":                   "takeovers",
	"tagalong_moves_total":                       "moves",
}

// followPaths adds up the nodes' counters across their restarts. It misses the last second of each run.
func (r *run) followPaths() {
	total, last := map[string]int{}, map[[2]string]int{}
	for ; !r.over.Load(); time.Sleep(time.Second) {
		for _, name := range r.everyone {
			for line := range strings.Lines(r.cluster.send(200*time.Millisecond, name, "GET", "/metrics", "").body) {
				metric, value, _ := strings.Cut(strings.TrimSpace(line), " ")
				if n, err := strconv.Atoi(value); err == nil && paths[metric] != "" {
					key := [2]string{name, metric}
					if total[paths[metric]] += n; n >= last[key] {
						total[paths[metric]] -= last[key]
					}
					last[key] = n
				}
			}
		}
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	maps.Copy(r.record.Reached, total)
}
