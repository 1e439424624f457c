// Command crowd keeps points and positions at each level, and compares the host's ranked reads with its own scans.
package main

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

func init() {
	for _, f := range []*guest.Function{
		guest.Define("strict", guest.Strict), guest.Define("bounded", guest.Bounded), guest.Define("causal", guest.Causal).LocalWrites(),
	} {
		f.Write("stir", guest.NoPlayers, typed.Handler(stir)).Read("compare", guest.NoPlayers, typed.Handler(compare))
	}
}

const players = 1500

// All are on one meridian, at whole steps, so that distances compare exactly.
type position struct{ Lat, Lon float64 }

const step = 1e-5

func stir(c *guest.Call, writes int) (int, error) {
	for range writes {
		name, lifetime := strconv.Itoa(c.Rand().IntN(players)), time.Hour
		switch c.Rand().IntN(10) {
		case 0:
			c.Delete("n/" + name)
			c.Delete("p/" + name)
			continue
		case 1:
			lifetime = time.Duration(c.Rand().IntN(2000)) * time.Millisecond
		}
		c.AddFor("n/"+name, c.Rand().Int64N(50), lifetime)
		c.PutFor("p/"+name, typed.JSON(position{Lat: float64(c.Rand().IntN(500)) * step}), lifetime)
	}
	return compare(c, typed.None{})
}

type ranked struct {
	key  string
	rank float64
}

func inOrder(all []ranked) (keys []string) {
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.key, b.key)) })
	for _, r := range all {
		keys = append(keys, r.key)
	}
	return keys
}

func keysOf[V any](found iter.Seq2[string, V]) (keys []string) {
	for key := range found {
		keys = append(keys, key)
	}
	return keys
}

// compare gives the number of counters.
func compare(c *guest.Call, _ typed.None) (int, error) {
	var counts, distances []ranked
	for key, n := range c.ScanCounts("n/") {
		counts = append(counts, ranked{key, -float64(n)})
	}
	here := float64(c.Rand().IntN(500)) * step
	for key, p := range typed.Each[position](c.Scan("p/")) {
		distances = append(distances, ranked{key, math.Round(math.Abs(p.Lat-here) / step)})
	}
	board, place := inOrder(counts), c.Rand().IntN(len(counts))
	got := fmt.Sprint(keysOf(c.Top("n/", 20)), c.Rank("n/", board[place]), keysOf(c.Nearest("p/", here, 0, 1000, 50)))
	if want := fmt.Sprint(board[:20], place+1, inOrder(distances)[:50]); got != want {
		return 0, fmt.Errorf("the host gives %s, and scans give %s", got, want)
	}
	got = fmt.Sprint(keysOf(c.TopFrom("n/", place+1, 11)), c.CountAbove("n/", c.Count(board[place]), board[place]))
	if want := fmt.Sprint(board[place:min(place+11, len(board))], place); got != want {
		return 0, fmt.Errorf("from a rank the host gives %s, and scans give %s", got, want)
	}
	return len(board), nil
}

func main() {}
