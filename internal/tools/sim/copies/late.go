package copies

import (
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func movingDeployment(w *sim.World, name string) func(*node.Node, func(*call.Error)) {
	code := function.Code{Module: "layout" + strconv.Itoa(w.Unique()), Export: "moving " + name}
	manifest := sim.Functions[code.Export].Manifest()
	return func(at *node.Node, done func(*call.Error)) {
		at.Deploy(name, code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// migrateAt deploys through a node, and calls the group, which migrates.
func migrateAt(s *stage.Stage, m *sim.Machine) {
	deploy := movingDeployment(s.World, "kv")
	s.Await(sim.ProgressWithin, func() string {
		if err := s.Command(m, deploy); err != nil {
			return err.Error()
		}
		return ""
	})
	s.Stranger().Must(s.Add(0), m, sim.ProgressWithin)
}

var _ = Stories.Tell(
	stage.Story{Name: "sites are cut off and written to, through two deploys", Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.UseCopy(s.C)
		s.UseCopy(s.D)
		s.Do(s.Owner, s.Add(0))
		s.Isolate(s.C)
		player := s.NewClient(s.C)
		for _, r := range []*sim.Request{s.Add(0), s.Put(), s.Add(0)} {
			s.As(player, s.C, r)
		}
		migrateAt(s, s.Owner)
		s.UseCopy(s.D)
		s.Isolate(s.D)
		s.Do(s.D, s.Add(0))
		migrateAt(s, s.Owner)
	}},
)
