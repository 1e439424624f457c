package outbox

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestADeposedOwnerNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Enlarge()
		before := s.Snapshots()
		fork(s, sim.Pick(s.Rand, time.Second, 20*time.Second))
		readAtBoth(s)
		if sent := s.Snapshots() - before; sent > 0 {
			s.Failf("it was sent %d", sent)
		}
	}}.TakeAll(t)
}

func TestHundredsOfShardsGoBackWithinSeconds(t *testing.T) {
	t.Parallel()
	s := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		out := s.ByName["r1"]
		owned := func() (shards int) {
			for n := range directory.Shards {
				if voter := out.Disk.VoterOf(directory.Shard(n).Public()); voter != nil && voter.Promised.Owner == member.IDOf(out.Name) {
					shards++
				}
			}
			return shards
		}
		for n := range 1000 {
			r := s.Put()
			r.TrackedGroup = s.AddNamed(stage.Named("kv", "loaded"+strconv.Itoa(n)), s.G.Level)
			stage.Loader(s.World).Attempt(r, s.C, 5*time.Second, func(call.Reply) {})
		}
		s.Pass(3 * time.Second)
		before, back := owned(), s.Isolate(out)
		s.Pass(time.Second)
		for n := range directory.Shards {
			s.ByName["r2"].Campaign(&sim.TrackedGroup{Group: directory.Shard(n).Public()})
		}
		s.Pass(time.Second)
		back()
		if s.Pass(500 * ms); before-owned() < 150 {
			s.Failf("only %d shards were taken over", before-owned())
		}
		if s.Pass(5 * time.Second); owned() != before {
			s.Failf("%s owns %d shards, where it had %d", out.Name, owned(), before)
		}
		s.Groups = s.Groups[:1]
	}}
	if failure := s.Take(1); failure != "" {
		t.Fatal(failure)
	}
}
