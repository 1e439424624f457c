package state

import (
	"maps"
	"math/rand/v2"
	"testing"

	"tagalong/internal/function"
)

func TestAnExcerptKeepsTheValuesAsTheyWere(t *testing.T) {
	for seed := range uint64(20) {
		r, group, model := rand.New(rand.NewPCG(seed, 0)), newReplica(), map[string]string{}
		group.apply(0, function.Effect{Op: function.SetTimer, Key: "no value", Method: "m", At: 1})
		excerpt := new(Excerpt)
		for range 40 {
			fits, frozen := excerpt.Copy(group.keys, 1<<20), maps.Clone(model)
			if size := len(excerpt.data); !fits || size > 0 && new(Excerpt).Copy(group.keys, size-1) {
				t.Fatalf("seed %d: %d bytes don't fit, or fit in one fewer", seed, size)
			}
			key, value := randomKey(r), randomKey(r)
			model[key] = value
			group.apply(0, function.Effect{Op: function.Put, Key: key, Value: []byte(value)})
			for range 20 {
				probe(t, r, Values{Keys: excerpt}, frozen)
			}
		}
	}
}
