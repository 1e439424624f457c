package sandbox

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/wasm"
)

func TestTheSmallestNodeGivesACallAllItsMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{MemoryBytes: 16 << 20})
	const most = maxMemoryBytes / wasm.PageBytes
	growBy := func(pages int32) []byte {
		return handmade(wasm.Code{}.I32(pages).Op(wasm.MemoryGrow, 0).Op(wasm.Drop), nil)
	}
	var hashes []string
	for _, module := range [][]byte{growBy(most - 1), handmade(nil, nil, pages(most)), growBy(1)} {
		hashes = append(hashes, r.load(module))
	}
	left := 0
	for i := range 30 {
		inv := r.invocation(hashes[i%3], "f.m", "")
		inv.Group.Function = hashes[i%3]
		left++
		r.Run(inv, func(o function.Outcome) {
			r.queue.mu.Lock()
			defer r.queue.mu.Unlock()
			if left--; o.Err != nil || r.queue.used > maxMemoryBytes {
				t.Errorf("call %d gave %v, with %d bytes set aside", i, o.Err, r.queue.used)
			}
		})
	}
	r.until(func() bool { return left == 0 })
	r.wantFailure(r.invocation(r.load(growBy(most)), "f.m", ""), "64 MiB of memory")
}

func jobOf(name, player string) *job {
	inv := &function.Invocation{Group: call.Group{Function: name}, Caller: call.Caller{Kind: call.Player, ID: player}}
	return &job{inv: inv, room: usualMemoryBytes}
}

// Callers keep backlogs of different depths and lengths, and the test plays the workers with a clock of its own.
func TestFunctionsShareTheWorkersEvenlyAndCallersTheirFunctionsPart(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		q := &queue{room: 192 << 20}
		want := map[[2]string]float64{{"a", "ann"}: 1. / 6, {"a", "bob"}: 1. / 6, {"a", "cy"}: 1. / 6, {"b", "ann"}: 1. / 2}
		length, got, left := map[[2]string]int{}, map[[2]string]float64{}, map[*job]int{}
		for _, who := range slices.SortedFunc(maps.Keys(want), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
			length[who] = 1 + random.IntN(60)
			for range 2 + random.IntN(200) {
				q.add(jobOf(who[0], who[1]))
			}
		}
		const quanta = 60_000
		var started []*job
		for range quanta {
			for j := q.next(); j != nil; j = q.next() {
				started = append(started, j)
			}
			j := slices.MinFunc(started, q.compare)
			who := [2]string{j.inv.Group.Function, j.inv.Caller.ID}
			q.charge(j, quantum)
			got[who] += 1. / quanta
			if left[j]++; left[j] == length[who] {
				started = without(started, j)
				q.release(j)
				q.add(jobOf(who[0], who[1]))
			}
		}
		for who, share := range want {
			if math.Abs(got[who]-share) > 0.02 {
				t.Errorf("seed %d: %v had %.3f of the time, not %.3f", seed, who, got[who], share)
			}
		}
	}
}

func TestOnePlayersBacklogKeepsNoOtherFromStarting(t *testing.T) {
	q := &queue{room: 192 << 20}
	for q.add(jobOf("f", "hog")) {
	}
	started := 0
	for q.next() != nil {
		started++
	}
	for q.add(jobOf("f", "hog")) {
	}
	if other := jobOf("f", "ann"); started < 4 || !q.add(other) || q.next() != other {
		t.Fatalf("%d of the hog's calls started, and then another player's did not", started)
	}
}

func TestAShortCallOvertakesALongOneOfItsFunction(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{Workers: 1})
	hash := r.load(looper())
	var ended []string
	for _, inv := range []*function.Invocation{r.loop(hash, "long", 2*maxFuel), r.loop(hash, "long", 2*maxFuel), r.loop(hash, "short", 100)} {
		r.Run(inv, func(function.Outcome) { ended = append(ended, inv.Group.Name) })
	}
	if r.until(func() bool { return len(ended) == 3 }); ended[0] != "short" || len(r.queue.lines)+r.queue.used != 0 || r.queue.idle(0) != 1 {
		t.Fatalf("the calls ended in the order %q, and left %d lines, %d bytes and %d workers", ended, len(r.queue.lines), r.queue.used, r.queue.idle(0))
	}
}

func TestAnInstanceThatGrewIsKeptAndHoldsNothingOfTheCall(t *testing.T) {
	t.Parallel()
	for _, grow := range []int32{4, 100, 400} { // within a turn, on a worker, and past its usual room
		// It gives the memory's size, and once that has grown, the last word; which it then changes.
		const out = 104
		last := (1+grow)*wasm.PageBytes - 4
		r := newRig(t, Config{})
		hash := r.load(handmade(wasm.Code{}.I32(out).I32(grow).Op(wasm.MemoryGrow, 0).Op(wasm.I32Store, 0, 0).
			I32(out).I32(last).Op(wasm.I32Load, 0, 0).Op(wasm.I32Store, 0, 4).I32(last).I32(-1).Op(wasm.I32Store, 0, 0).
			I32(out).I32(8).Op(wasm.Call, resultImport), nil))
		inv, im := r.invocation(hash, "f.m", ""), r.modules[hash].image
		first := im.inline.common
		for range 20 {
			r.want(inv, "\x01\x00\x00\x00\x00\x00\x00\x00")
		}
		if cost := r.method(inv).Cost; im.inline.common != first || grow > 4 && (cost.Restarts != 1 || cost.Queued != 20) {
			t.Errorf("growing by %d pages cost %+v", grow, cost)
		}
	}
}

func TestMemoryThatAnEarlierCallGrewIsOutOfBounds(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(handmade(wasm.Code{}.I32(2).Op(wasm.Call, inputImport).Op(wasm.MemoryGrow, 0).Op(wasm.Drop).
		I32(wasm.PageBytes).I32(1).Op(wasm.I32Store, 0, 0), nil))
	for range 3 {
		r.want(r.invocation(hash, "f.m", "x"), "")
		r.wantFailure(r.invocation(hash, "f.m", ""), "out of bounds")
	}
}

func TestAJobIsGivenUpInTimeThoughItsTurnNeverComes(t *testing.T) {
	q, running, late := &queue{room: usualMemoryBytes}, jobOf("f", "ann"), jobOf("f", "bob")
	late.inv.Timeout, late.queued = 3*time.Second, monotonic()-2*time.Second
	q.add(running)
	q.next()
	if q.add(late); q.next() != late || !late.overdue() {
		t.Error("it goes on waiting")
	}
}
