package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/wire"
)

func (s *stage) putLarge() *request {
	large := s.put()
	large.arg.Value = new(strings.Repeat("x", 500_000))
	return large
}

// addGroups gives groups like the stage's, each after a write.
func (s *stage) addGroups(count int, write func() *request) (groups []*group) {
	for range count {
		s.g = s.addGroup(s.g.Function, s.g.level)
		s.do(s.owner, write())
		s.settleOn(s.owner, s.a, s.b)
		groups = append(groups, s.g)
	}
	return groups
}

func TestALargeResultThatFindsItsLinkFullIsTriedAgainAndThenRefused(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.do(s.owner, s.putLarge())
		s.slowCalls, s.slowTime, s.net.full = 1, 40*ms, true // so that the entry is told to wait
		if err := s.callAt(s.c, s.reading(s.g, time.Second)).Err; err == nil || err.Code != call.Overloaded || err.MaybeApplied {
			s.failf("a read got %v", err)
		}
		s.after(200*ms, func() { s.net.full = false })
		if err := s.callAt(s.c, s.reading(s.g, time.Second)).Err; err != nil {
			s.failf("once there was room, a read got %v", err)
		}
	})
}

func TestALargeResultThatFindsItsEntryFullIsTriedAgainAndThenRefused(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.do(s.owner, s.putLarge())
		s.slowCalls, s.slowTime, s.net.crowded = 1, 40*ms, s.c
		if err := s.callAt(s.c, s.reading(s.g, time.Second)).Err; err == nil || err.Code != call.Overloaded || err.MaybeApplied {
			s.failf("a read got %v", err)
		}
		s.after(300*ms, func() { s.net.crowded = nil })
		if err := s.callAt(s.c, s.reading(s.g, time.Second)).Err; err != nil {
			s.failf("once there was room, a read got %v", err)
		}
	})
}

func TestCopiesTakeTurnsAtOutsizedSnapshots(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		s.shrink(s.owner)
		groups := s.addGroups(30, s.putLarge)
		copied := func() uint64 { return s.owner.status().Counters.BytesCopied }
		before, lift := copied(), s.hold(s.owner, s.c, wire.Update)
		for _, g := range groups {
			read := s.reading(g, 5*time.Second)
			read.NoStandby = true
			s.start(s.c, read)
		}
		if s.pass(300 * ms); copied()-before > 6<<20 {
			s.failf("an owner with 5 MiB for them has %d bytes of snapshots on their way", copied()-before)
		}
		lift()
		s.pass(5 * time.Second)
		s.isolate(s.c)
		for _, g := range groups {
			if err := s.callAt(s.c, s.reading(g, time.Second)).Err; err != nil {
				s.failf("no site of %s has opened in the end: %v", g.Group, err)
			}
		}
	})
}

func TestAMoveOfASmallGroupCopiesLittleHoweverBusyItWas(t *testing.T) {
	t.Parallel()
	var copied uint64
	playOnce(t, strict, func(s *stage) {
		for range 1000 {
			s.do(s.owner, s.add(0))
		}
		s.settleOn(s.c, s.byName["r1"], s.byName["r2"])
		for _, m := range s.machines {
			copied += m.status().Counters.BytesCopied
		}
	})
	knownbug.Shows(t, "records-travel-with-each-move", func() error {
		if copied > 32<<10 {
			return fmt.Errorf("a group of one counter moved with %d bytes", copied)
		}
		return nil
	})
}
