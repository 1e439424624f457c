package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func tryMint(s *stage.Stage, at *sim.Machine, function string) *call.Error {
	return s.Command(at, func(n *node.Node, done func(*call.Error)) {
		n.Mint(function, "g", 1, call.Caller{}, func(_ []string, err *call.Error) { done(err) })
	})
}

var _ = Stories.Tell(stage.Story{Name: "a node mints while the root and one of its partners are out of reach", Kind: stage.Strict, Play: func(s *stage.Stage) {
	kept := s.Groups
	s.Mint(s.C, "kv")
	s.Pass(5 * time.Second) // for the first era
	voters := s.Spare(s.C)
	s.Groups = kept
	s.Hush(s.C)
	for _, m := range voters[1:] {
		if m.Kind != member.Regional {
			m.Crash()
			break
		}
	}
	s.Pass(3 * time.Second)
	if err := tryMint(s, s.C, "kv"); err != nil {
		s.Failf("minting fails: %v", err)
	}
}, Catches: []string{"minting waits for the root"}})
