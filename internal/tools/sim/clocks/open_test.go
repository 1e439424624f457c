package clocks

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAKeyLastsThoughItsWitnessWasFrozenToo(t *testing.T) {
	t.Parallel()
	for witness, entry := range map[string]func(*stage.Stage) *sim.Machine{
		"a nearest peer": func(s *stage.Stage) *sim.Machine { return s.Owner },
		"the entry":      func(s *stage.Stage) *sim.Machine { return s.C },
	} {
		t.Run(witness, func(t *testing.T) {
			stage.ShowsAt(t, stage.Strict, "lagging-caller-hides-a-freeze", func(s *stage.Stage) error {
				a, frozen := stage.NewAuction(s), s.AllOf(member.Edge)
				a.Call(entry(s), "look", sim.Argument{})
				loseProbes(s, 30*time.Second, frozen...)
				s.FreezeTogether(frozen)
				_, err := a.Try(entry(s), "start", twentySeconds, callerAhead(s, s.Owner.Skew))
				sim.SetClocks(s.Machines, 0)
				if s.Pass(5 * time.Second); err == nil && !a.Call(s.A, "look", sim.Argument{}).Open {
					return errors.New("a key of twenty seconds has ended after five")
				}
				return nil
			})
		})
	}
}

// The copy could ask a peer, but answers on the spot.
func TestAFrozenCopyInReachKeepsItsBoundForACallerThatLagsByTheFreeze(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Bounded, "lagging-caller-hides-a-freeze", func(s *stage.Stage) error {
		put := s.Put()
		read := stage.Invoking(s.G.Group, "get", `{"key":"`+put.Arg.Key+`"}`, "")
		for range 20 {
			s.CallAt(s.C, read)
			s.Pass(100 * ms)
		}
		wake := s.Drop(stage.Anyone, s.C) // a frozen machine takes no packets
		s.Freeze(s.C, func() {
			s.Stranger().Must(put, s.A, sim.FailOverWithin)
			s.Pass(frozenFor)
		}, false)
		wake()
		defer sim.SetClocks(s.Machines, 0)
		read.Sent = callerAhead(s, s.C.Skew)
		if seen := s.CallAt(s.C, read); seen.Err == nil && !strings.Contains(string(seen.Result), `"x"`) {
			return errors.New("a read has missed a write of fifteen seconds ago")
		}
		return nil
	})
}

func TestASessionThatHasSeenKeysEndAheadOfTheTimeReads(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Causal, "session-stuck-after-power-cut", func(s *stage.Stage) (err error) {
		stage.OnSquare("", func(q stage.Square) {
			v := seeEndsAhead(q)
			q.Pass(30 * time.Second)
			if seen := q.Look(v); seen.Err != nil {
				err = seen.Err
			}
		}).Play(s)
		return err
	})
}
