package game

import (
	"math"
	"math/rand/v2"
	"sort"
)

// zipf gives n shares that sum to 1, in random order. They fall with rank as rank^-exponent, but none exceeds limit:
// what the top ranks lose is spread over the rest. A limit below 1/n gives equal shares.
func zipf(r *rand.Rand, n int, exponent, limit float64) []float64 {
	limit = max(limit, 1/float64(n))
	shares, rest := make([]float64, n), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -exponent)
		rest += shares[i]
	}
	left := 1.0
	for i, weight := range shares {
		shares[i] = min(left*weight/rest, limit)
		left, rest = left-shares[i], rest-weight
	}
	r.Shuffle(n, func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
	return shares
}

// lottery draws indexes in proportion to their weights.
type lottery []float64 // running sums

func (l *lottery) add(weight float64) { *l = append(*l, l.total()+weight) }

func (l lottery) total() float64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1]
}

func (l lottery) draw(r *rand.Rand) int {
	return min(sort.SearchFloat64s(l, r.Float64()*l.total()), len(l)-1)
}

// LogUniform draws a number between low and high whose logarithm is uniform.
func LogUniform(r *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, r.Float64())
}
