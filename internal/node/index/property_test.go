package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/node/state"
)

// world draws one seed's keys and questions.
type world struct {
	*rand.Rand
	*rig
	keys             int
	lat, lon, spread float64
	grid             float64 // on which many are equally far, or in one spot
	odd              int     // one value in so many is unfit, or no place on the earth
}

func pick[T any](w *world, among ...T) T { return among[w.IntN(len(among))] }

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1))}
	w.rig = newRig(pick(w, 1, 20), pick[int64](w, 1<<30, 1<<30, 1<<30, 60<<10))
	w.keys, w.odd = pick(w, 10, 100, 600), pick(w, 100, 3000, 1<<30)
	w.lat, w.lon = pick(w, 0, 52.5, 90, -89.9999, 45, 180*w.Float64()-90), pick(w, 0, 180, -180, 359.999, 90, 360*w.Float64()-180)
	w.spread = pick(w, 2e-8, 1e-7, 1e-5, 0.002, 0.002, 1, 100)
	w.grid = w.spread / pick(w, 1, 8, 1e6)
	return w
}

func (w *world) place() (lat, lon float64) {
	snap := func(degrees float64) float64 { return math.Round(degrees/w.grid) * w.grid }
	lat = min(max(w.lat+snap(w.NormFloat64()*w.spread), -90), 90)
	return lat, w.lon + math.Remainder(snap(w.NormFloat64()*w.spread/math.Cos(w.lat*radians)), 360)
}

func (w *world) count() int64 {
	return pick(w, w.Int64N(7)-3, w.Int64N(7)-3, w.Int64N(1000), int64(w.Uint64()), pick[int64](w, math.MinInt64, math.MaxInt64))
}

func (w *world) key(prefix string) string { return fmt.Sprint(prefix, w.IntN(w.keys)) }

func (w *world) writes(n int) writes {
	all := writes{}
	for range n {
		prefix, e := "n/", pick(w, entry.OfCount(w.count(), 0), entry.OfValue(fmt.Append(nil, w.count()), 0))
		if w.IntN(2) == 0 {
			prefix, e = "p/", position(w.place())
		}
		if w.IntN(w.odd) == 0 {
			e = pick(w, entry.OfValue([]byte("lantern"), 0), entry.OfValue([]byte{}, 0), position(180-w.lat, w.lon+180), position(w.lat, w.lon+3600), position(0, 1e300))
		}
		switch w.IntN(8) {
		case 0:
			e = entry.Entry{}
		case 1, 2:
			e.Expires = w.now + 1 + w.Int64N(60)
		}
		all[w.key(prefix)] = e
	}
	return all
}

func (w *world) question() question {
	limit, within := pick(w, 0, 1, w.IntN(10), w.IntN(60), w.IntN(60), math.MaxInt32), pick(w, "", "", "", "1")
	switch w.IntN(5) {
	case 0:
		return top("n/"+within, pick(w, limit, -limit))
	case 1:
		return topAfter("n/"+within, pick(w, w.IntN(10), w.IntN(w.keys), w.IntN(w.keys), math.MaxInt32), pick(w, limit, -limit))
	case 2:
		return rank("n/"+within, query.Contender{Key: pick(w, "", w.key("n/"+within), w.key("n/"+within)), Count: w.count(), LeastFirst: w.IntN(2) == 0})
	}
	lat, lon := w.place()
	if w.IntN(10) == 0 {
		lat, lon = -lat, lon+pick(w, 180.0, 360*2000, 360*2e6)
	}
	radius := pick(w, 0, int64(w.Float64()*w.spread*1e8), int64(w.spread*4e8), 1e18)
	return near("p/"+within, query.Circle{Lat: int64(lat * 1e9), Lon: int64(lon * 1e9), Radius: radius}, limit)
}

// script draws what a run does, for any goroutine to carry out.
func (w *world) script(t *testing.T, c *run) func() {
	var steps []func()
	for range 1 + w.IntN(5) {
		q, own, stopAt := w.question(), w.writes(pick(w, 0, 0, 3, 30)), pick(w, 0, 0, 0, 1+w.IntN(20*w.keys))
		steps = append(steps, func() {
			c.own, c.exerted, c.stopAt = own, 0, stopAt
			c.attempt(q)
			got := c.ask(q)
			size := c.size
			if want := c.scan(q); got != want {
				t.Errorf("the index gives %.300q, and a scan %.300q", got, want)
			}
			if failed := strings.HasPrefix(got, "can't "); !failed && size != c.size {
				t.Errorf("the index measures %+v, and a scan %+v", size, c.size)
			}
		})
	}
	return func() {
		for _, step := range steps {
			step()
		}
	}
}

// attempt asks as a run does that may outgrow its turn.
func (c *run) attempt(q question) {
	defer func() {
		if cause := recover(); cause != nil && cause != c {
			panic(cause)
		}
		c.stopAt = 0
	}()
	if c.stopAt != 0 {
		c.ask(q)
	}
}

func TestAnswersAreThoseOfAScan(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, seed) })
	}
}

func FuzzAnswersAreThoseOfAScan(f *testing.F) { f.Fuzz(play) }

func play(t *testing.T, seed uint64) {
	w := newWorld(seed)
	var ends []func() // of the runs beside the node
	w.write(1, w.writes(2*w.keys))
	for range 150 {
		switch slot, pending := pick[state.Slot](w, 1, 1, 1, 2), w.writes(pick(w, 0, 0, 2, 20)); w.IntN(10) {
		case 0, 1, 2:
			w.write(slot, w.writes(1+w.IntN(20)))
			w.now += w.Int64N(5) - 1
		case 3, 4:
			c := w.within(slot, pending)
			w.script(t, c)()
			c.Close()
		case 5, 6:
			var worker sync.WaitGroup
			c := w.beside(slot, pending)
			start := sync.OnceFunc(w.script(t, c))
			if w.IntN(2) == 0 { // or else after all the writes beside it
				worker.Go(start)
			}
			ends = append(ends, func() { start(); worker.Wait(); c.Close() })
		case 7, 8:
			if len(ends) > 0 {
				i := w.IntN(len(ends))
				ends[i]()
				ends = slices.Delete(ends, i, i+1)
			}
		case 9:
			if w.IntN(5) == 0 {
				w.store.Drop(slot)
				w.write(slot, w.writes(2*w.keys))
			}
		}
		if int64(w.bytes.Total()) > w.budget {
			t.Errorf("the indexes take %d bytes of %d", int64(w.bytes.Total()), w.budget)
		}
	}
	for _, end := range ends {
		end()
	}
	if w.Tick(keepUnused); w.bytes.Total() != 0 || w.building.Total() != 0 || len(w.slots) != 0 {
		t.Errorf("%d bytes are left in %d slots, and %d in builds", w.bytes.Total(), len(w.slots), w.building.Total())
	}
}
