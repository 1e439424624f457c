package sim

import "time"

var _ = tell(story{"every node is paused for hours, and the owner's monotonic clock has drifted", strict, func(s *stage) {
	s.owner.rate = pick(s.rand, 0.99, 1.01)
	s.restart(s.owner)
	s.pass(5 * time.Second)
	a := newAuction(s)
	a.call(s.owner, "start", argument{Lat: 100})
	s.demand("move", moving(a.name, s.owner))
	for _, m := range s.machines {
		s.after(3*time.Hour, m.pause())
	}
	s.pass(3 * time.Hour)
	for range 40 {
		now := time.UnixMilli(a.call(s.owner, "now", argument{}).Now)
		if off := now.Sub(epoch.Add(s.now)); off.Abs() > timeSlack {
			s.failf("a call has run at a time that is %v ahead", off)
		}
		s.pass(100 * ms)
	}
}, []string{"a node goes by readings from before its pause"}})
