package api

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheOldestCallThatIsNotStuckDecidesHowMuchTimeIsSpare(t *testing.T) {
	const allowance = 40 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s := &Server{}
		s.punctuality.init()
		begin := func(age time.Duration) *pendingCall {
			c := &pendingCall{}
			c.arrived = time.Now().Add(-age)
			s.punctuality.began(c)
			return c
		}
		begin(allowance + stuckAfter)
		old := begin(allowance - hurryWithin)
		begin(time.Millisecond)
		if spare := s.TimeToSpare(allowance); spare != 0 {
			t.Errorf("an old call has %v to spare", spare)
		}
		s.punctuality.ended(old)
		if spare := s.TimeToSpare(allowance); spare != allowance-hurryWithin-time.Millisecond {
			t.Errorf("a fresh call has %v to spare", spare)
		}
	})
}
