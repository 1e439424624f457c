package record

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func FuzzEdits(f *testing.F) {
	f.Add([]byte(`{"players":[{"name":"ann"},{"name":"bob"}]}`), []byte(`{"players":[{"name":"bob"},{"name":"ann"}],"n":2}`))
	f.Add([]byte("old"), []byte{0, 1, 3})
	f.Add([]byte{}, []byte{0, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 1})
	f.Fuzz(func(t *testing.T, old, next []byte) {
		if got, err := Patch(old, Diff(old, next)); len(next) <= MaxDeltaBytes && (err != nil || !bytes.Equal(got, next)) {
			t.Errorf("got %q, %v", got, err)
		}
		if got, _ := Patch(old, next); len(got) > MaxDeltaBytes {
			t.Errorf("any edits give %d bytes", len(got))
		}
	})
}

func walker(r *rand.Rand, id uint64) []byte {
	return fmt.Appendf(nil, `{"player":"%016x","lat":52.5%d,"lon":13.4%d}`, id, r.IntN(1e5), r.IntN(1e5))
}

// stir moves, adds, removes and reorders one walker each.
func stir(r *rand.Rand, n int) (old, next []byte) {
	var crowd [][]byte
	for range n {
		crowd = append(crowd, walker(r, r.Uint64()))
	}
	old = bytes.Join(crowd, []byte(","))
	i, j := r.IntN(n), r.IntN(n)
	crowd[i], crowd[j] = crowd[j], append(crowd[i][:29:29], walker(r, 0)[29:]...)
	gone := r.IntN(n)
	crowd = slices.Insert(slices.Delete(crowd, gone, gone+1), r.IntN(n), walker(r, r.Uint64()))
	return old, bytes.Join(crowd, []byte(","))
}

func TestEditsGoByWhatHasChanged(t *testing.T) {
	for _, n := range []int{2, 15, 60, 1000} {
		total := 0
		for seed := range uint64(200) {
			old, next := stir(rand.New(rand.NewPCG(seed, 0)), n)
			edits := Diff(old, next)
			if got, err := Patch(old, edits); err != nil || !bytes.Equal(got, next) {
				t.Fatalf("seed %d of %d walkers: %v", seed, n, err)
			}
			total += len(edits)
		}
		if t.Log(n, "walkers:", total/200); total/200 > 100+n/2 { // pieces of a large result are found less often
			t.Errorf("among %d walkers, the edits take %d bytes", n, total/200)
		}
	}
}

func BenchmarkDiff(b *testing.B) {
	for _, n := range []int{15, 60, 1000} {
		r := rand.New(rand.NewPCG(1, 0))
		old, next := stir(r, n)
		other, _ := stir(r, n)
		for name, next := range map[string][]byte{"stirred": next, "others": other} {
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(len(Diff(old, next)))/float64(len(next)), "share")
				}
			})
		}
	}
}
