package api

import (
	"testing"
	"time"
)

func TestTheOldestCallDecidesHowMuchTimeIsSpare(t *testing.T) {
	s := &Server{}
	s.punctuality.init()
	old, fresh := &pendingCall{}, &pendingCall{}
	old.arrived, fresh.arrived = time.Now().Add(-hurryAfter), time.Now().Add(time.Hour)
	s.punctuality.began(old)
	s.punctuality.began(fresh)
	if spare := s.TimeToSpare(); spare > 0 {
		t.Errorf("an old call has %v to spare", spare)
	}
	s.punctuality.ended(old)
	if spare := s.TimeToSpare(); spare <= 0 {
		t.Errorf("a fresh call has %v to spare", spare)
	}
}
