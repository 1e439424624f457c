package backups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a write that a restore has undone is sent again to an owner that missed the restore", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideCalledAt(s.A)
		archive := g.Export()
		archive.Exact = true
		add := stage.Invoking(g.Group, "add", `{"key":"n","n":20}`, "add")
		s.MustWork(s.CallAt(s.A, add).Err)
		s.Pass(time.Second) // so that the owner has no debt to pay, which would show it that it is deposed
		s.Drop(stage.Anyone, s.Owner, wire.Update, wire.Prepare)
		g.DeposeQuietly(func() {
			s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
		})
		s.Pass(10 * time.Second)
		s.MustWork(s.CallAt(s.Owner, add).Err)
		s.Heal()
		g.MustCount(21)
	}, Catches: []string{"a deposed owner answers from its records"}},
)
