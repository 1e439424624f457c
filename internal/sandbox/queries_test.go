package sandbox

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/function"
)

// fill gives a state so many counters and positions. About 20 of the positions are within 200 m of 0, 0.
func (s *state) fill(n int) {
	random, degrees := rand.New(rand.NewPCG(1, uint64(n))), 0.00072*math.Sqrt(float64(n))
	s.values, s.sorted = map[string]entry.Entry{}, nil
	for i := range n {
		s.values[fmt.Sprint("n/", i)] = entry.OfCount(random.Int64N(1000), 0)
		lat, lon := (random.Float64()-0.5)*degrees, (random.Float64()-0.5)*degrees
		s.values[fmt.Sprint("p/", i)] = entry.Entry{Bytes: fmt.Appendf(nil, `{"player":"player-%d","lat":%.7f,"lon":%.7f}`, i, lat, lon)}
	}
}

func TestQueriesAgreeWithScansAndSeeTheCallsOwnWrites(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/ranks"))
	for _, n := range []int{0, 1, 50, 3000} { // the last takes several steps
		r.state.fill(n)
		for _, method := range []string{"ranks.top", "ranks.near"} {
			r.want(r.invocation(hash, method, ""), string(r.call(r.invocation(hash, method+" by scan", "")).Result))
		}
	}
	r.state.fill(0)
	r.state.values = map[string]entry.Entry{
		"n/a": entry.OfCount(1, 0), "n/b": entry.OfCount(7, 0), "n/c": entry.OfCount(6, 0), "o": entry.OfCount(50, 0),
		"p/a": {Bytes: []byte(`{"lat":0,"lon":0}`)}, "p/b": {Bytes: []byte(`{"lat":0.001,"lon":0}`)},
	}
	r.want(r.invocation(hash, "ranks.change", ""), "n/a n/c n/new p/new p/b ")
	r.want(r.invocation(hash, "ranks.bottom", ""), "n/new n/c ")
	r.want(r.invocation(hash, "ranks.rank", "n/a"), "[1,3]")
	r.want(r.invocation(hash, "ranks.rank", "n/b"), "[0,0]")
	r.wantFailure(r.invocation(hash, "ranks.rank", "o"), "with its prefix")
	r.want(r.invocation(hash, "ranks.from", "2"), "n/c n/new / n/c n/a ")
	r.want(r.invocation(hash, "ranks.from", "-7"), "n/a n/c / n/new n/c ")
	r.want(r.invocation(hash, "ranks.from", "4"), "/ ")
	for key, want := range map[string]string{"": "[1,1]", "n/c": "[1,1]", "n/d": "[2,2]"} {
		r.want(r.invocation(hash, "ranks.ahead", key), want)
	}
	r.wantFailure(r.invocation(hash, "ranks.ahead", "c"), "with its prefix")

	r.state.values["n/text"], r.state.values["p/lost"], r.state.sorted = entry.Entry{Bytes: []byte("x")}, entry.Entry{Bytes: []byte("{}")}, nil
	r.wantFailure(r.invocation(hash, "ranks.top", ""), `can't count "n/text"`)
	r.wantFailure(r.invocation(hash, "ranks.rank", "n/a"), `can't count "n/text"`)
	r.wantFailure(r.invocation(hash, "ranks.ahead", ""), `can't count "n/text"`)
	r.wantFailure(r.invocation(hash, "ranks.near", ""), `can't locate "p/lost"`)

	r.state.fill(50_000)
	r.state.visited = 0
	if _, finished := r.Try(r.invocation(hash, "ranks.top", "")); finished || r.state.visited > tryFuel/entryFuel {
		t.Errorf("a query passed %d keys within the turn", r.state.visited)
	}
}

// sparingIndex has the state's entries at no cost, and without the run's knowledge.
type sparingIndex struct{ *state }

func (x sparingIndex) all(of function.Span) query.Scan {
	return func(visit func([]byte, entry.Entry) bool) { x.Entries(of.Prefix, "", visit) }
}

func (x sparingIndex) Leaders(of function.Span, _, _ int) (query.Scan, int) { return x.all(of), 0 }

func (x sparingIndex) Neighbours(of function.Span, _ query.Circle, _ int) query.Scan {
	return x.all(of)
}

