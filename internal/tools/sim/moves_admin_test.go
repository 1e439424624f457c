package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/history"
)

// exportParts fills the group past several parts, and exports it.
func (s *stage) exportParts() (parts [][]byte) {
	for range 5 {
		r := s.put()
		r.arg.Value = new(strings.Repeat("x", 400<<10))
		s.do(s.owner, r)
	}
	s.demand("export", func(at *node.Node, done func(*call.Error)) {
		var take func([]byte, *call.Error)
		take = func(part []byte, err *call.Error) {
			if part == nil || err != nil {
				done(err)
				return
			}
			parts = append(parts, part)
			at.ContinueExport(s.g.Group, part, take)
		}
		parts = nil
		at.Export(s.g.Group, take)
	})
	return parts
}

// importAsItIs imports the group's own archive, so that any call which sees a change has seen half an import.
func (s *stage) importAsItIs(parts [][]byte) {
	for _, part := range parts {
		if err := s.command(s.d, func(at *node.Node, done func(*call.Error)) { at.Import(s.g.Group, part, done) }); err != nil {
			s.failf("the import fails: %v", err)
		}
	}
}

func (s *stage) destroy(m *machine) {
	s.records = append(s.records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(s.now), End: history.Time(time.Hour)}})
	m.crashKeeping(0)
	m.replaceDisk(newDisk())
}

// mustNotRemove has a removal refused, and the node stay active once all is well again.
func (s *stage) mustNotRemove(entry, m *machine) {
	err := s.command(entry, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Removed, done) })
	if err == nil || err.MaybeApplied {
		s.failf("the removal of %s gives %+v", m.Name, err)
	}
	s.heal()
	s.await(repairWithin, s.weakness)
	for _, known := range s.owner.process.node.Members() {
		if known.Standing != member.Active {
			s.failf("%s is %s", known.Name, known.Standing)
		}
	}
}

var _ = movesStories.tell(
	story{"the owner dies while it installs an import", bounded, func(s *stage) {
		parts := s.exportParts()
		s.useCopy(s.c)
		s.importAsItIs(parts)
		s.pass(s.upTo(10 * ms))
		s.owner.crashKeeping(0)
		for range 5 {
			s.begin(s.c, s.dump())
			s.pass(s.upTo(10 * ms))
		}
		s.do(s.a, s.put())
	}, []string{"copy shows half an import"}},

	story{"a regional is removed while the root awaits its word", strict, func(s *stage) {
		r1, r2, r3 := s.byName["r1"], s.byName["r2"], s.byName["r3"]
		s.destroy(r3)
		s.keepsMemory = false // r2's machine is booted
		s.restart(r2)
		s.pass(time.Second)
		s.mustNotRemove(r1, r3)
	}, []string{"standing is written with no quorum"}},

	story{"a node that has slept through a replacement is asked to remove the old disk", strict, func(s *stage) {
		wake := s.once(s.b.pause())
		s.destroy(s.c)
		s.c.start()
		s.pass(3 * time.Second)
		back := s.isolate(s.b)
		wake()
		s.after(100*ms, back)
		s.mustNotRemove(s.b, s.c)
	}, []string{"late removal falls on a new disk"}},
)
