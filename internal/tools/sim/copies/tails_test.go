package copies

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func limitOwner(s *stage.Stage, memoryBytes int64) {
	s.MemoryBytes = memoryBytes
	s.Restart(s.Owner)
	s.SettleOn(s.Owner, s.A, s.B)
}

func TestAFullOwnerFeedsItsSitesByChanges(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		limitOwner(s, 32<<10)
		s.Enlarge()
		before := s.Snapshots()
		s.KeepWriting(s.C, 2*time.Second)
		for range 200 {
			r := s.Put()
			r.TrackedGroup = s.AddGroup("kv", call.Strict)
			s.Begin(s.Owner, r)
			s.Pass(10 * ms)
		}
		s.Pass(time.Second)
		if stage.Status(s.Owner).Counters.Evictions == 0 {
			s.Failf("the owner was never full")
		}
		if sent := s.Snapshots() - before; sent > 0 {
			s.Failf("%d snapshots went to replicas that were following", sent)
		}
	})
}

func TestAMoveSendsALargeGroupOnlyToItsNewVoter(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		s.Enlarge()
		before := s.Snapshots()
		s.KeepWriting(s.C, 10*time.Second)
		s.Pass(time.Second + s.UpTo(time.Second))
		s.SettleOn(s.D, s.A, s.B)
		s.Pass(10 * time.Second)
		if sent := s.Snapshots() - before; sent != 1 {
			s.Failf("the move took %d snapshots", sent)
		}
	})
}

func TestStepsKeptForASilentVoterLeaveRoomForALargeGroup(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		limitOwner(s, 512<<10)
		s.Enlarge()
		writeAll := func(groups []*sim.TrackedGroup, value string) {
			for _, g := range groups {
				write := s.Put()
				write.TrackedGroup, write.Arg.Value = g, &value
				s.Stranger().Must(write, s.Owner, sim.ProgressWithin)
			}
		}
		var small []*sim.TrackedGroup
		for range 100 {
			small = append(small, s.AddGroup("kv", call.Strict))
		}
		writeAll(small, "born")
		s.Isolate(s.A)
		before := s.Snapshots()
		s.KeepWriting(s.C, 5*time.Second)
		writeAll(small, strings.Repeat("y", 4000))
		s.Pass(5 * time.Second)
		if sent := s.Snapshots() - before; sent > 0 {
			s.Failf("%d snapshots went to replicas that were following", sent)
		}
	})
}

func TestSnapshotsAreCountedByCause(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Causal, Play: func(s *stage.Stage) {
		s.Enlarge()
		s.Pass(3 * time.Minute) // which ends any site
		copiesOnce := func(cause string, act func()) {
			before := s.Copied(cause)
			act()
			if now := s.Copied(cause); now.Count != before.Count+1 || (now.Bytes-before.Bytes)/stage.LargeGroupBytes != 1 {
				s.Failf("%s went from %+v to %+v", cause, before, now)
			}
		}
		copiesOnce("new_site", func() { s.UseCopy(s.C) })
		copiesOnce("new_seat", func() { s.SettleOn(s.Owner, s.D, s.B) })
	}}.TakeAll(t)
}
