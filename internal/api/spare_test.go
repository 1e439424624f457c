package api

import (
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestTheOldestCallDecidesHowMuchTimeIsSpare(t *testing.T) {
	s := &Server{}
	s.punctuality.init()
	old, fresh := &pendingCall{}, &pendingCall{}
	old.arrived, fresh.arrived = time.Now().Add(-hurryAfter), time.Now().Add(time.Hour)
	s.punctuality.began(old)
	s.punctuality.began(fresh)
	if spare, _ := s.TimeToSpare(); spare > 0 {
		t.Errorf("an old call has %v to spare", spare)
	}
	s.punctuality.ended(old, hurryAfter)
	if spare, _ := s.TimeToSpare(); spare <= 0 {
		t.Errorf("a fresh call has %v to spare", spare)
	}
}

func TestOnlyANarrowMissEndsTheTimeToSpareAndOnlyForAWhile(t *testing.T) {
	const callDue = 40 * time.Millisecond
	s := &Server{}
	s.punctuality.init()
	punctualAfter := func(took time.Duration) bool {
		c := &pendingCall{reply: call.Reply{Allowance: callDue}}
		s.punctuality.began(c)
		s.punctuality.ended(c, took)
		_, punctual := s.TimeToSpare()
		return punctual
	}
	if !punctualAfter(callDue) || !punctualAfter(callDue+narrowMiss) || punctualAfter(callDue+1) {
		t.Fatal("the wrong calls count as narrow misses")
	}
	for calls := 1; calls <= callsPerMiss; calls++ {
		if punctualAfter(0) != (calls == callsPerMiss) {
			t.Fatalf("wrong after %d calls on time", calls)
		}
	}
}
