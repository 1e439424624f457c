package state

import (
	"fmt"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/outbound"
)

func aloneTo(endpoint string, nth int, deadline int64) Group {
	return Group(outbound.Function + "/" + outbound.Alone(endpoint, "key", nth, year2030, deadline))
}

// answerAll concludes every attempt that can be made, and gives their arguments.
func (r *replica) answerAll(bounce *Bounce, now int64) (tried string) {
	r.tend(now)
	for to := NextReceiver(r.keys, ""); to != ""; to = NextReceiver(r.keys, to) {
		a := NextAttempt(r.keys, to)
		r.change(0, func(d *Draft) { d.Conclude(a, bounce, now) })
		tried += string(a.OutboxMessage.Argument[:1])
	}
	return tried
}

func TestRequestsGoByDeadlineAndLeaveOneCountInAll(t *testing.T) {
	r := newReplica()
	r.apply(year2030, sending(aloneTo("store", 0, 0), "c"), sending(aloneTo("store", 1, year2030+2000), "b"), sending(aloneTo("store", 2, year2030+1000), "a"), sending(aloneTo("store", 3, 0), "d"))
	open := NextAttempt(r.keys, aloneTo("store", 0, 0))
	heard := func() bool { return HasHeard(r.keys, open.OutboxMessage.To, open.Number) }
	if heard() {
		t.Error("an open attempt counts as over")
	}
	if tried := r.answerAll(&Bounce{Cause: "429", Wait: 60_000}, year2030); tried != "abcd" || !heard() {
		t.Errorf("%q were tried", tried)
	}
	r.change(0, func(d *Draft) {
		var last string
		ScanFailed(d, "", func(f Failed) bool { last = f.ID; return true })
		d.Discard([]string{last}, year2030)
	})
	for _, step := range []struct {
		after int64
		want  string
	}{{999, ""}, {1000, "a"}, {59_999, "b"}, {60_000, "c"}} {
		if tried := r.answerAll(nil, year2030+step.after); tried != step.want {
			t.Errorf("after %d ms %q were tried, not %q", step.after, tried, step.want)
		}
	}
	if countCounts(r.keys) != 1 || FailedCount(r.keys) != 0 || HasMessages(r.keys) || !heard() {
		t.Errorf("%d counts and %d failures are left", countCounts(r.keys), FailedCount(r.keys))
	}
}

func TestAnImportSendsARequestOnceAndARestoreAgain(t *testing.T) {
	source, other := newReplica(), newReplica()
	source.header.Level, source.header.Born, other.header.Level, other.header.Born = call.Strict, 1, call.Strict, 2
	source.apply(year2030, sending(aloneTo("store", 0, 0), "a"))
	source.answerAll(&Bounce{Cause: "500"}, year2030)
	source.apply(year2030, sending(aloneTo("store", 1, 0), "b"))
	archive, now := source.archive(), int64(year2030)
	for i, step := range []struct {
		into  *replica
		exact bool
		want  string
	}{{source, false, "ab"}, {source, false, ""}, {source, true, "ab"}, {other, false, "ab"}, {other, false, ""}} {
		archive.Exact, now = step.exact, now+longestBackoff
		step.into.importAll(t, archive.Bytes(), now)
		if tried := step.into.answerAll(nil, now); tried != step.want || countCounts(step.into.keys) != 1 {
			t.Errorf("after import %d, %q were tried, not %q, and %d counts are left", i, tried, step.want, countCounts(step.into.keys))
		}
	}
}

func TestOnlyAnEndpointThatFailsIsJammedOrLeftByADelete(t *testing.T) {
	r, large := newReplica(), strings.Repeat("x", MaxFailedBytes/20)
	check := func(want string) {
		t.Helper()
		owes, _ := OwesMessages(r.keys)
		if got := fmt.Sprint("jammed ", Jammed(r.keys, aloneTo("store", 99, 0)), " ", Jammed(r.keys, aloneTo("stork", 99, 0)), ", owes ", owes); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	r.apply(year2030, sending(aloneTo("store", 0, 0), "small"))
	check("jammed false false, owes true")
	r.answerAll(&Bounce{Cause: "500"}, year2030)
	for i := range 21 {
		r.apply(year2030, sending(aloneTo("store", 1+i, 0), large))
	}
	check("jammed false false, owes false")
	r.answerAll(&Bounce{Cause: "500"}, year2030)
	r.apply(year2030, sending(aloneTo("stork", 0, 0), "small"))
	check("jammed true false, owes true")
	r.answerAll(&Bounce{Cause: "500"}, year2030)
	check("jammed true false, owes false")
	r.apply(year2030, sending("f/a", "message"))
	r.answerAll(&Bounce{Cause: "no"}, year2030)
	check("jammed true false, owes true")
}
