package sim

import (
	"strconv"
	"time"
)

var _ = timeStories.tell([]story{
	{"IDs from the past and the future meet the horizon", strict, func(s *stage) {
		first, slow := s.add(0), s.add(-time.Hour)
		s.do(s.owner, first)
		if s.chance(0.5) {
			s.do(s.owner, s.add(time.Hour))
		}
		s.sleep(9*time.Minute + 45*time.Second)
		if s.chance(0.5) {
			s.do(s.owner, slow)
			defer s.do(s.owner, slow)
		}
		s.sleep(20 * time.Second)
		for _, r := range []*request{s.add(0), s.add(0), first} {
			s.do(s.owner, r)
		}
	}, []string{"forget a young record", "forget an ID from the future", "forgotten ID runs again"}},

	{"a call with no ID enters where the clocks are hours slow", strict, func(s *stage) {
		s.do(s.owner, s.add(0))
		s.sleep(11 * time.Minute)
		s.do(s.owner, s.add(0))
		s.jump(-3 * time.Hour)
		s.pass(5 * time.Second)
		r := s.add(0)
		r.id = ""
		s.stranger().must(r, s.c, failOverWithin)
	}, nil},

	{"an ID is minted and forgotten while the clocks are hours fast", strict, func(s *stage) {
		s.jump(3 * time.Hour)
		s.pass(5 * time.Second)
		for range 2 {
			r := s.add(0)
			r.id = ""
			s.do(s.owner, r)
			s.sleep(11 * time.Minute)
		}
		s.do(s.owner, s.add(0))
	}, nil},

	{"a timer comes due among slow writes that never let up", posting, func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: "alarm", N: 1, Lat: 500}})
		s.slowCalls, s.slowTime = 1, 400*ms
		for range 50 {
			s.begin(s.owner, &request{group: s.g, id: s.newID(), method: "lease", arg: argument{Key: "k", Lat: 1}})
			s.pass(50 * ms)
		}
		if s.slowCalls = 0; s.post.asleep() != "" {
			s.failf("the timer is two seconds late")
		}
	}, nil},

	{"many slow timers come due together", posting, func(s *stage) {
		for i := range 10 {
			s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: strconv.Itoa(i), N: 1, Lat: 1000}})
		}
		s.slowCalls, s.slowTime = 1, 20*ms
		s.pass(3 * time.Second)
		if s.slowCalls = 0; s.post.asleep() != "" {
			s.failf("a timer is two seconds late")
		}
	}, nil},

	{"a timer comes due across an eviction, a move, a deploy or the owner's death", posting, func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: "alarm", N: 1, Lat: 1000}})
		s.pass(s.upTo(time.Second))
		pick(s.rand,
			func() {
				s.memoryBytes = 1
				s.restart(s.owner)
			},
			func() { s.voter(s.g, s.c, s.d, s.byName["r1"]) },
			func() { s.demand("deploy", deployment("post", 1)) },
			func() { s.owner.crash() },
		)()
		s.await(progressWithin, s.post.asleep)
	}, []string{"only the owner wakes"}},
}...)
