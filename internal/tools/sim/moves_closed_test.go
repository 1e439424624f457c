package sim

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// leaveFirstVoterBehind mints a name, and cuts its first voter off, to hear no more news. It also gives the name's other edges.
func (s *stage) leaveFirstVoterBehind() (first *machine, edges []*machine, back func()) {
	voters := s.spare(s.c)
	s.pass(time.Second)
	s.keepInTheDark(voters[0])
	return voters[0], s.edgesOf(voters[1:]), s.isolate(voters[0])
}

// tryFirstCall reports whether a write is acknowledged, in all the time that it may take.
func (s *stage) tryFirstCall(entry *machine) bool {
	for end := s.now + progressWithin; s.now < end; s.pass(200 * ms) {
		if s.replyTo(entry, s.put()).Err == nil {
			return true
		}
	}
	return false
}

func (s *stage) bearBeforeRemoving(first *machine, drained []*machine) {
	born := s.tryFirstCall(first)
	s.removeTogether(drained...)
	if s.pass(time.Second); born {
		s.mustNotListAsWhole(s.byName["r1"])
	}
	s.reinstate(drained...)
}

var _ = movesStories.tell(
	story{"an edge that has missed two drains bears a name on the drained nodes, just before their removal", strict, func(s *stage) {
		first, edges, back := s.leaveFirstVoterBehind()
		s.mustDrain(edges[:2]...)
		s.isolate(first, edges[0], edges[1])
		back()
		s.bearBeforeRemoving(first, edges[:2])
	}, []string{"a drained node votes in an unlisted group"}},

	story{"two drained disks go back, and a name is born on them just before their removal", strict, func(s *stage) {
		s.blind = true
		s.settleOn(s.allOf(member.Regional)...) // or the drains would leave witnesses
		s.pass(2 * time.Second)
		first, edges, back := s.leaveFirstVoterBehind()
		s.do(first, s.put()) // which begins the group there
		drained := edges[:2]
		copies := []*disk{drained[0].disk.afterCrash(0), drained[1].disk.afterCrash(0)}
		s.mustDrain(drained...)
		for i, m := range drained {
			s.keepInTheDark(m)
			m.replaceDisk(copies[i])
			m.watermark.Run = 0
			m.start()
		}
		for _, m := range s.machines {
			if !slices.Contains(drained, m) {
				s.drop(first, m)
			}
		}
		back()
		s.bearBeforeRemoving(first, drained)
	}, nil},

	story{"two disks forget an unlisted group and are drained, while its third holder is out", strict, func(s *stage) {
		first, edges, back := s.leaveFirstVoterBehind()
		forgetful := edges[:2]
		copies := []*disk{forgetful[0].disk.afterCrash(0), forgetful[1].disk.afterCrash(0)}
		s.blind = true
		lift := s.isolate(first, forgetful[0], forgetful[1])
		back()
		s.mustWriteAt(first, progressWithin)
		s.isolate(first)
		for i, m := range forgetful {
			m.replaceDisk(copies[i])
			m.watermark.Run = 0
			m.start()
		}
		lift()
		s.mustDrain(forgetful...)
		s.removeTogether(forgetful...)
		s.pass(time.Second)
		s.mustNotListAsWhole(s.byName["r1"])
		s.groups = s.groups[:1] // two old disks and two removals are more than it need outlast
		s.reinstate(forgetful...)
	}, []string{"an old disk is closed by its drain"}},

	story{"one of an unused name's edges is out, two others are removed after a drain, and a list is made", strict, func(s *stage) {
		s.removeBesideOutage(2)
		if _, err := s.list(s.b); err != nil {
			s.failf("the list fails: %v", err)
		}
		s.reinstate(s.allOf(member.Edge)...)
	}, []string{"a drained disk counts as silent"}},

	story{"an edge that has missed all drains that could end comes back, and bears a name just before the removals", strict, func(s *stage) {
		first, edges, back := s.leaveFirstVoterBehind()
		drained := slices.DeleteFunc(slices.Clone(edges), func(m *machine) bool { return !s.drain(m, progressWithin) })
		back()
		s.do(first, s.put())
		s.removeTogether(drained...)
		s.reinstate(edges...)
	}, nil},

	story{"one of an unused name's edges is out, and another is replaced twice", strict, func(s *stage) {
		left := s.removeBesideOutage(1)
		box := s.replaceRemoved()
		s.mint(box, "kv")
		lift := s.drop(anyone, s.a, wire.Query) // so that the birthplace stays
		s.mustDrain(box)
		s.removeTogether(box)
		lift()
		s.replaceRemoved()
		if slices.ContainsFunc(left, func(m *machine) bool { return m.status().UnderStrength > 0 }) {
			s.failf("a node stays under strength")
		}
	}, []string{"only a name's last drained disk is noted"}},
)