func (x sparingIndex) Rivals(of function.Span, _ query.Contender) (query.Scan, int) {
	return x.all(of), 0
}

func TestAnIndexChangesNeitherFuelNorOutcome(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/ranks"))
	r.state.fill(20_000)
	for _, method := range []string{"ranks.top", "ranks.near", "ranks.rank", "ranks.ahead"} {
		with := func(index function.Index) string {
			inv := r.invocation(hash, method, "n/7")
			inv.Index = index
			before := r.method(inv).Fuel
			outcome := r.call(inv)
			return fmt.Sprintf("%d fuel for %+v", r.method(inv).Fuel-before, outcome)
		}
		if cold, warm := with(nil), with(sparingIndex{&r.state}); cold != warm {
			t.Errorf("%s took %s by a scan, and %s by an index", method, cold, warm)
		}
	}
}

// countingIndex counts a run's queries, and fails those past the most. If it is warm it scans for the first alone, and finds nothing for the others.
type countingIndex struct {
	warm          bool
	queries, most int
	size          function.Size
}

func (x *countingIndex) all(of function.Span) query.Scan {
	return func(visit func([]byte, entry.Entry) bool) {
		switch {
		case x.queries == x.most:
			visit([]byte("one query too many"), entry.Entry{Bytes: []byte("x")})
		case x.warm && x.queries > 0:
			*of.Size = x.size
		default:
			of.Scan(visit)
			x.size = *of.Size
		}
		x.queries++ // unless the scan has ended an attempt within the turn
	}
}

func (x *countingIndex) Leaders(of function.Span, _, _ int) (query.Scan, int) { return x.all(of), 0 }

func (x *countingIndex) Neighbours(of function.Span, _ query.Circle, _ int) query.Scan {
	return x.all(of)
}

func (x *countingIndex) Rivals(of function.Span, _ query.Contender) (query.Scan, int) {
	return x.all(of), 0
}

func TestALoopOfQueriesRunsOutOfFuelAsIfEachScanned(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/ranks"))
	r.state.fill(20_000) // too many for a turn
	for _, c := range []struct {
		method, prefix string
		byteFuel       int
	}{{"top", "n/", 1}, {"rank", "n/", 1}, {"near", "p/", 16}} {
		scanFuel := 0 // at the prices of the third release
		r.state.Entries(c.prefix, "", func(key []byte, e entry.Entry) bool {
			scanFuel += 300 + len(key) + c.byteFuel*len(e.Bytes)
			return true
		})
		least, most := maxFuel/(scanFuel+scanFuel/100)+1, maxFuel/scanFuel+1 // its steps cost a hundredth more
		queries := func(warm bool) int {
			index := &countingIndex{warm: warm, most: most}
			inv := r.invocation(hash, "ranks.endless "+c.method, "")
			inv.Index = index
			r.wantFailure(inv, "ran out of fuel")
			return index.queries
		}
		if cold, warm := queries(false), queries(true); cold != warm || cold < least {
			t.Errorf("%s ended at query %d by scans, and %d by an index; want the same, from %d to %d", c.method, cold, warm, least, most)
		}
	}
}

func TestARunIsShareableUnlessItAsksForItsCallerOrRandomness(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/ranks"))
	for range 2 { // no run leaves its mark on the next
		for method, want := range map[string]bool{"top": true, "near by scan": true, "caller": false, "dice": false, "global dice": false} {
			if outcome := r.call(r.invocation(hash, "ranks."+method, "")); outcome.Err != nil || outcome.Shareable != want {
				t.Errorf("%s gave %+v", method, outcome)
			}
		}
	}
}

func BenchmarkQueries(b *testing.B) {
	r := newRig(b, Config{})
	hash := r.load(build(b, "testdata/ranks"))
	for _, method := range []string{"top by scan", "top", "near by scan", "near"} {
		for _, n := range []int{50, 500, 5000, 50_000} {
			b.Run(fmt.Sprint(method, "/", n), func(b *testing.B) {
				r.state.fill(n)
				want := string(r.call(r.invocation(hash, "ranks."+method, "")).Result)
				for b.Loop() {
					r.want(r.invocation(hash, "ranks."+method, ""), want)
				}
			})
		}
	}
}
