package store

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyACompactionThatIsInNoHurryRests(t *testing.T) {
	const work = time.Second
	for _, c := range []struct {
		category vfs.DiskWriteCategory
		hurried  bool
		want     time.Duration
	}{{compactionWrites, false, 5 * work}, {compactionWrites, true, work}, {vfs.WriteCategoryUnspecified, false, work}} {
		synctest.Test(t, func(t *testing.T) {
			files, began := newFiles(vfs.NewMem()), time.Now()
			files.hurried.Store(c.hurried)
			table, err := files.Create("1.sst", c.category)
			for range work / time.Millisecond {
				if time.Sleep(time.Millisecond); err == nil {
					_, err = table.Write([]byte("block"))
				}
			}
			if took := time.Since(began); err != nil || took != c.want {
				t.Errorf("%+v took %v: %v", c, took, err)
			}
		})
	}
}

// watchedCompactions calls onTable before a compaction makes each table.
type watchedCompactions struct {
	vfs.FS
	onTable func()
}

func (w watchedCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites {
		w.onTable()
	}
	return w.FS.Create(name, category)
}

// Pebble doesn't export the name that it gives those writes.
func TestCompactionsAreKnownByTheirWrites(t *testing.T) {
	var tables atomic.Int64
	s := newRig(t, watchedCompactions{vfs.Default, func() { tables.Add(1) }}, t.TempDir())
	defer s.mustClose(t)
	fill(s)
	fill(s)
	if err := s.db.Compact(context.Background(), []byte("a"), []byte("z"), false); err != nil || tables.Load() == 0 {
		t.Errorf("%d tables were seen to be compacted: %v", tables.Load(), err)
	}
}

func TestAStoreHurriesOnlyOnceItIsBehind(t *testing.T) {
	released := make(chan struct{})
	s := newRig(t, watchedCompactions{vfs.Default, func() { <-released }}, t.TempDir())
	defer s.mustClose(t)
	defer close(released)
	layers := 0
	for ; !s.files.hurried.Load() && layers < 3*hurriedDepth; layers++ {
		s.Set([]byte("d"), make([]byte, s.layerBytes+1))
		s.sync()
		s.endRetirement(true)
		if err := s.db.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if layers < hurriedDepth || !s.files.hurried.Load() {
		t.Errorf("after %d layers, hurried is %v", layers, s.files.hurried.Load())
	}
}
