package sim

import "time"

var _ = tell(
	story{"a voter is left with the end of a move that the group has since turned back from", strict, func(s *stage) {
		config := func(m *machine) uint64 { return m.disk.seatOf(s.g.Group).Header.Config.Number }
		last := config(s.owner) + 2
		s.seat(s.g, s.a, s.c, s.d)
		s.within(3*time.Second, func() bool { return config(s.a) == last })
		back := s.isolate(s.a)
		s.mustWriteAt(s.owner, failOverWithin)
		s.pass(2 * time.Second)
		s.drop(s.a, s.owner)
		s.drop(s.a, s.b)
		back()
		s.restart(s.a)
		s.pass(5 * time.Second)
		s.a.campaign(s.g) // in doubt, so its promise is now the highest
		s.pass(time.Second)
		s.heal()
		s.pass(time.Second)
		s.mustWriteAt(s.owner, failOverWithin)
		s.pass(time.Second)
		s.mustWriteAt(s.a, failOverWithin)
	}, []string{"dead branch of a move holds on"}},
)
