package intake

import (
	"testing"
	"time"

	"tagalong/internal/call"
)

type refusable func(*call.Error)

func (r refusable) Start()                 { r(nil) }
func (r refusable) Refuse(err *call.Error) { r(err) }

func TestACallEndsByItsTimeoutBehindPatientOnes(t *testing.T) {
	const timeout = 500 * time.Millisecond
	c := new(clock)
	q := New(c, "n", 1<<30)
	for range 1000 {
		q.Add(&Job{Work: work(func() { c.now += 5 * time.Millisecond }), Source: OutboxMessage, Deadline: time.Hour})
	}
	var ended *call.Error
	q.Add(&Job{Work: refusable(func(err *call.Error) { ended = err }), Source: OutboxMessage, Deadline: timeout})
	for ; c.now < timeout+2*interval; c.now += time.Millisecond {
		q.Serve()
		q.EndTurn()
	}
	if ended == nil || ended.Code != call.Timeout {
		t.Errorf("after %v it has ended with %v", c.now, ended)
	}
}

func TestAnEvictedCallLeavesTheQueue(t *testing.T) {
	c := new(clock)
	q := New(c, "n", 1<<30)
	for range 1000 {
		q.Add(&Job{Work: work(func() { c.now += 5 * time.Millisecond }), Source: OutboxMessage, Deadline: time.Hour})
	}
	var ended *call.Error
	q.Add(&Job{Work: refusable(func(err *call.Error) { ended = err }), Source: OutboxMessage, Deadline: time.Hour, Eviction: func() bool { return true }})
	for ; c.now < 2*interval; c.now += time.Millisecond {
		q.Serve()
		q.EndTurn()
	}
	if ended == nil || ended.Code != call.Overloaded || ended.MaybeApplied {
		t.Errorf("it has ended with %v", ended)
	}
}
