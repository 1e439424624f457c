package core

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"tagalong/internal/node/state"
)

// sizedKeys has zeros under each key, as many as it says.
type sizedKeys map[string]int

func (k sizedKeys) Get(key string) ([]byte, bool) {
	size, ok := k[key]
	return make([]byte, size), ok
}

func (k sizedKeys) Scan(from, to string, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(k)) {
		if from <= key && key < to && !visit([]byte(key), make([]byte, k[key])) {
			return
		}
	}
}

// copyBeside takes a snapshot, with the writes that meanwhile names after each piece.
func copyBeside(t *testing.T, meanwhile func(piece int) sizedKeys) {
	t.Helper()
	source, copied, tr := sizedKeys{}, sizedKeys{}, new(transfer)
	for i := range 20 {
		source[fmt.Sprint("t", i)] = 100_000
	}
	for n := range 20 {
		tr.piece = &piece{Last: true}
		if tr.read(source, state.EndOfKeys, tr.piece); tr.size() > 6<<20 {
			t.Fatalf("piece %d has %d bytes", n, tr.size())
		}
		for _, ch := range tr.piece.Changes {
			copied[ch.Key] = len(ch.Value)
		}
		if tr.piece.Last {
			if !maps.Equal(source, copied) {
				t.Errorf("the copy has %v of %v", copied, source)
			}
			return
		}
		for key, size := range meanwhile(n) {
			source[key] = size
			tr.miss(state.Batch{}.With([]state.Change{{Key: key, Value: make([]byte, size)}}))
		}
	}
	t.Error("the snapshot doesn't end")
}

func TestASnapshotGainsOnWritesAheadOfIt(t *testing.T) {
	copyBeside(t, func(piece int) sizedKeys { return sizedKeys{fmt.Sprintf("u%02d", piece): 200_000} })
}

func TestWritesThatASnapshotMissedGoInBoundedPieces(t *testing.T) {
	copyBeside(t, func(piece int) sizedKeys {
		writes := sizedKeys{"a0": piece, "a9": piece}
		for i := 0; piece == 0 && i < 20; i++ {
			writes[fmt.Sprint("a", i)] = 1 << 20
		}
		return writes
	})
}
