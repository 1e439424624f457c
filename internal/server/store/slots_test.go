package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
)

// ordered is a model for keys that are shaped as a node's are, which take the cache's and the families' ways.
type ordered struct{ *btree.Map[string, string] }

// nodeKey gives a key, or with luck the bare start of a kind, a slot or a space.
func nodeKey(r *rand.Rand, names int) string {
	name := string("aaaadtu"[r.IntN(7)]) + fmt.Sprint(r.IntN(names)) + strings.Repeat("x", r.IntN(50)/49*300)
	key := keyspace.Data.Numbered([]uint64{0, 1, 1, 1, 2, 256, lastSlot, lastSlot + 1}[r.IntN(8)], name)
	switch n := r.IntN(40); {
	case n < 4:
		key = keyspace.Space("cegw"[n]).Key(name)
	case n < 6:
		key = key[:1+r.IntN(prefixBytes+1)]
	}
	return string(key)
}

// nodeRange gives a range that mostly ends within its kind, or with it, or with its slot or its space.
func nodeRange(r *rand.Rand, names int) (from, to string) {
	from = nodeKey(r, names)
	end := []byte(from[:min(len(from), []int{1, prefixBytes, prefixBytes + 1, prefixBytes + 1, prefixBytes + 2, prefixBytes + 3}[r.IntN(6)])])
	if end[len(end)-1]++; r.IntN(10) == 0 {
		return from, nodeKey(r, names)
	}
	return from, string(end)
}

func (m ordered) between(from, to string, limit int) (pairs [][2]string) {
	m.Ascend(from, func(key, value string) bool {
		if key < to {
			pairs = append(pairs, [2]string{key, value})
		}
		return key < to && len(pairs) < limit
	})
	return pairs
}

func (m ordered) write(r *rand.Rand, names int, s *Store) {
	key := nodeKey(r, names)
	switch n := r.IntN(4000); {
	case n < 3400:
		value := strings.Repeat(string(rune('a'+r.IntN(26))), r.IntN(2<<r.IntN(8+r.IntN(30)/29*3)))
		s.Set([]byte(key), []byte(value))
		m.Set(key, value)
	case n < 3500: // a value that the store has lent
		from, to := nodeRange(r, names)
		for _, pair := range m.between(from, to, 1) {
			value, _ := s.Get([]byte(pair[0]))
			s.Set([]byte(key), value)
			m.Set(key, pair[1])
		}
	case n < 3990:
		s.Delete([]byte(key))
		m.Delete(key)
	default:
		from, to := nodeRange(r, names)
		if n < 3999 && len(from) > prefixBytes { // as a node drops a slot
			from, to = from[:prefixBytes], from[:prefixBytes]+"u5"
		}
		s.DeleteRange([]byte(from), []byte(to))
		for _, pair := range m.between(from, to, m.Len()) {
			m.Delete(pair[0])
		}
	}
}

func (m ordered) probe(r *rand.Rand, names int, reader env.Reader) error {
	from, to := nodeRange(r, names)
	want, present := m.Get(from)
	if got, ok := reader.Get([]byte(from)); ok != present || string(got) != want {
		return fmt.Errorf("Get(%q) = %.20q, %v; want %.20q, %v", from, got, ok, want, present)
	}
	var got [][2]string
	limit := 1 << r.IntN(9)
	reader.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		got = append(got, [2]string{string(key), string(value)})
		return len(got) < limit
	})
	if want := m.between(from, to, limit); !slices.Equal(got, want) {
		return fmt.Errorf("Scan(%q, %q) = %.20q, want %.20q", from, to, got, want)
	}
	return nil
}

