package state

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/function"
)

// tend does what an owner does when a group's Wake has come, and names the timers that fired.
func (r *replica) tend(now int64) (fired []string) {
	for rounds := 0; r.header.Wake != 0 && r.header.Wake <= now && rounds < 100; rounds++ {
		d := r.draft()
		for _, name := range d.Expire(now) {
			if timer, ok := TimerNamed(d, name); ok && timer.At <= now {
				d.Fire(timer, now)
				fired = append(fired, name)
			}
		}
		r.commit(d)
	}
	slices.Sort(fired)
	return fired
}

func TestKeysExpireAndTimersFireWhenDueAndNoSooner(t *testing.T) {
	for seed := range uint64(50) {
		r, group, now := rand.New(rand.NewPCG(seed, 1)), newReplica(), int64(1000)
		expiries, timers := map[string]int64{}, map[string]Timer{}
		for range 300 {
			e := function.Effect{Key: strconv.Itoa(r.IntN(8)), At: now + 1 + r.Int64N(5000)}
			switch r.IntN(6) {
			case 0, 1:
				e.Op, e.At = function.Put, e.At*r.Int64N(2)
				expiries[e.Key] = e.At
			case 2:
				e.Op = function.Delete
				delete(expiries, e.Key)
			case 3, 4:
				e.Op, e.N = function.SetTimer, 700*r.Int64N(2)
				timers[e.Key] = Timer{At: e.At, Every: e.N}
			case 5:
				e.Op = function.CancelTimer
				delete(timers, e.Key)
			}
			group.apply(now, e)
			now += r.Int64N(1500)

			var due []string
			for _, name := range slices.Sorted(maps.Keys(timers)) {
				if timer := timers[name]; timer.At <= now {
					for due = append(due, name); timer.Every > 0 && timer.At <= now; {
						timer.At += timer.Every
					}
					if timers[name] = timer; timer.Every == 0 {
						delete(timers, name)
					}
				}
			}
			if fired := group.tend(now); !slices.Equal(fired, due) {
				t.Fatalf("seed %d: at %d, %v fired and %v were due", seed, now, fired, due)
			}
			maps.DeleteFunc(expiries, func(_ string, at int64) bool { return at != 0 && at <= now })
			var kept []string
			Values{Keys: group.keys}.Scan("", "", func(key, _ []byte) bool { kept = append(kept, string(key)); return true })
			if want := slices.Sorted(maps.Keys(expiries)); !slices.Equal(kept, want) {
				t.Fatalf("seed %d: at %d the keys are %v, want %v", seed, now, kept, want)
			}
		}
		for i := range 8 {
			group.apply(now, function.Effect{Op: function.Delete, Key: strconv.Itoa(i)}, function.Effect{Op: function.CancelTimer, Key: strconv.Itoa(i)})
		}
		if group.tend(now + 10_000); len(group.keys) > 0 || group.header.Wake != 0 || group.header.Bytes != 0 {
			t.Fatalf("seed %d: an empty group holds %q, and has %+v", seed, group.keys, group.header)
		}
	}
}

func TestMoreKeysThanABatchExpireTogether(t *testing.T) {
	group := newReplica()
	for i := range 1000 {
		group.apply(0, function.Effect{Op: function.Put, Key: strconv.Itoa(i), At: 50})
	}
	if group.tend(50); len(group.keys) > 0 {
		t.Errorf("%d keys are left", len(group.keys))
	}
}

// Functions write "never" as the largest integer, and "at once" as the smallest.
func TestTimesAtTheEndsOfTheRangeDoNotWrap(t *testing.T) {
	const now = 1_800_000_000_000
	for _, c := range []struct {
		effect function.Effect
		fires  int
	}{
		{function.Effect{Op: function.Put, At: math.MaxInt64}, 0},
		{function.Effect{Op: function.SetTimer, At: math.MaxInt64, N: 1000}, 0},
		{function.Effect{Op: function.SetTimer, At: now, N: math.MaxInt64}, 1},
		{function.Effect{Op: function.SetTimer, At: math.MinInt64, N: 1 << 50}, 1},
	} {
		group, fires := newReplica(), 0
		group.apply(now, c.effect)
		for second := range int64(10) {
			fires += len(group.tend(now + 1000*second))
		}
		// Voters add a grace period to Wake.
		if wake := group.header.Wake; fires != c.fires || wake+1<<20 < now {
			t.Errorf("%+v fired %d times, and next wakes at %d", c.effect, fires, wake)
		}
	}
}

func TestATimerDoesNotWaitForTheKeysThatEndedBeforeIt(t *testing.T) {
	group := newReplica()
	for i := range 1000 {
		group.apply(1000, function.Effect{Op: function.Put, Key: strconv.Itoa(i), At: 2000})
	}
	for name, at := range map[string]int64{"second": 2002, "the first": 2001, "not yet": 4000} {
		group.apply(1000, function.Effect{Op: function.SetTimer, Key: name, At: at})
	}
	if due := group.draft().Expire(3000); !slices.Equal(due, []string{"the first", "second"}) {
		t.Fatalf("the timers that are due are %q", due)
	}
}
