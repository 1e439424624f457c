package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// withoutSnapshots fails if a replica that had the group is sent all of it again.
func withoutSnapshots(s *stage.Stage, play func()) {
	sent := func() [3]uint64 {
		return [3]uint64{s.Copied("lagging_seat").Count, s.Copied("lagging_site").Count, s.Copied("former_owner").Count}
	}
	before := sent()
	if play(); sent() != before {
		s.Failf("snapshots to lagging voters, lagging sites and former owners went from %v to %v", before, sent())
	}
}

func awaitLevel(s *stage.Stage, voter, with *sim.Machine) {
	position := with.Disk.VoterOf(s.G.Group).Header.Position
	s.Await(sim.ProgressWithin, func() string {
		if voter.Disk.VoterOf(s.G.Group).Header.Position.Less(position) {
			return voter.Name + " doesn't catch up"
		}
		return ""
	})
}

func TestSitesAndVotersCatchUpByChanges(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage.Stage){
		"after a site's outage": func(s *stage.Stage) {
			back := s.Isolate(s.C)
			s.Pass(30 * time.Second)
			fill(s, s.Owner, 3)
			back()
		},
		"after a takeover": func(s *stage.Stage) {
			s.KeepWriting(s.C, 3*time.Second)
			s.Pass(time.Second + s.UpTo(time.Second))
			back := s.Isolate(s.Owner)
			s.Pass(5 * time.Second)
			back()
		},
		"after a handoff beside an outage": func(s *stage.Stage) {
			back := s.Isolate(s.B, s.C)
			fill(s, s.Owner, 3)
			s.Voter(s.G, s.A, s.Owner, s.B)
			s.Pass(10 * time.Second)
			fill(s, s.A, 3)
			back()
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage.AtTwoSites(t, func(s *stage.Stage) {
				fill(s, s.Owner, 10)
				withoutSnapshots(s, func() {
					play(s)
					s.Pass(6 * time.Second)
					fill(s, s.C, 1)
				})
			})
		})
	}
}

func TestALongCatchUpGoesInSlices(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		fill(s, s.Owner, 10)
		out, largest := sim.Pick(s.Rand, s.B, s.C, s.Owner), 0
		withoutSnapshots(s, func() {
			back := s.Isolate(out)
			s.Stranger().Attempt(s.Put(), s.Owner, 300*ms, func(call.Reply) {}) // which is a fork, if the owner is out
			fill(s, s.A, 300)
			s.Net.Tap = func(_, to *sim.Machine, frame []byte) {
				if to == out {
					largest = max(largest, len(frame))
				}
			}
			back()
			s.KeepWriting(s.A, 2*time.Second)
			s.Pass(6 * time.Second)
			s.Net.Tap = nil
		})
		if largest < 30<<10 || largest > 100<<10 {
			s.Failf("the largest frame to %s had %d bytes", out.Name, largest)
		}
		awaitLevel(s, s.B, s.A)
		awaitLevel(s, s.Owner, s.A)
	})
}

func TestASnapshotGoesOnAfterItsNodeHasBlinked(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Enlarge()
		s.Enlarge()
		before, lift := s.Copied("new_seat").Count, func() {}
		s.Net.Tap = func(_, to *sim.Machine, frame []byte) {
			if to == s.D && len(frame) > 100<<10 {
				s.Net.Tap, lift = nil, s.Hold(s.D, stage.Anyone)
			}
		}
		s.Voter(s.G, s.Owner, s.D, s.B)
		if !s.Within(3*time.Second, func() bool { return slices.Contains(stage.Status(s.Owner).Down, s.D.Name) }) {
			s.Failf("the new voter's node is never missed")
		}
		s.Pass(100 * ms)
		lift()
		s.Pass(3 * time.Second)
		s.SettleOn(s.Owner, s.D, s.B)
		if sent := s.Copied("new_seat").Count - before; sent != 1 {
			s.Failf("it was begun %d times", sent)
		}
	}}.TakeAll(t)
}

func TestAReplicaIsSentASnapshotIfThatIsSmallerThanWhatItMissed(t *testing.T) {
	t.Parallel()
	stage.AtTwoSites(t, func(s *stage.Stage) {
		fill(s, s.Owner, 20)
		absent, replicas := sim.Pick(s.Rand, s.B, s.C), uint64(1)
		if _, site := absent.Disk.Get(keyspace.Copy.Key(s.G.String())); site && absent == s.B { // as the group's first owner is
			replicas++
		}
		back := s.Isolate(absent)
		s.Pass(15 * time.Second)
		for range 40 {
			write := s.Put()
			write.Arg.Key, write.Arg.Value = "same", new(strings.Repeat("x", 1000))
			s.Stranger().Must(write, s.Owner, sim.ProgressWithin)
		}
		s.Pass(2 * time.Second)
		before := stage.Status(s.Owner).Counters.BytesCopied
		back()
		s.Pass(6 * time.Second)
		if sent := (stage.Status(s.Owner).Counters.BytesCopied - before) / replicas; sent < 20_000 || sent > 35_000 {
			s.Failf("it was sent %d bytes", sent)
		}
	})
}
