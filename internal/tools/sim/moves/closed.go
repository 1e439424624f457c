package moves

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// leaveFirstVoterBehind mints a name, and cuts its first voter off, to hear no more news. It also gives the name's other edges.
func leaveFirstVoterBehind(s *stage.Stage) (first *sim.Machine, edges []*sim.Machine, back func()) {
	voters := s.Spare(s.C)
	s.Pass(time.Second)
	keepInTheDark(s, voters[0])
	return voters[0], s.EdgesOf(voters[1:]), s.Isolate(voters[0])
}

// tryFirstCall reports whether a write is acknowledged, in all the time that it may take.
func tryFirstCall(s *stage.Stage, entry *sim.Machine) bool {
	for end := s.Now + sim.ProgressWithin; s.Now < end; s.Pass(200 * ms) {
		if s.ReplyTo(entry, s.Put()).Err == nil {
			return true
		}
	}
	return false
}

func bearBeforeRemoving(s *stage.Stage, first *sim.Machine, drained []*sim.Machine) {
	born := tryFirstCall(s, first)
	s.RemoveTogether(drained...)
	if s.Pass(time.Second); born {
		mustNotListAsWhole(s, s.ByName["r1"])
	}
	s.Reinstate(drained...)
}

var _ = Stories.Tell(
	stage.Story{Name: "an edge that has missed two drains bears a name on the drained nodes, just before their removal", Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, edges, back := leaveFirstVoterBehind(s)
		mustDrain(s, edges[:2]...)
		s.Isolate(first, edges[0], edges[1])
		back()
		bearBeforeRemoving(s, first, edges[:2])
	}, Catches: []string{"a drained node votes in an unlisted group", "a roll call overlooks a voter that is stuck"}},

	stage.Story{Name: "two drained disks go back, and a name is born on them just before their removal", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Blind = true
		s.SettleOn(s.AllOf(member.Regional)...) // or the drains would leave witnesses
		s.Pass(2 * time.Second)
		first, edges, back := leaveFirstVoterBehind(s)
		s.Do(first, s.Put()) // which begins the group there
		drained := edges[:2]
		copies := []*sim.Disk{drained[0].Disk.AfterCrash(0), drained[1].Disk.AfterCrash(0)}
		mustDrain(s, drained...)
		for i, m := range drained {
			keepInTheDark(s, m)
			m.ReplaceDisk(copies[i])
			m.Watermark.Run = 0
			m.Start()
		}
		for _, m := range s.Machines {
			if !slices.Contains(drained, m) {
				s.Drop(first, m)
			}
		}
		back()
		bearBeforeRemoving(s, first, drained)
	}},

	stage.Story{Name: "two disks forget an unlisted group and are drained, while its third holder is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, edges, back := leaveFirstVoterBehind(s)
		forgetful := edges[:2]
		copies := []*sim.Disk{forgetful[0].Disk.AfterCrash(0), forgetful[1].Disk.AfterCrash(0)}
		s.Blind = true
		lift := s.Isolate(first, forgetful[0], forgetful[1])
		back()
		s.MustWriteAt(first, sim.ProgressWithin)
		s.Isolate(first)
		for i, m := range forgetful {
			m.ReplaceDisk(copies[i])
			m.Watermark.Run = 0
			m.Start()
		}
		lift()
		mustDrain(s, forgetful...)
		s.RemoveTogether(forgetful...)
		s.Pass(time.Second)
		mustNotListAsWhole(s, s.ByName["r1"])
		s.Groups = s.Groups[:1] // two old disks and two removals are more than it need outlast
		s.Reinstate(forgetful...)
	}, Catches: []string{"an old disk is closed by its drain"}},

	stage.Story{Name: "one of an unused name's edges is out, two others are removed after a drain, and a list is made", Kind: stage.Strict, Play: func(s *stage.Stage) {
		removeBesideOutage(s, 2)
		if _, err := s.List(s.B); err != nil {
			s.Failf("the list fails: %v", err)
		}
		s.Reinstate(s.AllOf(member.Edge)...)
	}, Catches: []string{"a drained disk counts as silent"}},

	stage.Story{Name: "an edge that has missed all drains that could end comes back, and bears a name just before the removals", Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, edges, back := leaveFirstVoterBehind(s)
		drained := slices.DeleteFunc(slices.Clone(edges), func(m *sim.Machine) bool { return !s.Drain(m, sim.ProgressWithin) })
		back()
		s.Do(first, s.Put())
		s.RemoveTogether(drained...)
		s.Reinstate(edges...)
	}},

	stage.Story{Name: "one of an unused name's edges is out, and another is replaced twice", Kind: stage.Strict, Play: func(s *stage.Stage) {
		left := removeBesideOutage(s, 1)
		box := replaceRemoved(s)
		s.Mint(box, "kv")
		lift := s.Drop(stage.Anyone, s.A, wire.Query) // so that the birthplace stays
		mustDrain(s, box)
		s.RemoveTogether(box)
		lift()
		replaceRemoved(s)
		if slices.ContainsFunc(left, func(m *sim.Machine) bool { return stage.Status(m).UnderStrength > 0 }) {
			s.Failf("a node stays under strength")
		}
	}, Catches: []string{"only a name's last drained disk is noted"}},
)
