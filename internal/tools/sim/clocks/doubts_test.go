package clocks

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// The node then sees just what it would with no freeze, and a caller whose clock is right.
func TestAFrozenCopyKeepsItsBoundForACallerThatLagsByTheFreeze(t *testing.T) {
	stage.ShowsAt(t, stage.Bounded, "lagging-caller-hides-a-freeze", func(s *stage.Stage) error {
		if readsStaleAfterFreeze(s, frozenFor) {
			return errors.New("a read has missed a write from before the freeze")
		}
		return nil
	})
}

func TestNoTokenOutlivesItsEndAtANodeWhoseDateWasFrozenToo(t *testing.T) {
	stage.ShowsAt(t, stage.Strict, "frozen-node-takes-ended-tokens", func(s *stage.Stage) error {
		s.Freeze(s.C, func() { s.Pass(frozenFor) }, false)
		if late := tokensAreLate(s.C); late > time.Second {
			return fmt.Errorf("a token would outlive its end by %v", late)
		}
		return nil
	})
}

// The frozen nodes' time is then the cluster's, though they hear a regional that ran on.
func TestNoTokenOutlivesItsEndAfterMostNodesWereFrozenTogether(t *testing.T) {
	stage.ShowsAt(t, stage.Strict, "frozen-node-takes-ended-tokens", func(s *stage.Stage) error {
		regionals, edges := s.AllOf(member.Regional), s.AllOf(member.Edge)
		frozen := slices.Concat(regionals[1:], edges[1:])
		s.FreezeTogether(frozen)
		s.Pass(5 * time.Second)
		defer sim.SetClocks(s.Machines, 0)
		for _, m := range frozen {
			if late := tokensAreLate(m); !m.TimeOfTokens().IsZero() && late > service.ClockReach+sim.TimesAgreeWithin {
				return fmt.Errorf("at %s, which has heard its peers, a token would outlive its end by %v", m.Name, late)
			}
		}
		return nil
	})
}

// Half of the edges have run on, and refused such tokens. But each regional hears only one of them, and that tie goes to the regionals.
func TestNoTokenOutlivesItsEndAfterTheRegionalsClocksMissMostOfAStop(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Strict, "frozen-node-takes-ended-tokens", func(s *stage.Stage) error {
		const missed = 29 * time.Second
		s.Pass(10 * time.Second)
		regionals, edges := s.AllOf(member.Regional), s.AllOf(member.Edge)
		metro, stopped := []*sim.Machine{regionals[0], edges[0], edges[2]}, slices.Concat(edges[2:], regionals)
		defer s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { // as in two metros
			return slices.Contains(metro, from) != slices.Contains(metro, to) && (from.Kind == member.Edge || to.Kind == member.Edge)
		}})()
		defer sim.SetClocks(s.Machines, 0)
		s.KeepsMemory = false
		for _, m := range stopped {
			m.CrashKeeping(0)
			m.Skew = -missed
		}
		s.Pass(missed + 3*time.Second)
		for _, m := range stopped {
			m.Start()
			s.Pass(time.Second)
		}
		s.Pass(4 * time.Second)
		for _, m := range stopped {
			if late := tokensAreLate(m); !m.TimeOfTokens().IsZero() && late > service.ClockReach+sim.TimesAgreeWithin {
				return fmt.Errorf("at %s, which has heard its peers, a token would outlive its end by %v", m.Name, late)
			}
		}
		return nil
	})
}
