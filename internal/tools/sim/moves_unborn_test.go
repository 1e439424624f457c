package sim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// playIn is for a test that needs another city than a story's.
func playIn(t *testing.T, c *city.City, play func(*stage)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		p := calm(c)
		p.policy = placement.Static
		s := &stage{world: newWorld(p, rand.New(rand.NewPCG(seed, 1)), traceOf(seed))}
		if failure := s.try(func() { play(s) }); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

// drain waits as the command does.
func (s *stage) drain(m *machine, limit time.Duration) (over bool) {
	s.setStanding(member.Draining, m)
	s.pass(300 * ms)
	return s.within(limit, func() bool {
		status := m.status()
		return status.Voters == 0 && status.DrainAwaits == ""
	})
}

func (s *stage) mustDrain(machines ...*machine) {
	for _, m := range machines {
		if !s.drain(m, repairWithin) {
			s.failf("the drain of %s doesn't end: %+v", m.Name, m.status())
		}
	}
}

// removeTogether switches drained nodes off, and has both removals commit before any repair can come between them.
func (s *stage) removeTogether(machines ...*machine) {
	for _, m := range machines {
		m.crash()
		m.oldDisk = true
	}
	for _, m := range machines {
		s.await(progressWithin, func() string {
			if err := s.command(s.byName["r1"], func(at *node.Node, done func(*call.Error)) { at.RemoveDead(m.Name, true, done) }); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

// leaveUnborn makes the stage's group one that the directory has entered, but that its first call never reached.
func (s *stage) leaveUnborn(entry *machine) {
	s.g = s.addNamed(s.nameInShardOf(s.g), s.g.level)
	deaf := s.drop(anyone, entry, wire.Answer, wire.Offer)
	reply := outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.put(), entry, 300*ms, then) })
	if deaf(); reply.Err == nil || entry.disk.voterOf(s.g.Group) != nil {
		s.failf("the first call has reached its group")
	}
	if !reply.Err.MaybeApplied {
		s.failf("a call that has made its group says that it has changed nothing")
	}
}

func (s *stage) nameInShardOf(g *group) call.Group {
	for name := g.Group; ; {
		if name.Name = strconv.Itoa(s.unique()); directory.Parent(state.GroupOf(name)) == directory.Parent(state.GroupOf(g.Group)) {
			return name
		}
	}
}

func (s *stage) edgesOf(voters []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(voters), func(m *machine) bool { return m.Kind == member.Regional })
}

func (s *stage) reinstate(machines ...*machine) {
	s.heal()
	s.pass(time.Second)
	s.setStanding(member.Active, machines...)
}

var _ = movesStories.tell(
	story{"a group is entered but never reached, and its edges are drained and removed together", strict, func(s *stage) {
		s.leaveUnborn(s.c)
		edges := []*machine{s.c, s.d, s.a, s.owner}
		s.mustDrain(edges...)
		s.removeTogether(edges...)
		s.mustWriteAt(s.b, progressWithin)
		s.reinstate(edges...)
	}, nil},

	story{"a name is minted, and its edges are drained and removed together", strict, func(s *stage) {
		edges := s.edgesOf(s.spare(s.c))
		s.pass(5 * time.Second)
		slow := s.drop(anyone, edges[0], wire.Query)
		s.after(5*time.Second, slow)
		s.mustDrain(edges[1:]...)
		s.mustDrain(edges[0])
		s.removeTogether(edges...)
		s.mustWriteAt(s.b, progressWithin)
		s.reinstate(edges...)
	}, []string{"drain ends with the last voter"}},
)

// loseNewborn has a group born on cut-off edges, which all lose their disks. No checker looks at it.
func (s *stage) loseNewborn() {
	defer func(g *group, groups []*group) { s.g, s.groups = g, groups }(s.g, s.groups)
	s.settleOn(s.b, s.byName["r1"], s.byName["r2"])
	voters := s.spare(s.c)
	holders, name := s.edgesOf(voters)[:len(voters)/2+1], s.g.Group
	s.isolate(holders...)
	if reply := s.callAt(holders[0], invoking(name, "add", `{"key":"n","n":1}`, "")); reply.Err != nil {
		s.failf("the birth fails: %v", reply.Err)
	}
	for _, m := range holders {
		m.replaceDisk(newDisk())
	}
	s.heal()
	s.pass(2 * time.Second)
	for range 3 {
		if reply := s.callAt(s.b, invoking(name, "dump", "{}", "")); reply.Err == nil {
			s.failf("it begins again, as %s", reply.Result)
		}
	}
}

var _ = movesStories.tell(
	story{"a newborn minted group loses all its disks before the directory hears of it", strict, (*stage).loseNewborn,
		[]string{"a minority's word shows that a name is unused", "lost birthplace is forgotten"}},

	story{"a name is minted for strangers, one goes out, and another restarts", strict, func(s *stage) {
		s.settleOn(s.b, s.byName["r1"], s.byName["r2"])
		voters := s.spare(s.annex("far-"))
		s.pass(time.Second)
		edges := s.edgesOf(voters)
		for _, m := range edges[len(voters)/2:] {
			m.crash()
		}
		s.pass(time.Second)
		for _, name := range []string{"r1", "r2", "r3"} {
			s.restartCleanly(s.byName[name])
		}
		s.mustWriteAt(edges[0], failOverWithin)
	}, []string{"first voters never meet"}},

	story{"an edge that has missed a regional's drain bears a shard", strict, func(s *stage) {
		r4 := s.addRegional("r4", "hall4", "m0")
		dark := s.keepInTheDark(s.c)
		leaving := s.byName["r2"]
		s.mustDrain(leaving)
		for range 8 {
			s.g = s.addGroup(strict.function, strict.level)
			s.begin(s.c, s.put())
		}
		s.drop(anyone, leaving, wire.Query, wire.Enlist)
		for range 20 {
			if s.pass(50 * ms); leaving.status().Voters > 0 {
				s.failf("a group is born on the drained regional, and not on %s", r4.Name)
			}
		}
		dark()
		s.reinstate(leaving)
	}, []string{"shard is born on a lost disk"}},

	story{"a regional is drained of the root while another voter of it is out", strict, func(s *stage) {
		s.addRegional("r4", "hall4", "m0")
		s.addRegional("r5", "hall5", "m0")
		leaving := s.byName["r2"]
		back := s.isolate(s.b)
		if s.drain(leaving, 15*time.Second) {
			s.failf("the drain ends, though an old copy of r1 and r3 could then be the root")
		}
		back()
		s.mustDrain(leaving)
		s.reinstate(leaving)
	}, []string{"drain leaves an old voter of the root"}},

	story{"the founder goes back to its first folder", strict, func(s *stage) {
		founder := s.byName["r1"]
		s.isolate(founder)
		key, _ := founder.disk.keys.Get(tagKeyRecord) // which its first folder had too
		founder.replaceDisk(newDisk())
		founder.disk.keys.Set(tagKeyRecord, key)
		founder.boot(true)
		founder.oldDisk = true
		s.pass(3 * time.Second)
		s.do(founder, s.dump())
		if s.command(founder, deployment("score", 0)) == nil {
			s.failf("it takes a deploy by itself")
		}
	}, []string{"founder alone is believed"}},
)

func (s *stage) addRegional(name, domain, metro string) *machine {
	profile := s.machines[0].Profile
	profile.Name, profile.Domain, profile.Metro = name, domain, metro
	m := s.addMachine(profile)
	m.start()
	s.pass(time.Second)
	s.await(repairWithin, s.weakness)
	return m
}

func TestRepairFindsUnbornGroupsWhoeverOwnsTheirShard(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 3, 2, 1), func(s *stage) {
		s.found()
		entry := s.byName["e1"]
		var unborn []*group
		for range 12 {
			s.g = s.addGroup("kv", call.Strict)
			s.mustWriteAt(entry, progressWithin)
			s.leaveUnborn(entry)
			unborn = append(unborn, s.g)
		}
		// A group on every node, whose owner is slow to repair it, keeps their repairs going while the shards go home.
		s.g = s.groups[0]
		partner := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.disk.voterOf(s.g.Group) != nil })]
		s.settleOn(entry, s.byName["e2"], s.machines[0], s.machines[1], s.machines[2])
		s.after(8*time.Second, s.drop(entry, anyone, wire.Enlist))
		s.loseInTurn(partner)
		s.loseInTurn(s.byName["e2"])
		for _, s.g = range unborn {
			s.mustWriteAt(entry, progressWithin)
		}
	})
}

