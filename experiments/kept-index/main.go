// Command kept-index compares the host's scan for a top 20 and for a radius with indexes kept in memory, on the product's store.
//
//	go run .
package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/google/btree"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/server/store"
)

// An index orders a prefix's keys by count, or by band of latitude and then longitude.
type index struct {
	tree   *btree.BTreeG[place]
	places map[string]place
	of     func(entry.Entry) (int64, float64)
}

type place struct {
	major int64
	minor float64
	key   string
}

const band = 0.002 // degrees

func byCount(e entry.Entry) (int64, float64) { return ^entry.Binary(e.Bytes), 0 }

func byPosition(e entry.Entry) (int64, float64) {
	var p struct{ Lat, Lon float64 }
	check(json.Unmarshal(e.Bytes, &p))
	return int64(math.Floor(p.Lat / band)), p.Lon
}

func build(scan query.Scan, of func(entry.Entry) (int64, float64)) *index {
	x := &index{btree.NewG(16, func(a, b place) bool {
		return cmp.Or(cmp.Compare(a.major, b.major), cmp.Compare(a.minor, b.minor), strings.Compare(a.key, b.key)) < 0
	}), map[string]place{}, of}
	scan(func(key []byte, e entry.Entry) bool { x.set(string(key), e); return true })
	return x
}

func (x *index) set(key string, e entry.Entry) {
	if old, ok := x.places[key]; ok {
		x.tree.Delete(old)
	}
	p := place{key: key}
	p.major, p.minor = x.of(e)
	x.places[key] = p
	x.tree.ReplaceOrInsert(p)
}

// candidates scans the few keys that the index picks. Each is read from the store, which knows whether it has ended.
func candidates(values state.Values, pick func(func(place) bool)) query.Scan {
	return func(visit func([]byte, entry.Entry) bool) {
		pick(func(p place) bool {
			e, ok := values.Entry(p.key)
			return !ok || visit([]byte(p.key), e)
		})
	}
}

func (x *index) first20(visit func(place) bool) {
	left := 20
	x.tree.Ascend(func(p place) bool { left--; return visit(p) && left > 0 })
}

func (x *index) nearOrigin(visit func(place) bool) {
	for row := int64(-1); row <= 0; row++ {
		x.tree.AscendRange(place{row, -band, ""}, place{row, band, ""}, visit)
	}
}

func main() {
	dir, err := os.MkdirTemp("", "kept-index-")
	check(err)
	defer func() { _ = os.RemoveAll(dir) }()
	disk, err := store.Open(store.Options{Dir: dir, MemoryBytes: 200 << 20, Post: func(func()) {}, Fail: check, Log: slog.New(slog.DiscardHandler)})
	check(err)
	slots := state.OpenStore(disk)
	fmt.Println("query keys: scan µs, indexed µs, µs more for a write, µs to build, bytes a key")
	for _, n := range []int{50, 500, 5000, 50_000} {
		random, slot := rand.New(rand.NewPCG(1, uint64(n))), slots.NewSlot()
		degrees := 0.00072 * math.Sqrt(float64(n)) // about 20 are within 200 m
		count := func() entry.Entry { return entry.OfCount(random.Int64N(1e9), 0) }
		position := func() entry.Entry {
			return entry.Entry{Bytes: fmt.Appendf(nil, `{"player":"someone","lat":%.7f,"lon":%.7f}`, (random.Float64()-0.5)*degrees, (random.Float64()-0.5)*degrees)}
		}
		d := state.NewDraft(state.Header{}, slot.In(disk))
		for i := range n {
			d.Apply([]function.Effect{
				{Op: function.Add, Key: fmt.Sprint("n/", i), N: entry.Binary(count().Bytes)}, {Op: function.Put, Key: fmt.Sprint("p/", i), Value: position().Bytes},
			}, 1)
		}
		slots.Apply(slot, d.Changes())
		values := state.Values{Keys: slot.In(disk)}
		compare("top", n, values, "n/", byCount, (*index).first20, count, func(scan query.Scan) ([]byte, error) { return query.Top(scan, 0, 20) })
		compare("near", n, values, "p/", byPosition, (*index).nearOrigin, position, func(scan query.Scan) ([]byte, error) {
			return query.Near(scan, query.Circle{Radius: 200_000}, math.MaxInt32)
		})
	}
}

func compare(name string, n int, values state.Values, prefix string, of func(entry.Entry) (int64, float64),
	pick func(*index, func(place) bool), fresh func() entry.Entry, ask func(query.Scan) ([]byte, error),
) {
	all := query.Scan(func(visit func([]byte, entry.Entry) bool) { values.Entries(prefix, "", visit) })
	want, err := ask(all)
	check(err)
	answer := func(scan query.Scan) func() {
		return func() {
			if got, err := ask(scan); err != nil || !bytes.Equal(got, want) {
				log.Fatalf("%s of %d gave %q, %v", name, n, got, err)
			}
		}
	}
	before := heap()
	x := build(all, of)
	size := heap() - before
	scanned, indexed := timed(answer(all)), timed(answer(candidates(values, func(visit func(place) bool) { pick(x, visit) })))
	keys, entries, i := make([]string, 4096), make([]entry.Entry, 4093), 0
	for i := range keys {
		keys[i], entries[i%len(entries)] = fmt.Sprint(prefix, rand.IntN(n)), fresh()
	}
	write := timed(func() { i++; x.set(keys[i%len(keys)], entries[i%len(entries)]) })
	fmt.Printf("%s %d: %.1f, %.1f, %.2f, %.0f, %d\n", name, n, scanned, indexed, write, timed(func() { build(all, of) }), size/int64(n))
}

func timed(f func()) (microseconds float64) {
	began, runs := time.Now(), 0
	for ; time.Since(began) < 300*time.Millisecond; runs++ {
		f()
	}
	return time.Since(began).Seconds() * 1e6 / float64(runs)
}

func heap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
