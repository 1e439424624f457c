package backups

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// deployPutAs deploys a kv whose put is declared a write or a read.
func deployPutAs(s *stage.Stage, write bool) {
	manifest := sim.Functions["kv"].Manifest()
	manifest.Methods["put"] = function.Method{Write: write}
	s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: fmt.Sprint("put", write), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.Pass(2 * time.Second)
}

func firstCallMeetsADeploy(s *stage.Stage) {
	s.UseCopy(s.C)
	s.Ordered(s.C, s.Set("always a write"), call.Order{Nonce: 1, Unsure: true}, "")
	deployPutAs(s, false)
	deployPutAs(s, true)
	for _, entry := range []*sim.Machine{s.C, s.Owner} {
		put := s.Set("at " + entry.Name)
		s.Ordered(entry, put, call.Order{Nonce: 1, Firm: true, Unsure: true}, call.OutOfTurn)
		s.Ordered(entry, put, call.Order{Nonce: 1, Firm: true}, "")
	}
}

// Another attempt of that call may meet the old code, and write.
func firstCallOfAFormerWrite(s *stage.Stage) {
	s.UseCopy(s.C)
	s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		manifest := sim.Functions["kv"].Manifest()
		manifest.Methods["dump"] = manifest.Methods["put"]
		at.Deploy("kv", function.Code{Module: "dump writes", Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	deployPutAs(s, true)
	for _, entry := range []*sim.Machine{s.C, s.Owner} {
		id := s.NewID()
		if code := s.Unrecorded(entry, s.G.Group, "dump", sim.Argument{}, id, call.Order{Nonce: 1, Unsure: true}); code != call.OutOfTurn {
			s.Failf("a client that doesn't know the method gets %q", code)
		}
		if code := s.Unrecorded(entry, s.G.Group, "dump", sim.Argument{}, id, call.Order{Nonce: 1}); code != "" {
			s.Failf("a client that takes it for a write gets %q", code)
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a client's first call of a strict write arrives when that has become a read", Kind: stage.Strict, Play: firstCallOfAFormerWrite},
	stage.Story{Name: "a client's first call of a causal write arrives when that has become a read", Kind: stage.Causal, Play: firstCallOfAFormerWrite},
	stage.Story{Name: "a client's first call of a strict read arrives when that has become a write", Kind: stage.Strict, Play: firstCallMeetsADeploy},
	stage.Story{Name: "a client's first call of a causal read arrives when that has become a write", Kind: stage.Causal, Play: firstCallMeetsADeploy},
)