func TestStatusNamesAGroupThatHasLostMostOfItsVoters(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 3, 2, 1), func(s *stage) {
		s.found()
		s.g = s.addGroup("kv", call.Strict)
		s.mustWriteAt(s.machines[0], progressWithin)
		s.leaveUnborn(s.byName["e1"])
		s.removeTogether(s.machines[3:]...)
		s.await(repairWithin, func() string {
			if status := s.machines[0].status(); status.Stranded != 1 || !slices.Equal(status.SomeStranded, []string{s.g.String()}) {
				return "it isn't named"
			}
			return ""
		})
		if _, err := s.inspect(s.machines[0], s.g); err == nil || !strings.Contains(err.Detail, service.NeverAnswers) {
			s.failf("an inspection gives %v", err)
		}
	})
}

func TestABirthAtAnotherLevelNamesNoLostDisk(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 3, 2, 1), func(s *stage) {
		s.found()
		entry, lost := s.byName["e1"], s.byName["e2"]
		s.g = s.addGroup("kv", call.Strict)
		s.mustWriteAt(s.machines[0], progressWithin)
		name := s.nameInShardOf(s.g)
		dark := s.keepInTheDark(entry)
		lost.replaceDisk(newDisk())
		lost.start()
		s.pass(5 * time.Second)
		_ = s.command(entry, func(at *node.Node, done func(*call.Error)) { at.Create(name, call.Bounded, done) }) // it may be put off
		for _, m := range s.machines {
			if voter := m.disk.voterOf(name); voter != nil && voter.Header.Config.Has(state.VoterID{Node: member.IDOf(lost.Name), Incarnation: 1}) {
				s.failf("the group is born on a lost disk")
			}
		}
		dark()
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(name, call.Bounded, done) })
	})
}

