package state

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/function"
)

func TestAGroupsOverheadIsAllButItsValuesAndTimers(t *testing.T) {
	r, group, plain := rand.New(rand.NewPCG(1, 1)), newReplica(), newReplica()
	var carried Overhead
	for step := range int64(2000) {
		now, name, text := year2030+step*1000, strconv.Itoa(r.IntN(20)), strings.Repeat("x", r.IntN(300))
		d := group.draft()
		switch timer, set := TimerNamed(d, name); r.IntN(4) {
		case 0:
			e := function.Effect{Op: []function.Op{function.Put, function.SetTimer, function.CancelTimer}[r.IntN(3)], Key: name, Value: []byte(text)}
			d.Apply([]function.Effect{e}, now)
			plain.apply(now, e)
		case 1:
			d.Apply([]function.Effect{sending(failedTo, text)}, now)
		case 2:
			if set {
				d.FailTimer(timer, text, 1, now)
			}
		default:
			d.Expire(now)
			if a := NextAttempt(d, failedTo); a != nil {
				d.Conclude(a, []*Bounce{nil, {Cause: text}}[r.IntN(2)], now)
			}
		}
		carried = d.OverheadFrom(carried)
		if group.commit(d); carried != CountOverhead("", group.keys) || group.header.Bytes-carried.Mail-carried.Causes != plain.header.Bytes {
			t.Fatalf("step %d: %+v was carried, and %+v counted, of %d bytes where %d are its own", step, carried, CountOverhead("", group.keys), group.header.Bytes, plain.header.Bytes)
		}
	}
}

func TestARetryOfManyFailuresGoesInSlices(t *testing.T) {
	const each, now = 3000, year2030
	group := newReplica()
	group.change(0, func(d *Draft) {
		for i := range each {
			name := strconv.Itoa(i)
			d.FailTimer(Timer{Name: name, Argument: make([]byte, 500)}, "no", 1, now)
			d.Send(OutboxMessage{To: Group("f/" + name), Method: "m", Argument: make([]byte, 500)}, now)
			d.Conclude(NextAttempt(d, Group("f/"+name)), &Bounce{Cause: "no"}, now)
		}
	})
	d := group.draft()
	if chosen := d.Retry(func(Failed) bool { return true }, now); chosen != 2*each {
		t.Errorf("%d were chosen", chosen)
	}
	for {
		if size := Size(d.Changes()); size > 1<<20 {
			t.Fatalf("one write has %d bytes", size)
		}
		rest := d.Retrying
		if group.commit(d); rest == nil {
			break
		}
		d = group.draft()
		d.RetrySlice(rest, now)
	}
	for i := range each {
		if timer, _ := TimerNamed(group.keys, strconv.Itoa(i)); timer.Due() > now || NextAttempt(group.keys, Group("f/"+timer.Name)) == nil {
			t.Fatalf("timer or message %d isn't due", i)
		}
	}
}
