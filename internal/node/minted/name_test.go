package minted

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

var (
	key   = []byte("key")
	birth = Birth{Nonce: 7, Level: call.Strict, Catalog: 300, At: 1_800_000_000, Voters: []state.VoterID{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 4}, {Node: 3, Incarnation: 1}}}
)

// A name that stopped being read as it was written could be born a second time.
const stored = "kv/al~ice/~AQAAAAAAAAAHAawCgMjOtA0DAAAAAQEAAAAAAgQAAAAAAwEAKnnRtTCUbI18hPot"

func TestAStoredNameStillSaysTheSame(t *testing.T) {
	got, ok := Parse(stored)
	if name := birth.Name(key, "kv", "al~ice/"); name != stored || !ok || !reflect.DeepEqual(*got, birth) || !Signed(key, stored) {
		t.Fatalf("the name is %s, and the stored one says %+v", name, got)
	}
}

func TestAnyChangeUndoesTheSignature(t *testing.T) {
	if Signed([]byte("another cluster's"), stored) {
		t.Error("another key accepts the name")
	}
	for i := range len(stored) {
		for _, other := range []string{"", "A", "B", "\n", stored[i:i+1] + "A"} {
			if changed := state.Group(stored[:i] + other + stored[i+1:]); changed != stored && Signed(key, changed) {
				t.Errorf("%q passes for minted", changed)
			}
		}
	}
}

func TestTheLongestNameFits(t *testing.T) {
	b := Birth{Level: call.Causal, Catalog: math.MaxUint64, At: math.MaxInt64, Voters: slices.Repeat([]state.VoterID{{Incarnation: math.MaxUint32}}, 5)}
	if name := b.Name(key, "kv", strings.Repeat("x", MaxPrefixBytes)).Public().Name; len(name) > call.MaxNameBytes {
		t.Fatalf("it has %d bytes", len(name))
	}
}

func FuzzNoOtherNameIsMinted(f *testing.F) {
	for _, name := range []string{stored, "", "kv/~", "kv/a~AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		b, shaped := Parse(state.Group(name))
		if shaped && len(b.Voters) == 0 || Signed(key, state.Group(name)) != (name == stored) {
			t.Fatalf("%q reads as %+v", name, b)
		}
	})
}
