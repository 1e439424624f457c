package store

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"

	"tagalong/internal/node/keyspace"
)

// BenchmarkFaultsOfANewLayer counts the page faults of the thread that writes an edge's layer, in memory that is new to the process.
func BenchmarkFaultsOfANewLayer(b *testing.B) {
	const keys, slots = 150_000, 20_000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var faults int64
	for b.Loop() {
		debug.FreeOSMemory()
		l := newLayerFor(keys, slots)
		var before, after unix.Rusage
		var in inserts
		key := make([]byte, 0, 32)
		_ = unix.Getrusage(unix.RUSAGE_THREAD, &before)
		for i := range 5000 { // its first few hundred milliseconds
			in.add(l, opSet, fmt.Append(keyspace.Data.AppendNumbered(key, uint64(i), ""), i), nil)
		}
		_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
		faults += after.Minflt - before.Minflt
	}
	b.ReportMetric(float64(faults)/float64(b.N), "faults")
}
