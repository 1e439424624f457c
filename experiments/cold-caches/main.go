//go:build linux

// Command cold-caches shows what a short sleep does to the processor's caches: it times a walk of 64 KiB after each.
package main

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// A line fills one line of the cache.
type line struct {
	next *line
	_    [56]byte
}

const lines, walks = 1024, 500

func main() {
	runtime.LockOSThread()
	var first *line
	all := make([]line, lines)
	for _, i := range rand.Perm(lines) {
		all[i].next, first = first, &all[i]
	}
	for _, pause := range []time.Duration{0, 200 * time.Microsecond, 500 * time.Microsecond, 2 * time.Millisecond} {
		var took []time.Duration
		for range walks {
			if pause > 0 {
				_, _ = syscall.Select(0, nil, nil, nil, new(syscall.NsecToTimeval(int64(pause))))
			}
			began := time.Now()
			for at := first; at != nil; {
				at = at.next
			}
			took = append(took, time.Since(began)/lines)
		}
		slices.Sort(took)
		fmt.Printf("after %v asleep: %v a line at p50, %v at p90\n", pause, took[walks/2], took[walks*9/10])
	}
}
