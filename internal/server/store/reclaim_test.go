package store

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/node/keyspace"
)

func TestWhatIsDeletedLeavesTheDisk(t *testing.T) {
	for _, how := range []string{"slots", "keys", "slots beside writes", "slots, in two spells", "keys, in two spells"} {
		t.Run(how, func(t *testing.T) {
			s := newRig(t, vfs.NewMem(), "store")
			size := func() int64 { return s.db.Metrics().Total().TablesSize }
			var keys [][]byte
			for slot := range uint64(10_000) {
				keys = append(keys, keyspace.Data.Numbered(slot, "a"+rand.Text()+rand.Text()+rand.Text()))
				if s.Set(keys[slot], []byte(rand.Text())); slot%100 == 99 {
					s.sync()
				}
			}
			s.endRetirement(true)
			s.retire(true)
			s.endRetirement(true)
			full := size()
			hurryUntil := func(shrunk func() bool) {
				for deadline := time.Now().Add(time.Minute); !shrunk(); time.Sleep(time.Millisecond) {
					if s.layerBorn, s.lookedAt = (time.Time{}), (time.Time{}); how == "slots beside writes" {
						s.written = quietBytes
					}
					if s.sync(); time.Now().After(deadline) {
						t.Fatalf("what is left of %d bytes takes %d", full, size())
					}
				}
			}
			for slot, key := range keys {
				if slot == 7_600 && strings.HasSuffix(how, "two spells") { // the store is rewritten in between, as on a slow machine
					hurryUntil(func() bool { return size() < full/2 })
				}
				switch {
				case slot%10 == 0:
					s.sync()
				case strings.HasPrefix(how, "keys"):
					s.Delete(key)
				default:
					s.DeleteRange(keyspace.Data.Numbered(uint64(slot), ""), keyspace.Data.Numbered(uint64(slot), "v"))
				}
			}
			hurryUntil(func() bool { return size() <= full/4 })
			if left := len(read(s)); left != len(keys)/10 {
				t.Errorf("%d keys are left", left)
			}
			s.mustClose(t)
		})
	}
}
