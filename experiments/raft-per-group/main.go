// Command raft-per-group runs many groups of three replicas in memory, on etcd's raft and on package core.
// Neither side has a disk or a socket. Both encode every message, and both deliver in hops, so that delays can be counted.
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"
)

const nodes = 3

// A cluster starts with node 0 leading every group.
type cluster interface {
	// write starts a write at the node that should lead, and reports whether that node took it.
	write(node, group int, value []byte) bool
	committed() int
	move(group, from, to int)
	takeOver(group, by int)
	// hop lets every node work, and then delivers what they sent. It reports whether anything was sent.
	hop() bool
	// idle is a heartbeat's or a tick's work.
	idle()
	wires() *network
}

type network struct {
	down  [nodes]bool
	bytes int
}

func (n *network) wires() *network { return n }

func settle(c cluster) {
	for c.hop() {
	}
}

func cpu() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func heap() (m runtime.MemStats) {
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	groups := flag.Int("groups", 50_000, "groups of three replicas")
	flag.Parse()
	measure("raft", newRaft, *groups)
	measure("core", newCore, *groups)
}

func measure(name string, start func(groups int) cluster, groups int) {
	const batch, writes = 256, 1 << 18
	value, empty := make([]byte, 100), heap()
	began := cpu()
	c := start(groups)
	fmt.Printf("%s: create %.1f µs", name, (cpu()-began).Seconds()*1e6/float64(groups))
	fmt.Printf(", %d B a replica\n", int(heap().HeapAlloc-empty.HeapAlloc)/groups/nodes)

	step := func(what string, n int, work func()) {
		before, sent := heap(), c.wires().bytes
		began := cpu()
		work()
		took := cpu() - began
		fmt.Printf("%s: %s %.2f µs, %d allocations, %d B sent\n", name, what, took.Seconds()*1e6/float64(n),
			int(heap().Mallocs-before.Mallocs)/n, (c.wires().bytes-sent)/n)
	}
	// writeAll gives the hops until a write to each of some groups has committed.
	writeAll := func(node int, waiting []int) (hops int) {
		want := c.committed() + len(waiting)
		for ; ; hops++ {
			left := waiting[:0]
			for _, group := range waiting {
				if !c.write(node, group, value) {
					left = append(left, group)
				}
			}
			if waiting = left; c.committed() == want {
				settle(c)
				return hops - 1 // the last only noticed the commit
			}
			if c.hop(); hops > 100 {
				panic("a write did not commit")
			}
		}
	}
	zipf, hops := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, uint64(groups-1)), 0
	step("skewed write", writes, func() {
		for range writes / batch {
			some := make([]int, batch)
			for i := range some {
				some[i] = int(zipf.Uint64())
			}
			hops = writeAll(0, some)
		}
	})
	fmt.Printf("%s:   in %d hops\n", name, hops)
	c.idle()
	step("idle group's tick", groups, c.idle)
	change := func(what string, to int, begin func(group int)) {
		step(what+" and first write", groups, func() {
			for first := 0; first < groups; first += batch {
				var some []int
				for group := first; group < min(first+batch, groups); group++ {
					begin(group)
					some = append(some, group)
				}
				hops = writeAll(to, some)
			}
		})
		fmt.Printf("%s:   in %d hops\n", name, hops)
	}
	change("move", 1, func(group int) { c.move(group, 0, 1) })
	c.wires().down[1] = true
	change("failover", 0, func(group int) { c.takeOver(group, 0) })
}
