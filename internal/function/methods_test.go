package function

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestReplacedVersionsKeepTheirMethods(t *testing.T) {
	const names = 30
	random, methods := rand.New(rand.NewPCG(1, 1)), map[string]Method{}
	var versions []Deployment
	var want []map[string]Method
	for range 300 {
		for range random.IntN(6) {
			name := strconv.Itoa(random.IntN(names))
			if delete(methods, name); random.IntN(3) > 0 {
				methods[name] = Method{Write: random.IntN(2) == 0, Access: Access(random.IntN(3))}
			}
		}
		versions = Append(versions, Deployment{Manifest: Manifest{Methods: maps.Clone(methods)}})
		want = append(want, maps.Clone(methods))
	}
	for i, d := range versions {
		if got := d.Whole().Manifest.Methods; !maps.Equal(got, want[i]) {
			t.Fatalf("version %d has %v, want %v", i+1, got, want[i])
		}
		for n := range names {
			wanted, had := want[i][strconv.Itoa(n)]
			if got, has := d.Method(strconv.Itoa(n)); got != wanted || has != had {
				t.Fatalf("method %d of version %d is %v, %v", n, i+1, got, has)
			}
		}
	}
}
