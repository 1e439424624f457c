package sim

import (
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// removeDead gives up machines through one entry, all at once, and gives the refusals.
func (s *stage) removeDead(entry *machine, dead ...*machine) (refusals []*call.Error) {
	left := len(dead)
	for _, m := range dead {
		entry.operate(removal(m, false), func(err *call.Error) {
			if left--; err != nil {
				refusals = append(refusals, err)
			}
		})
	}
	if !s.within(time.Minute, func() bool { return left == 0 }) {
		s.failf("a removal never ends")
	}
	return refusals
}

func (s *stage) mustRefuseOne(why string, refusals []*call.Error) {
	if len(refusals) != 1 || refusals[0].Code != call.Conflict || !strings.Contains(refusals[0].Detail, why) {
		s.failf("one removal should be refused with %q, and the refusals are %v", why, refusals)
	}
}

// callNewNames makes first calls that need new shards, and gives what demands that all those names work.
func (s *stage) callNewNames() (mustWork func()) {
	const names = 24
	create := func(i int) func(*node.Node, func(*call.Error)) {
		return func(at *node.Node, done func(*call.Error)) {
			at.Create(named("kv", "new"+strconv.Itoa(i)), call.Strict, done)
		}
	}
	for i := range names {
		s.c.operate(create(i), func(*call.Error) {})
	}
	s.pass(3 * time.Second)
	return func() {
		for i := range names {
			s.demand("a first call", create(i))
			s.addNamed(named("kv", "new"+strconv.Itoa(i)), call.Strict)
		}
	}
}

func (s *stage) addTwoRegionals() []*machine {
	return []*machine{s.addRegional("r4", "r4", s.b.Metro), s.addRegional("r5", "r5", s.b.Metro)}
}

var _ = disksStories.tell(
	story{"an edge is given up through a regional that alone can't reach it", strict, func(s *stage) {
		entry := s.byName["r2"]
		s.drop(entry, s.a)
		s.drop(s.a, entry)
		s.pass(time.Second)
		s.mustRefuseOne("is alive", s.removeDead(entry, s.a))
	}, []string{"a node that others hear is given up"}},

	story{"two voters of three are cut off, and are given up at once", strict, func(s *stage) {
		s.isolate(s.owner, s.a)
		s.pass(time.Second)
		var refusals []*call.Error
		s.byName["r1"].operate(removal(s.owner, false), func(err *call.Error) {
			if err != nil {
				refusals = append(refusals, err)
			}
		})
		others := s.removeDead(s.b, s.a)
		s.pass(3 * time.Second)
		s.mustRefuseOne("lose their majority", append(refusals, others...))
		s.owner.oldDisk, s.a.oldDisk = true, true
		s.setStanding(member.Active, s.owner, s.a)
	}, []string{"a removal strands groups", "two removals are judged apart"}},

	story{"all of a group's voters are cut off, and two are given up", strict, func(s *stage) {
		s.isolate(s.owner, s.a, s.b)
		s.pass(2 * time.Second)
		s.mustRefuseOne("lose their majority", s.removeDead(s.byName["r1"], s.owner, s.a))
		s.owner.oldDisk, s.a.oldDisk = true, true
		s.setStanding(member.Active, s.owner, s.a)
	}, []string{"a removal overlooks the directory"}},

	story{"a regional loses keys of every replica just as another's disk is replaced", strict, func(s *stage) {
		damaged, replaced := s.byName["r2"], s.b
		s.settleOn(s.byName["r1"], damaged, replaced)
		s.putEverywhere()
		s.stopCleanly(damaged)
		damaged.spoilt = true
		for _, key := range damaged.disk.keysUnder(keyspace.Data.Start()) {
			damaged.disk.keys.Delete(key)
		}
		replaced.replaceDisk(newDisk())
		s.heal()
		s.mustWriteAt(s.c, repairWithin)
	}, []string{"a damaged value condemns its disk"}},

	story{"two replicas of five lose the same key", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		put := s.putEverywhere()
		for _, m := range []*machine{s.c, s.d} {
			m.crashKeeping(len(m.disk.turnEnds))
			s.lose(m, put)
		}
		s.heal()
		s.awaitMended()
	}, nil},

	story{"a node is unchecked until it has found the damage that it started with", strict, func(s *stage) {
		put := s.putEverywhere()
		s.pass(10 * time.Second)
		s.stopCleanly(s.b)
		s.lose(s.b, put)
		damaged := s.b.disk.voterOf(s.g.Group).Slot
		if s.b.start(); !s.b.status().Unchecked && s.b.status().UnderStrength == 0 {
			s.failf("a node passes for checked as it starts")
		}
		if !s.within(progressWithin, func() bool { return !s.b.status().Unchecked && s.b.status().UnderStrength == 0 }) || s.b.disk.voterOf(s.g.Group).Slot == damaged {
			s.failf("the check doesn't end with the damage mended")
		}
	}, nil},

	story{"first calls need shards while two regionals of five are dead", strict, func(s *stage) {
		added := s.addTwoRegionals()
		for _, m := range added {
			s.destroy(m)
		}
		s.pass(3 * time.Second)
		mustWork := s.callNewNames()
		if refusals := s.removeDead(s.b, added...); refusals != nil {
			s.failf("%v", refusals)
		}
		mustWork()
		s.setStanding(member.Active, added...)
	}, []string{"a shard is born on dead regionals"}},

	story{"first calls need shards while two regionals reach only the edges", strict, func(s *stage) {
		for _, m := range s.addTwoRegionals() {
			for _, other := range s.regionals("r1", "r2", "r3") {
				s.drop(m, other)
				s.drop(other, m)
			}
		}
		s.pass(3 * time.Second)
		s.callNewNames()()
	}, []string{"a birth keeps its entry's regionals"}},

	story{"first calls need shards while two regionals that were taken back have yet to join", strict, func(s *stage) {
		added := s.addTwoRegionals()
		var joins []func()
		for _, m := range added {
			s.destroy(m)
			joins = append(joins, s.drop(m, anyone, wire.Call))
		}
		s.setStanding(member.Removed, added...)
		s.setStanding(member.Active, added...)
		for _, m := range added {
			m.start()
		}
		s.pass(2 * time.Second)
		mustWork := s.callNewNames()
		for _, join := range joins {
			join()
		}
		s.pass(3 * time.Second)
		mustWork()
	}, []string{"a node with no disk is made a voter"}},
)
