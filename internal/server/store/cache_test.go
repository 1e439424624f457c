package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
)

func TestOneReadOfPebbleLoadsAllKindsOfASmallGroup(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	for _, name := range []string{"s1", "akey", "d1", "q1", "r", "t\x00fence"} {
		s.Get(keyspace.Data.Numbered(7, name))
	}
	if s.reads != 1 {
		t.Errorf("%d reads", s.reads)
	}
}

func TestRecordsOnEitherSideOfTheCachesEndAreReadAlike(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	names := []string{"s", "t", "t\x00", "t\x00\xff", env.ColdNames, "ta", "u"}
	for i, name := range names {
		key := keyspace.Data.Numbered(7, name)
		_, before := s.Get(key)
		s.Set(key, []byte(name))
		scanned := 0
		s.Scan(keyspace.Data.Numbered(7, "a"), keyspace.Data.Numbered(7, name+"\x00"), func(_, _ []byte) bool { scanned++; return true })
		if value, _ := s.Get(key); before || string(value) != name || scanned != i+1 {
			t.Errorf("%q: found before: %v; it then holds %q, and a scan gives %d keys", name, before, value, scanned)
		}
	}
}

func TestTheScheduleIsScannedWithoutPebbleAndLeavesNoTrailOfPages(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	const ahead = 500
	entry := func(at uint64) []byte { return keyspace.Wake.Numbered(at, "presence/tile") }
	for now := range uint64(50 * ahead) {
		var due []uint64
		s.Scan(entry(0), entry(now+1), func(key, _ []byte) bool {
			at, _ := keyspace.Split(key)
			due = append(due, at)
			return true
		})
		if now < ahead && len(due) > 0 || now >= ahead && (len(due) != 1 || due[0] != now) {
			t.Fatalf("at %d, %v are due", now, due)
		}
		s.Delete(entry(now))
		s.Set(entry(now+ahead), nil)
	}
	if s.reads != 1 || s.cache.bytes > 4*ahead*len(entry(0)) {
		t.Errorf("%d reads of Pebble, and %d bytes of pages", s.reads, s.cache.bytes)
	}
}

func TestACacheThatFillsMakesRoomWithoutAPassOverAllItsPages(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	for slot := 0; s.cache.slots.count == slot; slot++ {
		s.Get(keyspace.Data.Numbered(uint64(slot), "akey"))
	}
	passed := 0
	for f := range s.cache.slots.all {
		if !s.cache.pagesOf(f)[0].used {
			passed++
		}
	}
	if passed > 1000 {
		t.Errorf("one read went over %d pages", passed)
	}
}

func TestAListOfWorkIsPolledWithoutPebble(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	for range 10 {
		for _, list := range []keyspace.Space{keyspace.Wake, keyspace.Release} {
			s.Scan(list.Numbered(0, ""), list.EndOfNumbers(), func(_, _ []byte) bool { return true })
			s.Get(list.Numbered(7, "kv/group"))
		}
	}
	if s.reads != 2 {
		t.Errorf("%d reads", s.reads)
	}
}
