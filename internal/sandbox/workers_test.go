package sandbox

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func (q *queue) work(t *testing.T, j *job) *shift {
	q.add(j)
	s := &shift{job: j, ctx: t.Context(), queue: q, until: quantum, wake: make(chan struct{}, 1)}
	q.ready = append(q.ready, s)
	q.assign()
	return s
}

func dearJobOf(name, player string) *job {
	j := jobOf(name, player)
	j.inv.Group.Name, j.inv.Method, j.left = "square", "everyone", dearTime
	return j
}

func TestACheapCallTakesADearOnesWorkerAtOnce(t *testing.T) {
	for _, name := range []string{"f", "another function"} {
		q := &queue{workers: 1}
		dear, second := q.work(t, dearJobOf("f", "ann")), q.work(t, dearJobOf("f", "bob"))
		if dear.mustYield(0) || len(second.wake) > 0 {
			t.Fatal("one dear call interrupted another")
		}
		if cheap := q.work(t, jobOf(name, "cy")); len(cheap.wake) == 0 || !dear.mustYield(0) {
			t.Errorf("a cheap call of %s waits behind a dear one", name)
		}
	}
}

func TestACrowdsBacklogKeepsNoOtherGroupOrMethodFromStarting(t *testing.T) {
	q := &queue{room: 192 << 20}
	for i := range 500 {
		q.add(dearJobOf("f", fmt.Sprint(i)))
	}
	for q.next() != nil {
	}
	for _, other := range []subject{{"square", "update"}, {"village", "everyone"}} {
		j := jobOf("f", other.group)
		j.inv.Group.Name, j.inv.Method = other.group, other.method
		if !q.add(j) || q.next() != j {
			t.Errorf("%v waits behind the crowd", other)
		}
	}
}

func TestWorkersLeaveACoreOnlyWhileLightCallsAreFrequent(t *testing.T) {
	for gap, want := range map[time.Duration]int{time.Millisecond: 3, 100 * time.Millisecond: 4} {
		q := &queue{workers: 4, takesLastCore: true}
		var now time.Duration
		for range 100 {
			now += gap
			q.lightCalls.note(now)
		}
		if during, after := q.idle(now), q.idle(now+time.Second); during != want || after != 4 {
			t.Errorf("beside a light call every %v there are %d workers, and afterwards %d", gap, during, after)
		}
	}
}

func TestACheapCallDoesNotResetADearOnesMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(looper())
	for range 3 {
		r.calmly(r.loop(hash, "cheap", tryFuel*3/2))
		r.calmly(r.loop(hash, "dear", 10*tryFuel))
	}
	idle := r.shelf.spares.idle
	if len(idle) < 2 || !slices.ContainsFunc(idle, func(s spare) bool { return !s.dear }) {
		t.Errorf("they shared an instance: the spares are %v", idle)
	}
}

func TestAfterGivingWayOnlyADearCallSoonDoesSoAgain(t *testing.T) {
	for _, dear := range []bool{false, true} {
		s := (&queue{workers: 1, room: usualMemoryBytes}).work(t, jobOf("f", "ann"))
		s.queue.next()
		back := monotonic()
		s.dear, s.since = dear, back-time.Second // as if others had had its core for so long
		if s.yield(s.since); s.mustYield(s.since+quantum/2) != dear || s.mustYield(s.since+quantum/8) || s.since < back {
			t.Errorf("dear is %v, and back at %v its quantum is from %v to %v", dear, back, s.since, s.until)
		}
	}
}

func TestOnePlayersBacklogHoldsUpNoOtherMemberOfItsCrowd(t *testing.T) {
	q := &queue{room: 192 << 20}
	for _, player := range []string{"ann", "bob", "cy"} {
		q.add(dearJobOf("f", player))
	}
	for q.add(dearJobOf("f", "hog")) {
	}
	polite := dearJobOf("f", "dee")
	if !q.add(polite) {
		t.Fatal("it is refused")
	}
	for passed := 0; ; passed++ {
		j := q.next()
		if j == polite {
			return
		} else if passed > 10 {
			t.Fatal("it waits behind the hog")
		}
		q.charge(j, dearTime)
		q.release(j)
	}
}

func TestCheapCallsThatNeverStopStarveNoDearOne(t *testing.T) {
	const callers, needed = 24, 35 * time.Millisecond
	for _, functions := range []int{1, callers} {
		q, dear := &queue{room: 192 << 20}, dearJobOf("0", "ann")
		ask := func(name, player string) {
			j := jobOf(name, player)
			j.inv.Group.Name = player
			q.add(j)
		}
		for i := range callers {
			ask(fmt.Sprint(i%functions), fmt.Sprint(i))
		}
		q.add(dear)
		var started []*job
		for had, all := time.Duration(0), time.Duration(0); had < needed; all += quantum {
			if all > 5*callers*needed {
				t.Fatalf("among %d functions it had %v of %v", functions, had, all)
			}
			for j := q.next(); j != nil; j = q.next() {
				started = append(started, j)
			}
			j := slices.MinFunc(started, q.compare)
			if q.charge(j, quantum); j == dear {
				had += quantum
				continue
			}
			started = without(started, j)
			q.release(j)
			ask(j.inv.Group.Function, j.inv.Caller.ID)
		}
	}
}
