package stage

import (
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

// An Area is the stories of one package.
type Area []Story

// Tell returns a value so that a file can call it in a declaration.
func (a *Area) Tell(more ...Story) int {
	*a = append(*a, more...)
	return len(*a)
}

// Play runs each story as a subtest.
func (a *Area) Play(t *testing.T) {
	t.Parallel()
	for _, s := range *a {
		t.Run(s.Name, s.takeEach)
	}
}

func (s Story) takeEach(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *Takes; seed++ {
		told := Story{Kind: s.Kind, Play: func(st *Stage) {
			st.Unmarked = seed%3 == 0 // as over plain HTTP
			s.Play(st)
		}}
		if failure := told.Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

var (
	Strict  = sim.GroupKind{Function: "kv", Level: call.Strict}
	Bounded = sim.GroupKind{Function: "kv", Level: call.Bounded}
	Causal  = sim.GroupKind{Function: "kv", Level: call.Causal}
	Posting = sim.GroupKind{Function: "post", Level: call.Strict}
)

// LoseOwner cuts the owner off, and reads from whoever is left.
func LoseOwner(s *Stage) {
	s.Isolate(s.Owner)
	s.Pass(500 * ms)
	s.Do(s.B, s.Dump())
}

func CopyLargeGroup(s *Stage) {
	s.Keys, s.ValueBytes = 16, 64<<10
	for range s.Keys {
		r := s.Put()
		r.Arg.Value = new(strings.Repeat("x", s.ValueBytes))
		s.Do(s.Owner, r)
	}
	s.MustServeLocally(s.G, s.C)
}

// DeposeUnawares has a take over and write, with b's vote, while the owner hears nothing of it.
func DeposeUnawares(s *Stage) {
	s.Drop(Anyone, s.Owner, wire.Update, wire.Prepare)
	s.Drop(s.Owner, Anyone, wire.Update)
	s.A.Campaign(s.G)
	s.Pass(50 * ms)
	s.Do(s.A, s.Put())
}
