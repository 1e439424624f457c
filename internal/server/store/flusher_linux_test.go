package store

import (
	"path/filepath"
	"testing"
)

func TestAFlushAloneIsTrustedOnlyWhereThisRunHasSynced(t *testing.T) {
	f := &flusher{}
	f.unproven[0].to, f.unproven[1].to = 100, 100
	for i, write := range []struct {
		file     int
		from, to int64
		trusted  bool
	}{
		{0, 0, 10, false}, {0, 10, 30, false}, {0, 0, 30, true}, {1, 0, 10, false},
		{0, 50, 60, false}, {0, 30, 40, false}, {0, 35, 45, false}, {0, 40, 45, true}, {0, 45, 46, false},
		{0, 100, 110, true}, {0, 90, 110, false}, {0, 46, 120, false}, {0, 0, 200, true},
	} {
		if got := f.takes(write.file, write.from, write.to); got != write.trusted {
			t.Errorf("write %d, %+v: got %v", i, write, got)
		}
	}
}

func TestEverySyncFlushesTheDisk(t *testing.T) {
	s := newRig(t, nil, filepath.Join(t.TempDir(), "store"))
	defer s.mustClose(t)
	async := s.log.writer.async
	if async == nil || async.flusher == nil {
		t.Skip("the disk has a journal, or no cache to flush")
	}
	apart := 0
	for range 3 * minLogBytes / blockBytes {
		before := async.flusher.flushes()
		s.Set([]byte("key"), []byte("value"))
		if s.sync(); async.flusher.flushes() == before {
			t.Fatal("a sync ended with no flush")
		}
		async.mu.Lock()
		switch {
		case async.inFlight: // the end of a file
		case async.request.opcode == iocbCmdFdsync:
			apart++
		case async.request.writeFlags == 0:
			t.Error("a write was neither synced nor flushed")
		}
		async.mu.Unlock()
	}
	if apart == 0 {
		t.Error("every write was synced in the slow way")
	}
}
