package sim

import (
	"time"

	"tagalong/internal/node"
	"tagalong/internal/wire"
)

var _ = outagesStories.tell([]story{
	{"a voter restarts while another is gone for good, and the group moves on without that one", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.d.crash()
		s.restart(s.a)
		s.voter(s.g, s.owner, s.a, s.b)
		s.pass(3 * time.Second)
		s.isolate(pick(s.rand, s.owner, s.b))
		s.stranger().must(s.put(), s.a, failOverWithin)
	}, nil},

	{"all lose power while one follower alone holds a write, and it goes out again within a second", strict, func(s *stage) {
		s.pass(time.Second)
		free, lift := s.once(s.owner.stallDisk()), s.drop(s.owner, s.a, wire.Update)
		s.begin(s.owner, s.put())
		s.pass(150 * ms)
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		free()
		lift()
		for _, m := range s.machines {
			s.after(s.upTo(60*ms), m.start)
		}
		s.pass(70 * ms)
		for range 4 {
			s.begin(pick(s.rand, s.owner, s.a, s.b, s.c), s.put())
			s.pass(s.upTo(60 * ms))
		}
		s.pass(800 * ms)
		s.isolate(s.b)
		s.stranger().must(s.put(), s.owner, 8*time.Second)
	}, []string{"candidate awaits its own answer"}},

	{"an owner of five restarts while a voter is gone for good", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.d.crash()
		s.restart(s.owner)
		s.stranger().must(s.put(), s.a, failOverWithin)
	}, nil},

	{"a voter stops as soon as another is ready after a restart", strict, func(s *stage) {
		s.after(300*ms, s.hold(s.owner, s.a))
		s.restart(s.a)
		s.within(3*time.Second, func() bool { return ask(s.a.process, (*node.Node).Status).Ready })
		s.isolate(s.owner)
		s.stranger().must(s.put(), s.a, failOverWithin)
	}, nil},
}...)
