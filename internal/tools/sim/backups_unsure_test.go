package sim

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// deployPutAs deploys a kv whose put is declared a write or a read.
func (s *stage) deployPutAs(write bool) {
	manifest := functions["kv"].manifest()
	manifest.Methods["put"] = function.Method{Write: write}
	s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("kv", function.Code{Module: fmt.Sprint("put", write), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.pass(2 * time.Second)
}

func firstCallMeetsADeploy(s *stage) {
	s.useCopy(s.c)
	s.ordered(s.c, s.set("always a write"), call.Order{Nonce: 1, Unsure: true}, "")
	s.deployPutAs(false)
	s.deployPutAs(true)
	for _, entry := range []*machine{s.c, s.owner} {
		put := s.set("at " + entry.Name)
		s.ordered(entry, put, call.Order{Nonce: 1, Firm: true, Unsure: true}, call.OutOfTurn)
		s.ordered(entry, put, call.Order{Nonce: 1, Firm: true}, "")
	}
}

// Another attempt of that call may meet the old code, and write.
func firstCallOfAFormerWrite(s *stage) {
	s.useCopy(s.c)
	s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
		manifest := functions["kv"].manifest()
		manifest.Methods["dump"] = manifest.Methods["put"]
		at.Deploy("kv", function.Code{Module: "dump writes", Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.deployPutAs(true)
	for _, entry := range []*machine{s.c, s.owner} {
		id := s.newID()
		if code := s.unrecorded(entry, s.g.Group, "dump", argument{}, id, call.Order{Nonce: 1, Unsure: true}); code != call.OutOfTurn {
			s.failf("a client that doesn't know the method gets %q", code)
		}
		if code := s.unrecorded(entry, s.g.Group, "dump", argument{}, id, call.Order{Nonce: 1}); code != "" {
			s.failf("a client that takes it for a write gets %q", code)
		}
	}
}

var _ = backupsStories.tell(
	story{"a client's first call of a strict write arrives when that has become a read", strict, firstCallOfAFormerWrite, nil},
	story{"a client's first call of a causal write arrives when that has become a read", causal, firstCallOfAFormerWrite, nil},
	story{"a client's first call of a strict read arrives when that has become a write", strict, firstCallMeetsADeploy, nil},
	story{"a client's first call of a causal read arrives when that has become a write", causal, firstCallMeetsADeploy, nil},
)
