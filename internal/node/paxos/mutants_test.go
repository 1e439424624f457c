//go:build mutants

package paxos

import (
	"testing"

	"tagalong/internal/node/mutant"
)

func TestTheModelOfMovesCatchesItsMutant(t *testing.T) {
	defer mutant.Set("")
	mutant.Set("a move is taken back without its owner")
	for seed := uint64(0); runMoves(seed).failure == ""; seed++ {
		if seed == 100000 {
			t.Fatal("it survives")
		}
	}
}

func TestTheModelCatchesMutants(t *testing.T) {
	defer mutant.Set("")
	for _, name := range []string{
		"candidate may be behind", "accept below the promise", "accept raises no promise", "handoff to any position",
		"handoff below the promise", "seq outranks ballot", "hop outranks run",
	} {
		mutant.Set(name)
		seed := uint64(0)
		for ; run(seed).failure == ""; seed++ {
			if seed == 100000 {
				t.Errorf("%q survives", name)
				break
			}
		}
		t.Logf("%s: seed %d", name, seed)
	}
}
