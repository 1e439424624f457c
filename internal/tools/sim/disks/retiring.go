package disks

import (
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func mustRefuseOne(s *stage.Stage, why string, refusals []*call.Error) {
	if len(refusals) != 1 || refusals[0].Code != call.Conflict || !strings.Contains(refusals[0].Detail, why) {
		s.Failf("one removal should be refused with %q, and the refusals are %v", why, refusals)
	}
}

// callNewNames makes first calls that need new shards, and gives what demands that all those names work.
func callNewNames(s *stage.Stage) (mustWork func()) {
	const names = 24
	create := func(i int) func(*node.Node, func(*call.Error)) {
		return func(at *node.Node, done func(*call.Error)) {
			at.Create(stage.Named("kv", "new"+strconv.Itoa(i)), call.Strict, done)
		}
	}
	for i := range names {
		s.C.Operate(create(i), func(*call.Error) {})
	}
	s.Pass(3 * time.Second)
	return func() {
		for i := range names {
			s.Demand("a first call", create(i))
			s.AddNamed(stage.Named("kv", "new"+strconv.Itoa(i)), call.Strict)
		}
	}
}

func addTwoRegionals(s *stage.Stage) []*sim.Machine {
	return []*sim.Machine{s.AddRegional("r4", "r4", s.B.Metro), s.AddRegional("r5", "r5", s.B.Metro)}
}

// growToEightRegionals gives the last three. They could be most of a shard's five voters, and are none of the root's.
func growToEightRegionals(s *stage.Stage) (last []*sim.Machine) {
	addTwoRegionals(s)
	for _, name := range []string{"r6", "r7", "r8"} {
		last = append(last, s.AddRegional(name, name, s.B.Metro))
	}
	return last
}

var _ = Stories.Tell(
	stage.Story{Name: "an edge is given up through a regional that alone can't reach it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		entry := s.ByName["r2"]
		s.Drop(entry, s.A)
		s.Drop(s.A, entry)
		s.Pass(time.Second)
		mustRefuseOne(s, "is alive", s.RemoveDead(entry, s.A))
	}, Catches: []string{"a node that others hear is given up"}},

	stage.Story{Name: "two voters of three are cut off, and are given up at once", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Isolate(s.Owner, s.A)
		s.Pass(time.Second)
		var refusals []*call.Error
		s.ByName["r1"].Operate(sim.Removal(s.Owner, false), func(err *call.Error) {
			if err != nil {
				refusals = append(refusals, err)
			}
		})
		others := s.RemoveDead(s.B, s.A)
		s.Pass(3 * time.Second)
		mustRefuseOne(s, "lose their majority", append(refusals, others...))
		s.Owner.OldDisk, s.A.OldDisk = true, true
		s.SetStanding(member.Active, s.Owner, s.A)
	}, Catches: []string{"a removal strands groups", "two removals are judged apart"}},

	stage.Story{Name: "all of a group's voters are cut off, and two are given up", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Isolate(s.Owner, s.A, s.B)
		s.Pass(2 * time.Second)
		mustRefuseOne(s, "lose their majority", s.RemoveDead(s.ByName["r1"], s.Owner, s.A))
		s.Owner.OldDisk, s.A.OldDisk = true, true
		s.SetStanding(member.Active, s.Owner, s.A)
	}, Catches: []string{"a removal overlooks the directory"}},

	stage.Story{Name: "a regional loses keys of every replica just as another's disk is replaced", Kind: stage.Strict, Play: func(s *stage.Stage) {
		damaged, replaced := s.ByName["r2"], s.B
		s.SettleOn(s.ByName["r1"], damaged, replaced)
		s.PutEverywhere()
		s.StopCleanly(damaged)
		damaged.Spoilt = true
		for _, key := range damaged.Disk.KeysUnder(keyspace.Data.Start()) {
			damaged.Disk.Keys.Delete(key)
		}
		replaced.ReplaceDisk(sim.NewDisk())
		s.Heal()
		s.MustWriteAt(s.C, sim.RepairWithin)
	}, Catches: []string{"a damaged value condemns its disk"}},

	stage.Story{Name: "two replicas of five lose the same key", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		put := s.PutEverywhere()
		for _, m := range []*sim.Machine{s.C, s.D} {
			m.CrashKeeping(len(m.Disk.TurnEnds))
			lose(s, m, put)
		}
		s.Heal()
		s.AwaitMended()
	}},

	stage.Story{Name: "a node is unchecked until it has found the damage that it started with", Kind: stage.Strict, Play: func(s *stage.Stage) {
		put := s.PutEverywhere()
		s.Pass(10 * time.Second)
		s.StopCleanly(s.B)
		lose(s, s.B, put)
		damaged := s.B.Disk.VoterOf(s.G.Group).Slot
		if s.B.Start(); !stage.Status(s.B).Unchecked && stage.Status(s.B).UnderStrength == 0 {
			s.Failf("a node passes for checked as it starts")
		}
		if !s.Within(sim.ProgressWithin, func() bool { return !stage.Status(s.B).Unchecked && stage.Status(s.B).UnderStrength == 0 }) || s.B.Disk.VoterOf(s.G.Group).Slot == damaged {
			s.Failf("the check doesn't end with the damage mended")
		}
	}},

	stage.Story{Name: "first calls need shards while two regionals of five are dead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		added := addTwoRegionals(s)
		for _, m := range added {
			s.Destroy(m)
		}
		s.Pass(3 * time.Second)
		mustWork := callNewNames(s)
		if refusals := s.RemoveDead(s.B, added...); refusals != nil {
			s.Failf("%v", refusals)
		}
		mustWork()
		s.SetStanding(member.Active, added...)
	}},

	stage.Story{Name: "first calls need shards while three regionals of eight are dead", Kind: stage.Strict, Play: func(s *stage.Stage) {
		added := growToEightRegionals(s)
		for _, m := range added {
			s.Destroy(m)
		}
		s.Pass(3 * time.Second)
		mustWork := callNewNames(s)
		if refusals := s.RemoveDead(s.B, added...); refusals != nil {
			s.Failf("%v", refusals)
		}
		mustWork()
		s.SetStanding(member.Active, added...)
	}, Catches: []string{"a shard is born on dead regionals"}},

	stage.Story{Name: "first calls need shards while two regionals reach only the edges", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, m := range addTwoRegionals(s) {
			for _, other := range s.Regionals("r1", "r2", "r3") {
				s.Drop(m, other)
				s.Drop(other, m)
			}
		}
		s.Pass(3 * time.Second)
		callNewNames(s)()
	}},

	stage.Story{Name: "first calls need shards while three regionals of eight reach only the edges", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, m := range growToEightRegionals(s) {
			for _, other := range s.Regionals("r1", "r2", "r3", "r4", "r5") {
				s.Drop(m, other)
				s.Drop(other, m)
			}
		}
		s.Pass(3 * time.Second)
		callNewNames(s)()
	}, Catches: []string{"a birth keeps its entry's regionals"}},

	stage.Story{Name: "first calls need shards while two regionals that were taken back have yet to join", Kind: stage.Strict, Play: func(s *stage.Stage) {
		callBeforeTheyJoin(s, addTwoRegionals(s))
	}},

	stage.Story{Name: "first calls need shards while three regionals of eight that were taken back have yet to join", Kind: stage.Strict, Play: func(s *stage.Stage) {
		callBeforeTheyJoin(s, growToEightRegionals(s))
	}, Catches: []string{"a node with no disk is made a voter"}},
)

func callBeforeTheyJoin(s *stage.Stage, added []*sim.Machine) {
	var joins []func()
	for _, m := range added {
		s.Destroy(m)
		joins = append(joins, s.Drop(m, stage.Anyone, wire.Call))
	}
	s.SetStanding(member.Removed, added...)
	s.SetStanding(member.Active, added...)
	for _, m := range added {
		m.Start()
	}
	s.Pass(2 * time.Second)
	mustWork := callNewNames(s)
	for _, join := range joins {
		join()
	}
	s.Pass(3 * time.Second)
	mustWork()
}
