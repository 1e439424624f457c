package sim

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
)

// fork has an owner that is cut off write new keys and old ones, while its successor writes some of the same. Then it is back.
func (s *stage) fork(away time.Duration) {
	write := func(key string) *request {
		r := s.put()
		r.arg.Key = key
		return r
	}
	for _, key := range []string{"old", "both"} {
		s.stranger().must(write(key), s.owner, time.Second)
	}
	s.pass(s.upTo(time.Second))
	back := s.isolate(s.owner)
	for _, key := range []string{"old", "both", "lost"} {
		s.stranger().attempt(write(key), s.owner, 300*ms, func(call.Reply) {})
		s.pass(ms)
	}
	for _, key := range []string{"both", "new"} {
		s.stranger().must(write(key), s.a, progressWithin)
	}
	s.pass(away)
	back()
}

func (s *stage) readAtBoth() {
	s.pass(2 * time.Second)
	s.settleOn(s.owner, s.a, s.b)
	s.do(s.owner, s.dump())
	s.settleOn(s.a, s.owner, s.b)
	s.do(s.a, s.dump())
}

var _ = outboxStories.tell(story{"a large group's owner is deposed with writes in flight", strict, func(s *stage) {
	s.enlarge()
	s.fork(time.Second)
	s.keepWriting(s.a, time.Second)
	s.readAtBoth()
}, []string{"patch undoes nothing"}},

	story{"a voter on a fork restarts while it is being patched", strict, func(s *stage) {
		s.enlarge()
		s.fork(time.Second)
		s.keepWriting(s.a, time.Second)
		s.pass(s.upTo(400 * ms))
		s.restart(pick(s.rand, s.owner, s.owner, s.a))
		s.readAtBoth()
	}, nil})

func TestADeposedOwnerNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		s.enlarge()
		before := s.snapshots()
		s.fork(pick(s.rand, time.Second, 20*time.Second))
		s.readAtBoth()
		if sent := s.snapshots() - before; sent > 0 {
			s.failf("it was sent %d", sent)
		}
	}}.takeAll(t)
}

func TestHundredsOfShardsGoBackWithinSeconds(t *testing.T) {
	t.Parallel()
	s := story{kind: strict, play: func(s *stage) {
		out := s.byName["r1"]
		owned := func() (shards int) {
			for n := range directory.Shards {
				if voter := out.disk.voterOf(directory.Shard(n).Public()); voter != nil && voter.Promised.Owner == member.IDOf(out.Name) {
					shards++
				}
			}
			return shards
		}
		for n := range 1000 {
			r := s.put()
			r.group = s.addNamed(named("kv", "loaded"+strconv.Itoa(n)), s.g.level)
			s.loader().attempt(r, s.c, 5*time.Second, func(call.Reply) {})
		}
		s.pass(3 * time.Second)
		before, back := owned(), s.isolate(out)
		s.pass(time.Second)
		for n := range directory.Shards {
			s.byName["r2"].campaign(&group{Group: directory.Shard(n).Public()})
		}
		s.pass(time.Second)
		back()
		if s.pass(500 * ms); before-owned() < 150 {
			s.failf("only %d shards were taken over", before-owned())
		}
		if s.pass(5 * time.Second); owned() != before {
			s.failf("%s owns %d shards, where it had %d", out.Name, owned(), before)
		}
		s.groups = s.groups[:1]
	}}
	if failure := s.take(1); failure != "" {
		t.Fatal(failure)
	}
}
