package deploys

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a deploy renames an idle group's timer, and its migration sets it again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployAs("farm", "farm", function.AnyPlayer)
		s.Write(call.Group{Function: "farm", Name: "ann"}, "plant", sim.Argument{})
		s.DeployAs("farm", "farm renamed", function.AnyPlayer)
		if !s.Within(5*time.Second, func() bool { return s.Stats["harvests"] > 0 }) {
			s.Failf("the timer has stopped")
		}
	}, Catches: []string{"a renamed timer begins no migration"}},

	stage.Story{Name: "a causal group that nobody has written is watched through a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployAs("room", "room", function.AnyPlayer)
		look := stage.Invoking(call.Group{Function: "room", Name: "empty"}, "look", `{}`, "")
		for range 5 {
			s.CallAt(s.D, look)
			s.CallAt(s.C, look)
			s.Pass(200 * ms)
		}
		until := s.Now + 6*time.Second
		var watch func(call.Reply)
		watch = func(last call.Reply) {
			if next := look; s.Now < until {
				next.Watch, next.After, next.Timeout = true, last.Version, 5*time.Second
				s.Send(s.D, next, watch)
			}
		}
		watch(call.Reply{})
		s.Pass(time.Second)
		s.DeployAs("room", "room migrating", function.AnyPlayer)
		s.Pass(time.Second)
		s.Pass(8 * time.Second)
		if s.CallAt(s.D, look); s.Stats["rooms migrated"] > 0 {
			s.Failf("the group has been migrated")
		}
	}},

	stage.Story{Name: "a causal group that nobody has written is exported and imported before a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployAs("room", "room", function.AnyPlayer)
		look := stage.Invoking(call.Group{Function: "room", Name: "empty"}, "look", `{}`, "")
		for range 5 {
			s.CallAt(s.D, look)
			s.Pass(200 * ms)
		}
		var archive []byte
		s.Demand("export", func(at *node.Node, done func(*call.Error)) {
			at.Export(look.Group, func(part []byte, err *call.Error) {
				archive = part
				done(err)
			})
		})
		s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(look.Group, archive, done) })
		s.DeployAs("room", "room migrating", function.AnyPlayer)
		s.Pass(3 * time.Second)
		s.CallAt(s.D, look)
		if s.Pass(3 * time.Second); s.Stats["rooms migrated"] > 0 {
			s.Failf("the group has been migrated")
		}
	}},
)
