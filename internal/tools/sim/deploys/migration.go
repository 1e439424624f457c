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
	stage.Story{Name: "a deploy mends a message and a timer while a site is out", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt()
		s.Expect(s.A.Name, stage.Invoking(stage.Named("kv", "feeder"), "feed", `{}`, ""), `{}`)
		s.Expect(s.Owner.Name, stage.Invoking(g.Group, "snack", `{}`, ""), `{}`)
		s.Pass(40 * time.Second)
		g.Settle(s.C)
		back := s.Isolate(s.C)
		s.DeployExport("mended kv")
		s.Pass(4 * time.Second)
		back()
		s.Pass(2 * time.Second)
		g.MustCount(21)
	}},

	stage.Story{Name: "a step comes with a renamed method while a site is cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Isolate(s.C)
		manifest := sim.Functions["mended kv"].Manifest()
		manifest.Migrations = []string{"migrate"}
		deploy := func(module string) {
			s.MustWork(s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) {
				at.Deploy("kv", function.Code{Module: module, Export: "mended kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			}))
		}
		delete(manifest.Methods, "add")
		deploy("renamed")
		g.MustRun(s.Owner, "plus", `{"key":"n"}`, 2, s.Owner)
		manifest.Methods = sim.Functions["mended kv"].Manifest().Methods
		deploy("both names")
	}},

	stage.Story{Name: "a group that has only been read is not migrated", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := stage.Aside{Stage: s, Group: stage.Named("kv", "aside")}
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
		g.Settle(s.C)
		s.DeployExport("paying kv")
		g.MustRun(s.C, "count", `{"key":"n"}`, 2, nil)
		if info, _ := s.Inspect(s.Owner, &sim.TrackedGroup{Group: g.Group}); info.Version != 0 {
			s.Failf("the group has had %d writes", info.Version)
		}
	}},
)
