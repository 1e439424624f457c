package store

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// inPebble closes a store and opens it again, which leaves no layer. It gives the largest value there, and the bytes of all.
func (r *rig) inPebble(t *testing.T, files vfs.FS) (largest, total int) {
	r.mustClose(t)
	*r = *newRig(t, files, "store")
	iter := r.newIter()
	for iter.First(); iter.Valid(); iter.Next() {
		largest, total = max(largest, len(iter.Value())), total+len(iter.Value())
	}
	if err := iter.Close(); err != nil {
		t.Fatal(err)
	}
	return largest, total
}

func TestLargeValuesAreStoredInPiecesAndLeaveNoneBehind(t *testing.T) {
	sizes := []int{0, 10, pieceBytes - 1, pieceBytes, pieceBytes + 1, 2 * pieceBytes, 5*pieceBytes + 7}
	r, files, m := rand.New(rand.NewPCG(1, 2)), vfs.NewMem(), model{}
	s, random := newRig(t, files, "store"), rand.NewChaCha8([32]byte{})
	for range 12 {
		frozen, snapshot := maps.Clone(m), s.Snapshot()
		for range 60 {
			key, value := randomKey(r)[:2]+string(rune('0'+r.IntN(6))), make([]byte, sizes[r.IntN(len(sizes))])
			_, _ = random.Read(value)
			switch n := r.IntN(20); {
			case n < 15:
				s.Set([]byte(key), value)
				m[key] = string(value)
			case n < 18:
				s.Delete([]byte(key))
				delete(m, key)
			default:
				s.DeleteRange([]byte(key), []byte(key[:2]+"9"))
				maps.DeleteFunc(m, func(k, _ string) bool { return key <= k && k < key[:2]+"9" })
			}
			if m.probe(t, r, s); r.IntN(2) == 0 {
				s.sync()
			}
		}
		if !maps.Equal(read(snapshot), frozen) {
			t.Fatal("a snapshot has changed")
		}
		largest, spare := s.inPebble(t, files)
		for key, want := range m {
			if got, _ := s.Get([]byte(key)); string(got) != want {
				t.Fatalf("%s has %d bytes that are not the %d written", key, len(got), len(want))
			}
			spare -= len(want)
		}
		if largest > pieceBytes || spare > 1<<10 || !maps.Equal(read(s), m) {
			t.Fatalf("Pebble holds a value of %d bytes, and %d bytes beside the values", largest, spare)
		}
	}
	s.mustClose(t)
}

func TestAnEarlierStoresLargeValuesAreReadWhole(t *testing.T) {
	files, m := vfs.NewMem(), model{"a": string(make([]byte, pieceBytes)), "b": string(make([]byte, 3*pieceBytes))}
	s := newRig(t, files, "store")
	for key, value := range m {
		if err := s.db.Set([]byte(key), []byte(value), nil); err != nil {
			t.Fatal(err)
		}
	}
	if s.inPebble(t, files); !maps.Equal(read(s), m) {
		t.Error("they have changed")
	}
	s.mustClose(t)
}
