package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// fill writes so many kilobytes, one at a time, and lets every replica in reach catch up.
func (s *stage) fill(entry *machine, kilobytes int) {
	for range kilobytes {
		write := s.put()
		write.arg.Value = new(strings.Repeat("x", 1000))
		s.stranger().must(write, entry, progressWithin)
	}
	s.pass(time.Second)
}

// withoutSnapshots fails if a replica that had the group is sent all of it again.
func (s *stage) withoutSnapshots(play func()) {
	sent := func() [3]uint64 {
		return [3]uint64{s.copied("lagging_seat").Count, s.copied("lagging_site").Count, s.copied("former_owner").Count}
	}
	before := sent()
	if play(); sent() != before {
		s.failf("snapshots to lagging voters, lagging sites and former owners went from %v to %v", before, sent())
	}
}

func (s *stage) awaitLevel(voter, with *machine) {
	position := with.disk.voterOf(s.g.Group).Header.Position
	s.await(progressWithin, func() string {
		if voter.disk.voterOf(s.g.Group).Header.Position.Less(position) {
			return voter.Name + " doesn't catch up"
		}
		return ""
	})
}

func TestSitesAndVotersCatchUpByChanges(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage){
		"after a site's outage": func(s *stage) {
			back := s.isolate(s.c)
			s.pass(30 * time.Second)
			s.fill(s.owner, 3)
			back()
		},
		"after a takeover": func(s *stage) {
			s.keepWriting(s.c, 3*time.Second)
			s.pass(time.Second + s.upTo(time.Second))
			back := s.isolate(s.owner)
			s.pass(5 * time.Second)
			back()
		},
		"after a handoff beside an outage": func(s *stage) {
			back := s.isolate(s.b, s.c)
			s.fill(s.owner, 3)
			s.voter(s.g, s.a, s.owner, s.b)
			s.pass(10 * time.Second)
			s.fill(s.a, 3)
			back()
		},
	} {
		t.Run(name, func(t *testing.T) {
			atTwoSites(t, func(s *stage) {
				s.fill(s.owner, 10)
				s.withoutSnapshots(func() {
					play(s)
					s.pass(6 * time.Second)
					s.fill(s.c, 1)
				})
			})
		})
	}
}

func TestALongCatchUpGoesInSlices(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		s.fill(s.owner, 10)
		out, largest := pick(s.rand, s.b, s.c, s.owner), 0
		s.withoutSnapshots(func() {
			back := s.isolate(out)
			s.stranger().attempt(s.put(), s.owner, 300*ms, func(call.Reply) {}) // which is a fork, if the owner is out
			s.fill(s.a, 300)
			s.net.tap = func(_, to *machine, frame []byte) {
				if to == out {
					largest = max(largest, len(frame))
				}
			}
			back()
			s.keepWriting(s.a, 2*time.Second)
			s.pass(6 * time.Second)
			s.net.tap = nil
		})
		if largest < 30<<10 || largest > 100<<10 {
			s.failf("the largest frame to %s had %d bytes", out.Name, largest)
		}
		s.awaitLevel(s.b, s.a)
		s.awaitLevel(s.owner, s.a)
	})
}

func TestASnapshotGoesOnAfterItsNodeHasBlinked(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.enlarge()
		s.enlarge()
		before, lift := s.copied("new_seat").Count, func() {}
		s.net.tap = func(_, to *machine, frame []byte) {
			if to == s.d && len(frame) > 100<<10 {
				s.net.tap, lift = nil, s.hold(s.d, anyone)
			}
		}
		s.voter(s.g, s.owner, s.d, s.b)
		if !s.within(3*time.Second, func() bool { return slices.Contains(s.owner.status().Down, s.d.Name) }) {
			s.failf("the new voter's node is never missed")
		}
		s.pass(100 * ms)
		lift()
		s.pass(3 * time.Second)
		s.settleOn(s.owner, s.d, s.b)
		if sent := s.copied("new_seat").Count - before; sent != 1 {
			s.failf("it was begun %d times", sent)
		}
	}}.takeAll(t)
}

var _ = consensusStories.tell(story{"an owner is lost while a voter is half caught up", strict, func(s *stage) {
	s.fill(s.owner, 3)
	back := s.isolate(s.b)
	s.fill(s.owner, 80)
	s.voter(s.g, s.a, s.owner, s.b)
	s.fill(s.a, 80)
	behind := s.b.disk.voterOf(s.g.Group).Header.Position
	back()
	s.begin(s.a, s.put())
	s.within(5*time.Second, func() bool { return s.b.disk.voterOf(s.g.Group).Header.Position != behind })
	s.drop(s.a, s.b, wire.Update)
	s.isolate(s.a)
	s.do(s.b, s.put())
	s.pass(time.Second)
	s.do(s.b, s.dump())
}, nil})

func TestAReplicaIsSentASnapshotIfThatIsSmallerThanWhatItMissed(t *testing.T) {
	t.Parallel()
	atTwoSites(t, func(s *stage) {
		s.fill(s.owner, 20)
		absent, replicas := pick(s.rand, s.b, s.c), uint64(1)
		if _, site := absent.disk.Get(keyspace.Copy.Key(s.g.String())); site && absent == s.b { // as the group's first owner is
			replicas++
		}
		back := s.isolate(absent)
		s.pass(15 * time.Second)
		for range 40 {
			write := s.put()
			write.arg.Key, write.arg.Value = "same", new(strings.Repeat("x", 1000))
			s.stranger().must(write, s.owner, progressWithin)
		}
		s.pass(2 * time.Second)
		before := s.owner.status().Counters.BytesCopied
		back()
		s.pass(6 * time.Second)
		if sent := (s.owner.status().Counters.BytesCopied - before) / replicas; sent < 20_000 || sent > 35_000 {
			s.failf("it was sent %d bytes", sent)
		}
	})
}
