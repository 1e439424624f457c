package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// frugal bounds a check by its work alone: a search may visit a few states for each operation.
var frugal = Options{MinAnswered: -1, GroupTimeout: time.Hour, room: 1 << 20}

// starved gives a history whose calls overlap by the hundred, and then mostly go unanswered for a while.
// Many of its answers have no version: the reads from before the first write, and the refused spends, which come last.
func starved(group string, level call.Level, ops int, seed uint64) []history.Record {
	records := load{group, level, ops, 200, 0.02, true, true}.records(seed)
	rng := rand.New(rand.NewPCG(seed, 2))
	slow := func(at int, method, argument, result string) *history.Op {
		op := &history.Op{Group: group, Method: method, Argument: []byte(argument), Result: []byte(result),
			Start: history.Time(at - rng.IntN(10_000)), End: history.Time(at + rng.IntN(10_000))}
		records = append(records, history.Record{Op: op})
		return op
	}
	if level == call.Bounded {
		for range 60 {
			slow(0, "get", `{}`, `{"total":0}`)
		}
		return records
	}
	slow(100*ops+50_000, "grant", `{"item":"gold","n":5}`, `{"count":5}`).Version = 1 << 30
	for range 60 {
		slow(0, "list", `{}`, `{"items":{}}`)
		slow(100*1500, "spend", `{"item":"0","n":1000000}`, "").Code = call.FunctionError
		slow(100*ops+100_000, "spend", `{"item":"gold","n":6}`, "").Code = call.FunctionError
	}
	return records
}

func TestStarvedGroupsAreDecidedInLittleWork(t *testing.T) {
	// Each is given a late read that has a version, an early one that has none, and the last operation.
	type corruption func(late, early, last *history.Op)
	invented := func(late, _, _ *history.Op) { late.Result = []byte(`{"total":1000000,"items":{"0":1000000}}`) }
	premature := func(_, early, _ *history.Op) { early.Result = []byte(`{"total":2000,"items":{"0":2000}}`) }
	stale := func(_, early, _ *history.Op) {
		early.Start, early.End = history.Time(time.Minute), history.Time(time.Minute)
	}
	covered := func(_, _, last *history.Op) { last.Argument = []byte(`{"item":"gold","n":5}`) }
	for _, c := range []struct {
		group       string
		level       call.Level
		corruptions []corruption
	}{
		{"score/starved", call.Bounded, []corruption{invented, premature, stale}},
		{"inventory/starved", call.Strict, []corruption{invented, premature, stale, covered}},
	} {
		for seed := range uint64(4) {
			// A short history goes to Porcupine step by step, and a long one is condensed.
			ops := []int{2500, 8500}[seed%2]
			t.Run(fmt.Sprint(c.group, "/", seed), func(t *testing.T) {
				t.Parallel()
				if report := Records(t.Context(), starved(c.group, c.level, ops, seed), frugal); !report.Passed() {
					t.Fatalf("got:\n%s", report)
				}
				for i, corrupt := range c.corruptions {
					records := starved(c.group, c.level, ops, seed)
					tail := records[ops-100:]
					late := slices.IndexFunc(tail, func(r history.Record) bool { return r.Op.Version > 0 && string(r.Op.Argument) == `{}` })
					early := slices.IndexFunc(tail, func(r history.Record) bool { return r.Op.Start <= 0 })
					if late < 0 || early < 0 {
						t.Fatal("no read to corrupt")
					}
					corrupt(tail[late].Op, tail[early].Op, tail[len(tail)-1].Op)
					if report := Records(t.Context(), records, frugal); report.Violations != 1 {
						t.Errorf("with corruption %d, got:\n%s", i, report)
					}
				}
			})
		}
	}
}

// When a starved node recovers, one read sees most of the unknown adds at once, and the rest then land one by one.
func TestLargeJumpLeavesWhatSmallOnesNeed(t *testing.T) {
	for _, twice := range []bool{false, true} {
		rng := rand.New(rand.NewPCG(1, 3))
		var script strings.Builder
		total := 0
		for i, n := range rng.Perm(60) {
			n += 100
			fmt.Fprintf(&script, `1 0 1 add {"n":%d} timeout?`+"\n", 100+i)
			if total += n; i >= 40 {
				fmt.Fprintf(&script, `2 %d %[1]d get {} {"total":%d} v=%d`+"\n", 2*i, total, i+1)
			}
			if twice && i == 59 {
				// An add that never lands keeps the sums within what was on offer.
				fmt.Fprintf(&script, `1 0 1 add {"n":100000} timeout?`+"\n"+`2 200 200 get {} {"total":%d} v=61`, total+n)
			}
		}
		report := Records(t.Context(), parse(t, "score/g", call.Strict, script.String()), frugal)
		if exact := report.Passed() && report.Loose == 0; exact == twice {
			t.Errorf("with an add seen twice: %v, got:\n%s", twice, report)
		}
	}
}

// tangle has no versions, so every order of its puts must be tried before its read is known to be wrong.
func tangle(t *testing.T, group string) []history.Record {
	var script strings.Builder
	for i := range 60 {
		fmt.Fprintf(&script, `%d 0 1 put {"key":"k","value":"%[1]d"} {}`+"\n", i)
	}
	script.WriteString(`0 2 3 get {"key":"k"} {"value":null}`)
	return parse(t, group, 0, script.String())
}

func TestRunningOutOfTimeOrRoomDoesNotPass(t *testing.T) {
	for detail, options := range map[string]Options{"out of time": {GroupTimeout: 50 * time.Millisecond}, "too large": frugal} {
		report := Records(t.Context(), tangle(t, "kv/g"), options)
		if report.Passed() || report.Undecided != 1 || report.Violations != 0 || !strings.Contains(report.Findings[0].Detail, detail) {
			t.Errorf("want %q, got:\n%s", detail, report)
		}
	}
}

func TestOnlyFailedGroupsUseUpTimeout(t *testing.T) {
	var c circumstances
	c.judge(t.Context(), starved("score/g", call.Bounded, 500, 1), frugal)
	if got := c.timeout(time.Minute, 1); got != time.Minute {
		t.Errorf("after a pass, a group gets %v", got)
	}
	c.judge(t.Context(), tangle(t, "kv/g"), frugal)
	if got := c.timeout(time.Minute, 1); got >= time.Minute {
		t.Errorf("after a failure, a group gets %v", got)
	}
	c.wasted.Store(0)
	for range 100 {
		c.wasted.Add(int64(c.timeout(time.Minute, 1000)))
	}
	if total := time.Duration(c.wasted.Load()); total > 3*time.Minute || c.timeout(time.Minute, 1000) <= 0 {
		t.Errorf("a hundred hopeless groups get %v, and the next %v", total, c.timeout(time.Minute, 1000))
	}
}
