package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/node/state"
)

// crowd is so many counters, and as many positions within some 200 m.
func crowd(n int) writes {
	random, all := rand.New(rand.NewPCG(1, uint64(n))), writes{}
	near := func(degrees float64) float64 { return math.Round(1e6*degrees+1500*random.NormFloat64()) / 1e6 }
	for i := range n {
		all[fmt.Sprint("n/", i)], all[fmt.Sprint("p/", i)] = entry.OfCount(random.Int64N(int64(n)), 0), position(near(52.5), near(13.4))
	}
	return all
}

func newCrowd(n int, budget int64) *rig {
	r := newRig(UsualLeastKeys, budget)
	r.write(1, crowd(n))
	return r
}

var usualQuestions = []struct {
	name string
	question
}{
	{"top", top("n/", 20)},
	{"bottom", top("n/", -20)},
	{"top from a rank", topAfter("n/", 500, 20)},
	{"bottom from a rank", topAfter("n/", 500, -20)},
	{"rank", rank("n/", query.Contender{Key: "n/7", Count: 70})},
	{"nearest", near("p/", query.Circle{Lat: 52.5e9, Lon: 13.4e9, Radius: 200_000}, 50)},
	{"nearest from afar", near("p/", query.Circle{Lat: 59e9, Lon: 18e9, Radius: 1e12}, 50)},
}

func TestAWarmQueryCostsAboutItsAnswer(t *testing.T) {
	r := newCrowd(20_000, 1<<30)
	for i, q := range usualQuestions {
		r.warm(1, q.question)
		r.write(1, crowd(100+i))
		r.disk.reads = 0
		if _, exerted := r.once(1, q.question); exerted > 500 || r.disk.reads > 0 {
			t.Errorf("%s did the work of %d keys, and read %d", q.name, exerted, r.disk.reads)
		}
	}
}

func TestACrowdOfEqualsCostsNoMore(t *testing.T) {
	r, all := newRig(UsualLeastKeys, 1<<30), writes{}
	for i := range 5000 {
		all[fmt.Sprint("n/", i)], all[fmt.Sprint("p/", i)] = entry.OfCount(70, 0), position(52.5001, 13.4)
	}
	all["p/x"], all["p/y"] = position(52.50010001, 13.4), position(52.50009999, 13.4) // a millimetre to each side
	r.write(1, all)
	for _, q := range usualQuestions {
		r.warm(1, q.question)
		if got, exerted := r.once(1, q.question); exerted > 500 || got != r.within(1, nil).scan(q.question) {
			t.Errorf("%s did the work of %d keys, and got %.100q", q.name, exerted, got)
		}
	}
}

func TestOneWorkerBuildsForAll(t *testing.T) {
	r, q := newCrowd(1000, 1<<30), top("n/", 3)
	for range scansFirst {
		r.once(1, q)
	}
	first, second := r.beside(1, nil), r.beside(1, nil)
	r.write(1, writes{"n/late": entry.OfCount(5000, 0)})
	if first.ask(q) != second.ask(q) || !first.uses[0].built || second.uses[0].built {
		t.Error("the first should build, and the second scan")
	}
	second.Close()
	first.Close()
	if got, exerted := r.once(1, q); exerted > 10 || got != r.within(1, nil).scan(q) {
		t.Errorf("the next call did the work of %d keys, and got %q", exerted, got)
	}
}

func TestARunThatKeepsAskingScansOnlyAtFirst(t *testing.T) {
	c := newCrowd(1000, 1<<30).beside(1, nil)
	for range 500 {
		c.ask(top("n/", 1))
	}
	if c.exerted > 25*1000 {
		t.Errorf("it did the work of %d keys", c.exerted)
	}
}

func TestARunThatKeepsAskingStopsScanningEvenAFewKeys(t *testing.T) {
	const keys, queries = UsualLeastKeys - 1, 5000
	r := newCrowd(keys, 1<<30)
	c := r.beside(1, nil)
	for range queries {
		c.ask(top("n/", 1))
	}
	if c.Close(); c.exerted > keys*queries/10 || r.bytes.Total() > 0 {
		t.Errorf("it did the work of %d keys, and %d bytes are kept", c.exerted, r.bytes.Total())
	}
}

func TestABoardTooLargeForARunsOwnRoomGetsItsIndex(t *testing.T) {
	for _, board := range []struct {
		queries int // in each call
		ends    int64
	}{{scansFirst + 1, 0}, {1, 1 << 40}} {
		r, all := newRig(UsualLeastKeys, 1<<30), writes{}
		for i := range ownBytes / 1000 {
			all[fmt.Sprintf("n/%01000d", i)] = entry.OfCount(int64(i), board.ends)
		}
		r.write(1, all)
		var c *run
		for range scansFirst + 2 {
			c = r.beside(1, nil)
			for range board.queries {
				c.ask(top("n/", 3))
			}
			c.Close()
		}
		if c.exerted > 10 {
			t.Errorf("%+v: the last call did the work of %d keys", board, c.exerted)
		}
	}
}

func TestWritesPayOnlyForAnIndexThatIsRead(t *testing.T) {
	r := newCrowd(100, 1<<30)
	readsOf := func(slot state.Slot, key string) int {
		changes := draft(r.store.Keys(slot), writes{key: entry.OfCount(1, 0)}).Changes()
		r.disk.reads = 0
		r.store.Apply(slot, changes)
		return r.disk.reads
	}
	r.warm(1, top("n/", 3))
	r.warm(1, top("few/", 3))
	if readsOf(1, "n/1") != 1 || readsOf(1, "p/1")+readsOf(1, "few/1")+readsOf(2, "n/1") != 0 {
		t.Error("only a write under the large prefix should read its old value")
	}
	for range 300 {
		readsOf(1, "n/1")
	}
	if readsOf(1, "n/1") != 0 || r.bytes.Total() != 0 {
		t.Error("an index that is only written is still kept")
	}
}

