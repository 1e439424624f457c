package store

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/node/keyspace"
)

const crowd = 3400

var crowdStart, crowdEnd = keyspace.Data.Numbered(1, "a"), keyspace.Data.Numbered(1, "b")

// crowdedRig has a slot whose keys are all in Pebble, and every other one in the layer too. Another slot has been dropped.
func crowdedRig(t testing.TB) *rig {
	s := newRig(t, vfs.NewMem(), "store")
	for _, every := range []int{1, 2} {
		s.sync()
		s.endRetirement(true)
		s.retire(true)
		s.endRetirement(true)
		for i := 0; i < crowd; i += every {
			s.Set(keyspace.Data.Numbered(1, fmt.Sprint("aplayer", i)), make([]byte, 40))
		}
	}
	s.DeleteRange(keyspace.Data.Numbered(2, ""), keyspace.Data.Numbered(2, "v"))
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestASnapshotsScanTakesNoLockForEachKey(t *testing.T) {
	s, seen := crowdedRig(t), 0
	lock := &s.layers[0].mu
	var stuck *time.Timer
	s.Snapshot().Scan(crowdStart, crowdEnd, func(_, _ []byte) bool {
		if seen++; seen == 1 {
			lock.Lock()
			stuck = time.AfterFunc(30*time.Second, lock.Unlock)
		}
		return seen < 200
	})
	if !stuck.Stop() {
		t.Fatal("the scan waited for the layer's lock")
	}
	lock.Unlock()
}

func BenchmarkParallelScans(b *testing.B) {
	for _, readers := range []int{1, 4} {
		b.Run(fmt.Sprint(readers), func(b *testing.B) {
			s := crowdedRig(b)
			var scans sync.WaitGroup
			b.ResetTimer()
			for range readers {
				snapshot := s.Snapshot()
				scans.Go(func() {
					for range b.N {
						snapshot.Scan(crowdStart, crowdEnd, func(_, _ []byte) bool { return true })
					}
				})
			}
			scans.Wait()
		})
	}
}
