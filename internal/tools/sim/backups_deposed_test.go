package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

var _ = backupsStories.tell(
	story{"a write that a restore has undone is sent again to an owner that missed the restore", causal, func(s *stage) {
		g := s.asideCalledAt(s.a)
		archive := g.export()
		archive.Exact = true
		add := invoking(g.Group, "add", `{"key":"n","n":20}`, "add")
		s.mustWork(s.callAt(s.a, add).Err)
		s.drop(anyone, s.owner, wire.Update, wire.Prepare)
		g.deposeQuietly(func() {
			s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		})
		s.pass(10 * time.Second)
		s.mustWork(s.callAt(s.owner, add).Err)
		s.heal()
		g.mustCount(21)
	}, []string{"a deposed owner answers from its records"}},
)