func TestAnIndexWithNoRoomIsSeldomTriedAgain(t *testing.T) {
	r, total := newCrowd(1000, 20<<10), 0
	for range 200 {
		_, exerted := r.once(1, top("n/", 3))
		total += exerted
	}
	if total < 200*1000 || total > 300*1000 {
		t.Errorf("200 queries of 1,000 keys did the work of %d", total)
	}
}

func TestAPrefixThatWasEmptyForAWhileGetsItsIndex(t *testing.T) {
	r, q, gone := newCrowd(100, 1<<30), top("n/", 3), writes{}
	for key := range crowd(100) {
		gone[key] = entry.Entry{}
	}
	r.once(1, q)
	r.write(1, gone)
	r.warm(1, q)
	r.write(1, crowd(100))
	r.warm(1, q)
	if _, exerted := r.once(1, q); exerted > 10 {
		t.Errorf("it did the work of %d keys", exerted)
	}
}

func TestARunMayAskForMoreIndexesThanThereIsRoomFor(t *testing.T) {
	for _, budget := range []int64{5 << 10, 1 << 30} {
		r := newCrowd(10_000, budget)
		c := r.within(1, nil)
		for i := range 90 * (scansFirst + 1) {
			if q := top(fmt.Sprint("n/", 10+i%90), 3); c.ask(q) != c.scan(q) {
				t.Fatalf("query %d differs from a scan", i)
			}
		}
		if c.Close(); len(r.slots[1]) > mostPerSlot || int64(r.bytes.Total()) > budget {
			t.Errorf("%d indexes take %d bytes of %d", len(r.slots[1]), int64(r.bytes.Total()), budget)
		}
	}
}

func TestTheBudgetCountsWhatAnIndexTakes(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	r := newCrowd(20_000, 1<<30)
	before := heap()
	for _, q := range usualQuestions {
		r.warm(1, q.question)
	}
	if taken := heap() - before; taken > int64(r.bytes.Total())*5/4 || taken < int64(r.bytes.Total())/2 {
		t.Errorf("%d bytes are counted as %d", taken, int64(r.bytes.Total()))
	}
}

// A bounded copy may not answer if an ended key would have mattered, since its owner may have renewed that.
func TestAnEndedKeyIsMetIfItWouldHaveMattered(t *testing.T) {
	r := newCrowd(1000, 1<<30)
	here := position(52.5, 13.4)
	here.Expires = r.now
	r.write(1, writes{"n/ended": entry.OfCount(5000, r.now), "p/ended": here})
	for i, want := range []bool{true, false, true, false, true, true, false} {
		q, watch := usualQuestions[i], &state.EndWatch{Keys: stored{r.store.Keys(1), 1}, Now: r.now}
		r.warm(1, q.question)
		c := &run{Reader: r.Within(&state.Values{Keys: watch, Now: r.now})}
		if c.ask(q.question); watch.Met != want {
			t.Errorf("%s met an end: %v", q.name, watch.Met)
		}
	}
}

func BenchmarkIndex(b *testing.B) {
	for _, n := range []int{100, 3400, 100_000} {
		r := newCrowd(n, 1<<30)
		each := func(name string, do func()) {
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
				for b.ReportAllocs(); b.Loop(); {
					do()
				}
			})
		}
		for _, q := range usualQuestions {
			each(q.name+"/scan", func() { r.within(1, nil).scan(q.question) })
			each(q.name+"/two scans and a build", func() { r.Dropping(1); r.warm(1, q.question) })
			each(q.name+"/index", func() { r.once(1, q.question) })
		}
		changes, i := draft(r.store.Keys(1), crowd(n-1)).Changes(), 0
		r.warm(1, usualQuestions[0].question)
		each("write", func() {
			i = (i + 7919) % len(changes)
			r.store.Apply(1, changes[i:i+1])
			for _, x := range r.slots[1] {
				x.unread = 0
			}
		})
	}
}

func TestARoundOfShardsKeepsTheIndexesThatFit(t *testing.T) {
	const shards, keys = 8, 1000
	r, q := newCrowd(keys, 1<<30), top("n/", 3)
	r.warm(1, q)
	r.budget = int64(r.bytes.Total()) * (2*shards - 1) / 2
	for slot := range state.Slot(shards) {
		r.write(1+slot, crowd(keys))
	}
	round := func(from state.Slot) (total int) {
		for slot := from; slot <= shards; slot++ {
			_, exerted := r.once(slot, q)
			total += exerted
		}
		return total
	}
	for n := range 20 {
		if total := round(1); n > scansFirst && total > keys*3/2 {
			t.Fatalf("one shard has no room, and round %d did the work of %d keys", n, total)
		}
	}
	if !r.Cramped() {
		t.Error("nothing says that an index has no room")
	}
	r.Tick(keepWanted)
	for range scansAfterNoRoom + scansFirst + 1 {
		round(2)
	}
	if total := round(2); total > keys/2 {
		t.Errorf("an index that is no longer wanted has kept its room: a round did the work of %d keys", total)
	}
}
