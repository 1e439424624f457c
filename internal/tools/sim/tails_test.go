package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

const largeGroupBytes = 160 << 10

// enlarge makes the group one whose snapshot takes several pieces, and lets every replica catch up.
func (s *stage) enlarge() {
	const writes = 8
	for range writes {
		write := s.put()
		write.arg.Value = new(strings.Repeat("x", largeGroupBytes/writes))
		s.stranger().must(write, s.owner, time.Second)
		s.pass(time.Second)
	}
	s.pass(10 * time.Second)
}

func (s *stage) limitOwner(memoryBytes int64) {
	s.memoryBytes = memoryBytes
	s.restart(s.owner)
	s.settleOn(s.owner, s.a, s.b)
}

// keepWriting writes at a site for a while, and doesn't wait.
func (s *stage) keepWriting(site *machine, d time.Duration) {
	for at := time.Duration(0); at < d; at += 50 * ms {
		s.after(at, func() { s.begin(site, s.put()) })
	}
}

// snapshots counts those of the enlarged group that the nodes have sent.
func (s *stage) snapshots() int {
	var bytes uint64
	for _, m := range s.machines {
		bytes += m.status().Counters.BytesCopied
	}
	return int(bytes / largeGroupBytes)
}

func TestAFullOwnerFeedsItsSitesByChanges(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		s.limitOwner(32 << 10)
		s.enlarge()
		before := s.snapshots()
		s.keepWriting(s.c, 2*time.Second)
		for range 200 {
			r := s.put()
			r.group = s.addGroup("kv", call.Strict)
			s.begin(s.owner, r)
			s.pass(10 * ms)
		}
		s.pass(time.Second)
		if s.owner.status().Counters.Evictions == 0 {
			s.failf("the owner was never full")
		}
		if sent := s.snapshots() - before; sent > 0 {
			s.failf("%d snapshots went to replicas that were following", sent)
		}
	})
}

func TestAMoveSendsALargeGroupOnlyToItsNewVoter(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		s.enlarge()
		before := s.snapshots()
		s.keepWriting(s.c, 10*time.Second)
		s.pass(time.Second + s.upTo(time.Second))
		s.settleOn(s.d, s.a, s.b)
		s.pass(10 * time.Second)
		if sent := s.snapshots() - before; sent != 1 {
			s.failf("the move took %d snapshots", sent)
		}
	})
}

func TestStepsKeptForASilentVoterLeaveRoomForALargeGroup(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		s.limitOwner(512 << 10)
		s.enlarge()
		writeAll := func(groups []*group, value string) {
			for _, g := range groups {
				write := s.put()
				write.group, write.arg.Value = g, &value
				s.stranger().must(write, s.owner, progressWithin)
			}
		}
		var small []*group
		for range 100 {
			small = append(small, s.addGroup("kv", call.Strict))
		}
		writeAll(small, "born")
		s.isolate(s.a)
		before := s.snapshots()
		s.keepWriting(s.c, 5*time.Second)
		writeAll(small, strings.Repeat("y", 4000))
		s.pass(5 * time.Second)
		if sent := s.snapshots() - before; sent > 0 {
			s.failf("%d snapshots went to replicas that were following", sent)
		}
	})
}

// copied sums the nodes' snapshots of one cause.
func (s *stage) copied(cause string) (sum service.Copied) {
	for _, m := range s.machines {
		own := m.status().Snapshots[cause]
		sum.Count, sum.Bytes = sum.Count+own.Count, sum.Bytes+own.Bytes
	}
	return sum
}

func TestSnapshotsAreCountedByCause(t *testing.T) {
	t.Parallel()
	story{kind: causal, play: func(s *stage) {
		s.enlarge()
		s.pass(3 * time.Minute) // which ends any site
		copiesOnce := func(cause string, act func()) {
			before := s.copied(cause)
			act()
			if now := s.copied(cause); now.Count != before.Count+1 || (now.Bytes-before.Bytes)/largeGroupBytes != 1 {
				s.failf("%s went from %+v to %+v", cause, before, now)
			}
		}
		copiesOnce("new_site", func() { s.useCopy(s.c) })
		copiesOnce("new_seat", func() { s.settleOn(s.owner, s.d, s.b) })
	}}.takeAll(t)
}
