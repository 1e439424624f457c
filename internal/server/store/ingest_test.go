package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/node/keyspace"
)

// fillSlot writes values that don't compress, and a voter, to both the store and the model.
func (m model) fillSlot(r *rand.Rand, s *Store, slot uint64, keys int) {
	set := func(key []byte) {
		value := make([]byte, 100)
		for i := range value {
			value[i] = byte(r.Uint32())
		}
		s.Set(key, value)
		m[string(key)] = string(value)
	}
	for range keys {
		set(keyspace.Data.Numbered(slot, fmt.Sprintf("a%08x", r.Uint32())))
	}
	set(keyspace.Voter.Key(fmt.Sprint(slot)))
}

func TestSlotsThatComeInBulkAreNotRewritten(t *testing.T) {
	r, m, s := rand.New(rand.NewPCG(1, 1)), model{}, newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	fill := func(from, to uint64) {
		for slot := from; slot < to; slot++ {
			m.fillSlot(r, s.Store, slot, 100)
		}
		s.sync()
		s.endRetirement(true)
	}
	fill(0, 10) // too few for a table, so Pebble gets slots and voters together
	s.retire(false)
	s.endRetirement(true)
	if err := s.db.Compact(t.Context(), placeKey, []byte{0xff}, false); err != nil {
		t.Fatal(err)
	}
	for layer := range uint64(4) {
		fill(20+50*layer, 70+50*layer)
	}
	if levels := s.db.Metrics().Levels; levels[6].TableBytesIngested < 200*100*100 {
		t.Errorf("%d bytes went straight to the last level, and %d to the first", levels[6].TableBytesIngested, levels[0].TableBytesIngested)
	}
	if !maps.Equal(read(s), m) {
		t.Error("the store doesn't hold what was written")
	}
}

func TestALayerOfSeveralTablesGoesInWholeOrNotAtAll(t *testing.T) {
	r, files, m := rand.New(rand.NewPCG(2, 2)), newCrashable(), model{}
	s, slot, spare := newRig(t, files, "store"), uint64(3), uint64(0)
	for range 20 {
		// A range that is deleted and filled again may lie across a cut.
		for _, dropped := range []uint64{slot - 3, slot - r.Uint64N(2)} {
			from := keyspace.Data.Numbered(dropped, "")
			s.DeleteRange(from, keyspace.Data.Numbered(dropped, "v"))
			maps.DeleteFunc(m, func(key, _ string) bool { return strings.HasPrefix(key, string(from)) })
		}
		m.fillSlot(r, s.Store, slot, r.IntN(4)*1000)
		slot++
		m.fillSlot(r, s.Store, slot, 3200)
		s.sync()
		time.Sleep(time.Duration(r.IntN(5000)) * time.Microsecond) // only to vary where the power is cut
		files = files.cut(vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(3) * 50, RNG: r})
		s.endRetirement(true)
		metrics := s.db.Metrics()
		spare += metrics.Total().TablesIngested - metrics.Ingest.Count
		s.mustClose(t)
		if s = newRig(t, files, "store"); !maps.Equal(read(s), m) {
			t.Fatal("the store doesn't hold what was synced")
		}
	}
	if s.mustClose(t); spare == 0 {
		t.Error("no layer was cut")
	}
}
