package state

import "testing"

const failedTo = Group("f/a")

// deliverFor makes every attempt that falls due in some seconds, and gives the time after them.
func (r *replica) deliverFor(now, seconds int64, outcome func(message string, now int64) *Bounce) int64 {
	for end := now + seconds*1000; now < end; now += 100 {
		r.tend(now)
		for a := NextAttempt(r.keys, failedTo); a != nil; a = NextAttempt(r.keys, failedTo) {
			r.change(0, func(d *Draft) { d.Conclude(a, outcome(string(a.OutboxMessage.Argument), now), now) })
		}
	}
	return now
}

func TestANewMessageWaitsForMendedOnesBehindOneThatStillFails(t *testing.T) {
	sender, ran := newReplica(), ""
	for _, message := range "123456" {
		sender.apply(year2030, sending(failedTo, string(message)))
	}
	now := sender.deliverFor(year2030, 40, func(string, int64) *Bounce { return &Bounce{Cause: "no such method", Version: 1, Missing: true} })
	sender.change(0, func(d *Draft) { d.Retry(func(Failed) bool { return true }, now) })
	sender.apply(now, sending(failedTo, "7"))
	sender.deliverFor(now, 90, func(message string, _ int64) *Bounce {
		if message == "2" {
			return &Bounce{Cause: "bad argument", Version: 2}
		}
		ran += message
		return nil
	})
	if ran != "134567" {
		t.Errorf("the messages ran in the order %s", ran)
	}
}

func TestAnEarlierFailureDoesNotCutAnEndpointsWaitShort(t *testing.T) {
	const wait = 120_000
	sender := newReplica()
	var tried []int64
	outcome := func(message string, now int64) *Bounce {
		if message == "old" {
			return &Bounce{Cause: "404", Version: 1}
		}
		tried = append(tried, now)
		return &Bounce{Cause: "429", Version: 1, Wait: wait}
	}
	sender.apply(year2030, sending(failedTo, "old"))
	now := sender.deliverFor(year2030, 35, outcome)
	sender.apply(now, sending(failedTo, "new"))
	if sender.deliverFor(now, 130, outcome); len(tried) != 2 || tried[1]-tried[0] != wait {
		t.Errorf("it was tried at %v", tried)
	}
}