func TestSlotsMatchAModelWhateverIsCached(t *testing.T) {
	cases := []struct{ names, cacheBytes, layerBytes, writesPerProbe int }{
		{20, 1 << 20, 256 << 10, 1}, {1000, 1 << 20, 256 << 10, 3}, {1000, 20 << 10, 256 << 10, 3}, {1000, 0, 1 << 20, 3},
		{100_000, 1 << 20, 1 << 20, 10}, // families outgrow maxUnsorted
	}
	for seed, c := range cases {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			r, m := rand.New(rand.NewPCG(uint64(seed), 2)), ordered{new(btree.Map[string, string])}
			s := newRig(t, vfs.NewMem(), "store")
			s.cache.budget, s.layerBytes = c.cacheBytes, c.layerBytes
			var readers sync.WaitGroup
			defer s.mustClose(t)
			defer readers.Wait()
			for i := range 4000 {
				for range c.writesPerProbe {
					m.write(r, c.names, s.Store)
				}
				if err := m.probe(r, c.names, s); err != nil {
					t.Fatal(err)
				}
				if s.cache.bytes > c.cacheBytes+4*pageBytes {
					t.Fatalf("the cache takes %d bytes", s.cache.bytes)
				}
				if i%20 == 0 && c.layerBytes <= 1<<20 {
					s.sync()
				}
				if i%200 == 0 {
					frozen, snapshot, own := ordered{m.Copy()}, s.Snapshot(), rand.New(rand.NewPCG(r.Uint64(), 0))
					readers.Go(func() {
						defer snapshot.Close()
						for range 200 {
							if err := frozen.probe(own, c.names, snapshot); err != nil {
								t.Error("a snapshot: ", err)
								return
							}
						}
					})
				}
			}
			if s.cache.forget(0, 1<<64-1); s.cache.bytes != 0 || s.cache.slots.count > 0 {
				t.Errorf("an emptied cache counts %d bytes and %d slots", s.cache.bytes, s.cache.slots.count)
			}
		})
	}
}

func TestASnapshotsScanIsUnmovedByWritesBetweenItsSteps(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	key := func(i int) []byte { return keyspace.Data.Numbered(1, fmt.Sprintf("a%03d", i)) }
	for i := 100; i < 200; i += 2 {
		s.Set(key(i), []byte("old"))
	}
	next := 100
	s.Snapshot().Scan(key(0), key(999), func(got, value []byte) bool {
		if string(got) != string(key(next)) || string(value) != "old" {
			t.Fatalf("got %q, %q; want key %d", got, value, next)
		}
		s.Set(key(next-99), nil)
		s.Set(key(next+1), nil)
		s.Set(key(next+2), []byte("new"))
		s.view.Scan(key(0), key(999), func(_, _ []byte) bool { return false }) // sorts the new keys in
		next += 2
		return true
	})
	if next != 200 {
		t.Errorf("the scan ended at %d", next)
	}
}

func TestAWarmGroupIsReadAndWrittenWithoutPebbleOrAllocation(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	key, absent, end := keyspace.Data.Numbered(7, "ak"), keyspace.Data.Numbered(7, "a"), keyspace.Data.Numbered(7, "b")
	value := []byte("value")
	s.Get(key)
	reads := s.reads
	allocations := testing.AllocsPerRun(1000, func() {
		s.Set(key, value)
		s.Get(key)
		s.Get(absent)
		s.Scan(absent, end, func(_, _ []byte) bool { return true })
	})
	if allocations > 0 || s.reads != reads {
		t.Errorf("%v allocations a call, and %d reads of Pebble", allocations, s.reads-reads)
	}
}

func TestAQuietStoreLetsGoOfALargeLayer(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	s.layerBytes = 10 * largeLayerBytes
	for range 3 {
		if err := s.log.files[s.log.file].grow(s.limits.log); err != nil {
			t.Fatal(err)
		}
	}
	s.Set([]byte("k"), make([]byte, largeLayerBytes))
	s.lookedAt = time.Now().Add(time.Hour)
	if s.sync(); s.layers[0].bytes < largeLayerBytes {
		t.Fatal("the layer was retired at once")
	}
	for range 2 { // one look finds the write, and the next finds none
		s.lookedAt = time.Now().Add(-quietAfter)
		s.sync()
	}
	if value, _ := s.Get([]byte("k")); s.layers[0].bytes >= largeLayerBytes || len(value) != largeLayerBytes {
		t.Errorf("the layer has %d bytes, and the value %d", s.layers[0].bytes, len(value))
	}
}

