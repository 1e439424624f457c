package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tagalong/internal/env"
)

func TestAPrefetchSparesATurnTheWaitForASlowDevice(t *testing.T) {
	var slow atomic.Bool
	var deviceReads atomic.Int64
	var systemCache sync.Map
	r := newRig(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt || !slow.Load() {
			return nil
		}
		if _, cached := systemCache.LoadOrStore(op, true); !cached {
			deviceReads.Add(1)
			time.Sleep(2 * deviceWait)
		}
		return nil
	})), "store")
	defer r.mustClose(t)

	// Each value fills a block, so each key is a read of its own.
	key := func(i int) []byte { return fmt.Appendf(nil, "g%03d", i) }
	value := make([]byte, 20<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for i := range 2 * slowSeeks {
		r.check(r.db.Set(key(i), value, nil))
	}
	r.check(r.db.Flush())
	r.awaitParity()
	r.reads = readsPerIter + 1
	if r.refresh(); r.Slow() {
		t.Fatal("a store that has read nothing is slow")
	}

	slow.Store(true)
	for i := range slowSeeks {
		r.Get(key(slowSeeks + i))
	}
	if !r.Slow() {
		t.Fatalf("it isn't slow after %d waits", deviceReads.Load())
	}

	cold, before, done := key(0), deviceReads.Load(), false
	r.Prefetch(func(disk env.Reader) { disk.Get(cold) }, func() { done = true })
	for !done {
		(<-r.posted)()
	}
	fetched := deviceReads.Load()
	if got, _ := r.Get(cold); string(got) != string(value) || fetched == before || deviceReads.Load() != fetched {
		t.Errorf("got %d bytes, with %d waits in the prefetch and %d after it", len(got), fetched-before, deviceReads.Load()-fetched)
	}

	for range 100 * seeksJudged {
		if r.Get(cold); !r.Slow() {
			return
		}
	}
	t.Error("it is still slow, though its reads are served from memory")
}
