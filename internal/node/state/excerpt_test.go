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
		for range 40 {
			excerpt, frozen := ExcerptOf(group.keys, 1<<20), maps.Clone(model)
			size := len(excerpt.data)
			if short := ExcerptOf(group.keys, size-1); short != nil && size > 0 {
				t.Fatalf("seed %d: %d bytes fit in one fewer", seed, size)
			}
			key, value := randomKey(r), randomKey(r)
			model[key] = value
			group.apply(0, function.Effect{Op: function.Put, Key: key, Value: []byte(value)})
			for range 20 {
				probe(t, r, Values{Keys: excerpt}, frozen)
			}
			excerpt.Close()
		}
	}
}
