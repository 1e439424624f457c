package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/node"
)

var _ = backupsStories.tell(
	story{"a causal group is exported in bulk while both disks of a saved write are out", causal, func(s *stage) {
		g := s.farAt(s.c)
		s.isolate(s.c, s.d)
		g.addEarly(s.c)
		g.export() // the site is then known to be silent
		err := s.command(s.a, func(n *node.Node, done func(*call.Error)) {
			n.BulkExport(g.Group, func(_ []byte, err *call.Error) { done(err) })
		})
		if err == nil {
			s.failf("the group counts as done")
		}
	}, []string{"bulk export counts a partial archive as done"}},
)
