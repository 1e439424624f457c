package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/node/keyspace"
)

func TestASlotIsDroppedWithoutAReadInItsTurn(t *testing.T) {
	for _, asTable := range []bool{false, true} {
		for _, keys := range []int{3, fewKeys + 1} {
			s := newRig(t, vfs.NewMem(), "store")
			key := func(slot uint64, i int) []byte { return keyspace.Data.Numbered(slot, fmt.Sprint("a", i)) }
			retire := func() {
				s.sync()
				s.endRetirement(true)
				s.retire(false)
				s.endRetirement(true)
			}
			for i := range 4 * keys {
				s.Set(key(uint64(i/keys), i%keys), []byte("old"))
			}
			retire()

			reads, tables := s.reads, s.db.Metrics().Ingest.Count
			for _, slot := range []uint64{3, 1, 2} {
				s.DeleteRange(keyspace.Data.Numbered(slot, ""), keyspace.Data.Numbered(slot, "v"))
			}
			if s.reads != reads {
				t.Errorf("dropping slots took %d reads of Pebble", s.reads-reads)
			}
			if s.Set(key(2, 1), []byte("new")); asTable {
				s.Set([]byte("c"), make([]byte, s.options.MemTableSize))
			}
			retire()

			left := map[string]int{}
			s.Scan(keyspace.Data.Start(), keyspace.Data.End(), func(key, value []byte) bool {
				slot, _ := keyspace.Split(key)
				left[fmt.Sprint(slot, " ", string(value))]++
				return true
			})
			if len(left) != 2 || left["0 old"] != keys || left["2 new"] != 1 {
				t.Errorf("of slots with %d keys, %v are left", keys, left)
			}
			if ingested := s.db.Metrics().Ingest.Count > tables; ingested != asTable {
				t.Errorf("the layer went in as a table: %v", ingested)
			}
			s.mustClose(t)
		}
	}
}
