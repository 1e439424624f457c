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
			keys, full := s.fill()
			for slot, key := range keys {
				if slot == 7_600 && strings.HasSuffix(how, "two spells") { // the store is rewritten in between, as on a slow machine
					s.hurryUntilItTakes(t, full/2-1, false)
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
			s.hurryUntilItTakes(t, full/4, how == "slots beside writes")
			if left := len(read(s)); left != len(keys)/10 {
				t.Errorf("%d keys are left", left)
			}
			s.mustClose(t)
		})
	}
}

func TestAFewDeletionsLeaveTheDiskThoughTheStoreRestarts(t *testing.T) {
	for _, how := range []string{"slots", "keys"} {
		for _, restart := range []string{"never", "with them in the log", "with them in Pebble"} {
			t.Run(how+", "+restart, func(t *testing.T) {
				files := vfs.NewMem()
				s := newRig(t, files, "store")
				keys, full := s.fill()
				if restart != "never" {
					s.reclaimer.stop()
				}
				for slot := range len(keys) / 5 {
					if how == "keys" {
						s.Delete(keys[slot])
					} else {
						s.DeleteRange(keyspace.Data.Numbered(uint64(slot), ""), keyspace.Data.Numbered(uint64(slot), "v"))
					}
				}
				if s.sync(); restart == "with them in Pebble" {
					s.pour(false)
				}
				if restart != "never" {
					s.mustClose(t)
					s = newRig(t, files, "store")
				}
				s.hurryUntilItTakes(t, full*9/10, false)
				s.mustClose(t)
			})
		}
	}
}

// fill gives each of many slots a key, and says what they take.
func (r *rig) fill() (keys [][]byte, bytes int64) {
	for slot := range uint64(10_000) {
		keys = append(keys, keyspace.Data.Numbered(slot, "a"+rand.Text()+rand.Text()+rand.Text()))
		if r.Set(keys[slot], []byte(rand.Text())); slot%100 == 99 {
			r.sync()
		}
	}
	r.pour(true)
	return keys, r.db.Metrics().Total().TablesSize
}

func (r *rig) pour(flush bool) {
	r.endRetirement(true)
	r.retire(flush)
	r.endRetirement(true)
}

func (r *rig) hurryUntilItTakes(t *testing.T, bytes int64, busy bool) {
	for deadline := time.Now().Add(time.Minute); r.db.Metrics().Total().TablesSize > bytes; time.Sleep(time.Millisecond) {
		if r.layerBorn, r.lookedAt = (time.Time{}), (time.Time{}); busy {
			r.written = quietBytes
		}
		if r.sync(); time.Now().After(deadline) {
			t.Fatalf("the store takes %d bytes; want at most %d", r.db.Metrics().Total().TablesSize, bytes)
		}
	}
}