var _ = movesStories.tell(story{"a birth reaches a first voter long after the group has left it, and the news of that was lost", strict, func(s *stage) {
	s.settleOn(s.b, s.byName["r1"], s.byName["r2"])
	s.leaveUnborn(s.c)
	s.pass(time.Second)
	// The entry's second choice is the first voter that nothing else ever reaches.
	late := s.d
	deaf := s.drop(anyone, late, wire.Update, wire.Prepare, wire.Enlist, wire.Release)
	lift := s.drop(s.owner, s.c, wire.Call)
	deliver := s.delay(s.owner, late, wire.Call, func() { s.begin(s.owner, s.dump()) })
	silence := s.drop(s.owner, late) // or it would take the call for a repeat
	lift()
	s.mustWriteAt(s.c, progressWithin)
	s.moveOff(s.c, s.b, s.byName["r1"], s.byName["r2"])
	s.pass(2 * time.Second)
	for _, m := range s.machines { // as if it had come while the node held another voter of the group
		m.disk.DeleteRange(keyspace.Release.Start(), keyspace.Release.End())
	}
	silence()
	deliver()
	deaf()
	s.pass(time.Second)
	s.await(progressWithin, func() string { return s.needlessVoter(s.g, []string{s.b.Name, "r1", "r2"}) })
}, []string{"empty birth voter sleeps"}})

var _ = movesStories.tell(story{"a name loses disks in turn, and a roll call after the first goes unanswered for a while", strict, func(s *stage) {
	voters := s.spare(s.c)
	s.pass(5 * time.Second)
	lost, silent := voters[:len(voters)/2+1], voters[len(voters)-1]
	s.after(20*time.Second, s.drop(anyone, silent, wire.Query))
	s.loseInTurn(lost...)
	s.mustWriteAt(s.b, repairWithin)
}, nil})

var _ = movesStories.tell(story{"one of a name's edges dies, others are drained and removed, and it is then given up", strict, func(s *stage) {
	s.settleOn(s.b, s.byName["r1"], s.byName["r2"])
	voters := s.spare(s.c)
	s.pass(5 * time.Second)
	edges := s.edgesOf(voters)[:len(voters)/2+1]
	edges[0].crash()
	s.mustDrain(edges[1:]...)
	s.removeTogether(edges[1:]...)
	s.pass(3 * time.Second)
	s.removeTogether(edges[0])
	s.mustWriteAt(s.b, progressWithin)
	s.reinstate(edges...)
}, []string{"drained disk counts as lost"}})

var _ = movesStories.tell(story{"a regional misses that a drain was undone, and the node is drained again", strict, func(s *stage) {
	s.nemesis.drained = s.c
	s.mustDrain(s.c)
	back := s.isolate(s.b)
	s.setStanding(member.Active, s.c)
	s.voter(s.g, s.owner, s.a, s.c, s.d, s.byName["r1"])
	s.pass(2 * time.Second)
	stays := s.drop(anyone, s.c, wire.Release, wire.Query, wire.QueryAnswer) // until the regional is back
	s.setStanding(member.Draining, s.c)
	back()
	s.pass(2 * time.Second)
	stays()
	s.mustDrain(s.c)
}, nil})

var _ = movesStories.tell(story{"a regional is drained of the root while another is drained and switched off", strict, func(s *stage) {
	s.addRegional("r4", "hall4", "m0")
	s.addRegional("r5", "hall5", "m0")
	first, second := s.byName["r2"], s.b
	s.mustDrain(first)
	first.crash()
	s.mustDrain(second)
	s.reinstate(first, second)
}, nil})

// drainBesideMove drains c while it is being enlisted, so that every node has searched its voters before the move names it.
func drainBesideMove(voters func(*stage) []*machine) func(*stage) {
	return func(s *stage) {
		s.nemesis.drained = s.c
		enlist := s.hold(anyone, s.c, wire.Enlist)
		s.voter(s.g, voters(s)...)
		s.pass(100 * ms)
		s.setStanding(member.Draining, s.c)
		s.pass(2 * time.Second)
		enlist()
		s.pass(2 * time.Second)
		s.mustDrain(s.c)
	}
}

var _ = movesStories.tell(
	story{"an edge is drained while an idle group is moving a voter to it", strict,
		drainBesideMove(func(s *stage) []*machine { return []*machine{s.owner, s.c, s.b} }), []string{"move leaves a voter on a draining node"}},
	story{"an edge is drained while an idle group is moving a voter to it, and changing its owner", strict,
		drainBesideMove(func(s *stage) []*machine { return []*machine{s.d, s.c, s.b} }), nil},
	story{"an edge is drained while an idle group is moving to it", strict,
		drainBesideMove(func(s *stage) []*machine { return []*machine{s.c, s.a, s.b} }), nil},
)