func TestAQuietStoreHasPebbleLetGoOfEarlierLayers(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	s.lookedAt = time.Now().Add(time.Hour)
	for i := 0; s.unflushed < largeLayerBytes; i++ {
		s.Set([]byte{'k', byte(i), byte(i >> 8)}, make([]byte, 4<<10))
		s.sync()
		s.endRetirement(true)
	}
	before := s.db.Metrics().Flush.Count
	for range 2 {
		s.lookedAt = time.Now().Add(-quietAfter)
		s.sync()
	}
	if s.endRetirement(true); s.db.Metrics().Flush.Count == before || s.unflushed > 0 {
		t.Errorf("Pebble has not flushed, and %d bytes count as in its memory", s.unflushed)
	}
}

func TestABusyGroupFindsItsOldRecordsAndSeldomAsksPebbleForNewOnes(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	record := func(i int) []byte { return keyspace.Data.Numbered(7, fmt.Sprintf("u%08d", i)) }
	const writes = 20_000
	asked := 0
	for i := range writes {
		before := s.reads // only EndTurn resets it
		if _, found := s.Get(record(i)); found {
			t.Fatalf("record %d was found before it was written", i)
		}
		asked += s.reads - before
		s.Set(record(i), make([]byte, 50))
		if _, found := s.Get(record(max(i-3000, i/2))); !found {
			t.Fatalf("an older record is missing at write %d", i)
		}
		if i%100 == 0 {
			s.sync()
		}
	}
	if asked > writes/20 {
		t.Errorf("Pebble was asked for %d new records of %d", asked, writes)
	}
}

func TestALayerTakesLittleMoreThanItsValuesOfAnySize(t *testing.T) {
	for _, size := range []int{1000, chunkBytes/4 - 100, chunkBytes / 4, 33_000, 64_000, chunkBytes, 200_000} {
		const keys = 200
		l, value := newLayer(), func(i int) []byte { return slices.Repeat([]byte{byte(i)}, size) }
		var before []moment
		for i := range keys {
			before = append(before, l.seal())
			l.apply(opSet, fmt.Append(nil, "k", i), value(i))
		}
		for i := range keys {
			_, early := before[i].get(fmt.Append(nil, "k", i))
			if got, _ := l.live().get(fmt.Append(nil, "k", i)); early || !slices.Equal(got, value(i)) {
				t.Fatalf("value %d of %d bytes is wrong, or seen too early", i, size)
			}
		}
		if l.bytes > keys*size*4/3 {
			t.Errorf("%d values of %d bytes take %d", keys, size, l.bytes)
		}
	}
}

func TestAPowerCutKeepsEverySyncedTurnOfLayersThatGoInAsTables(t *testing.T) {
	r, files, m := rand.New(rand.NewPCG(5, 5)), newCrashable(), model{}
	s, ingested := newRig(t, files, "store"), uint64(0)
	for range 30 {
		var synced model
		for turn, last := 0, 1+r.IntN(4); turn <= last; turn++ {
			synced = maps.Clone(m)
			for range 1 + r.IntN(60) {
				key, value := randomKey(r), strings.Repeat(fmt.Sprint(r.Uint32()), r.IntN(6000))
				if m[key] = value; r.IntN(5) > 0 {
					s.Set([]byte(key), []byte(value))
				} else {
					s.Delete([]byte(key))
					delete(m, key)
				}
			}
			if turn < last {
				s.sync()
			}
		}
		s.EndTurn()
		time.Sleep(time.Duration(r.IntN(3000)) * time.Microsecond) // only to vary where the cut falls
		files = files.cut(vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(3) * 50, RNG: r})
		s.endRetirement(true)
		ingested += s.db.Metrics().Ingest.Count
		s.mustClose(t)
		s = newRig(t, files, "store")
		if kept := read(s); maps.Equal(kept, synced) {
			m = synced
		} else if !maps.Equal(kept, m) {
			t.Fatal("the store holds neither of the last two turns")
		}
	}
	if s.mustClose(t); ingested == 0 {
		t.Error("no layer went in as a table")
	}
}
