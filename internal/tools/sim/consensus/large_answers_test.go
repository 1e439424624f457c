package consensus

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// addGroups gives groups like the stage's, each after a write.
func addGroups(s *stage.Stage, count int, write func() *sim.Request) (groups []*sim.TrackedGroup) {
	for range count {
		s.G = s.AddGroup(s.G.Function, s.G.Level)
		s.Do(s.Owner, write())
		s.SettleOn(s.Owner, s.A, s.B)
		groups = append(groups, s.G)
	}
	return groups
}

func TestALargeResultThatFindsItsLinkFullIsTriedAgainAndThenRefused(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Do(s.Owner, s.PutLarge())
		s.SlowCalls, s.SlowTime, s.Net.Full = 1, 40*ms, true // so that the entry is told to wait
		if err := s.CallAt(s.C, s.Reading(s.G, time.Second)).Err; err == nil || err.Code != call.Overloaded || err.MaybeApplied {
			s.Failf("a read got %v", err)
		}
		s.After(200*ms, func() { s.Net.Full = false })
		if err := s.CallAt(s.C, s.Reading(s.G, time.Second)).Err; err != nil {
			s.Failf("once there was room, a read got %v", err)
		}
	})
}

func TestALargeResultThatFindsItsEntryFullIsTriedAgainAndThenRefused(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Do(s.Owner, s.PutLarge())
		s.SlowCalls, s.SlowTime, s.Net.Crowded = 1, 40*ms, s.C
		if err := s.CallAt(s.C, s.Reading(s.G, time.Second)).Err; err == nil || err.Code != call.Overloaded || err.MaybeApplied {
			s.Failf("a read got %v", err)
		}
		s.After(300*ms, func() { s.Net.Crowded = nil })
		if err := s.CallAt(s.C, s.Reading(s.G, time.Second)).Err; err != nil {
			s.Failf("once there was room, a read got %v", err)
		}
	})
}

func TestCopiesTakeTurnsAtOutsizedSnapshots(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		s.Shrink(s.Owner)
		groups := addGroups(s, 30, s.PutLarge)
		copied := func() uint64 { return stage.Status(s.Owner).Counters.BytesCopied }
		before, lift := copied(), s.Hold(s.Owner, s.C, wire.Update)
		for _, g := range groups {
			read := s.Reading(g, 5*time.Second)
			read.NoStandby = true
			s.Start(s.C, read)
		}
		if s.Pass(300 * ms); copied()-before > 6<<20 {
			s.Failf("an owner with 5 MiB for them has %d bytes of snapshots on their way", copied()-before)
		}
		lift()
		s.Pass(5 * time.Second)
		s.Isolate(s.C)
		for _, g := range groups {
			if err := s.CallAt(s.C, s.Reading(g, time.Second)).Err; err != nil {
				s.Failf("no site of %s has opened in the end: %v", g.Group, err)
			}
		}
	})
}

func TestAMoveOfASmallGroupCopiesLittleHoweverBusyItWas(t *testing.T) {
	t.Parallel()
	var copied uint64
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		for range 1000 {
			s.Do(s.Owner, s.Add(0))
		}
		s.SettleOn(s.C, s.ByName["r1"], s.ByName["r2"])
		for _, m := range s.Machines {
			copied += stage.Status(m).Counters.BytesCopied
		}
	})
	knownbug.Shows(t, "records-travel-with-each-move", func() error {
		if copied > 32<<10 {
			return fmt.Errorf("a group of one counter moved with %d bytes", copied)
		}
		return nil
	})
}
