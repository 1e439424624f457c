package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func mustDrain(s *stage.Stage, machines ...*sim.Machine) {
	for _, m := range machines {
		if !s.Drain(m, sim.RepairWithin) {
			s.Failf("the drain of %s doesn't end: %+v", m.Name, stage.Status(m))
		}
	}
}

// leaveUnborn makes the stage's group one that the directory has entered, but that its first call never reached.
func leaveUnborn(s *stage.Stage, entry *sim.Machine) {
	s.G = s.AddNamed(s.NameInShardOf(s.G), s.G.Level)
	deaf := s.Drop(stage.Anyone, entry, wire.Answer, wire.Offer)
	reply := sim.Outcome(s.World, func(then func(call.Reply)) { s.Stranger().Attempt(s.Put(), entry, 300*ms, then) })
	if deaf(); reply.Err == nil || entry.Disk.VoterOf(s.G.Group) != nil {
		s.Failf("the first call has reached its group")
	}
	if !reply.Err.MaybeApplied {
		s.Failf("a call that has made its group says that it has changed nothing")
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a group is entered but never reached, and its edges are drained and removed together", Kind: stage.Strict, Play: func(s *stage.Stage) {
		leaveUnborn(s, s.C)
		edges := []*sim.Machine{s.C, s.D, s.A, s.Owner}
		mustDrain(s, edges...)
		s.RemoveTogether(edges...)
		s.MustWriteAt(s.B, sim.ProgressWithin)
		s.Reinstate(edges...)
	}},

	stage.Story{Name: "a name is minted, and its edges are drained and removed together", Kind: stage.Strict, Play: func(s *stage.Stage) {
		edges := s.EdgesOf(s.Spare(s.C))
		s.Pass(5 * time.Second)
		slow := s.Drop(stage.Anyone, edges[0], wire.Query)
		s.After(5*time.Second, slow)
		mustDrain(s, edges[1:]...)
		mustDrain(s, edges[0])
		s.RemoveTogether(edges...)
		s.MustWriteAt(s.B, sim.ProgressWithin)
		s.Reinstate(edges...)
	}, Catches: []string{"drain ends with the last voter"}},
)

// loseNewborn has a group born on cut-off edges, which all lose their disks. No checker looks at it.
func loseNewborn(s *stage.Stage) {
	defer func(g *sim.TrackedGroup, groups []*sim.TrackedGroup) { s.G, s.Groups = g, groups }(s.G, s.Groups)
	s.SettleOn(s.B, s.ByName["r1"], s.ByName["r2"])
	voters := s.Spare(s.C)
	holders, name := s.EdgesOf(voters)[:len(voters)/2+1], s.G.Group
	s.Isolate(holders...)
	if reply := s.CallAt(holders[0], stage.Invoking(name, "add", `{"key":"n","n":1}`, "")); reply.Err != nil {
		s.Failf("the birth fails: %v", reply.Err)
	}
	for _, m := range holders {
		m.ReplaceDisk(sim.NewDisk())
	}
	s.Heal()
	s.Pass(2 * time.Second)
	for range 3 {
		if reply := s.CallAt(s.B, stage.Invoking(name, "dump", "{}", "")); reply.Err == nil {
			s.Failf("it begins again, as %s", reply.Result)
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a newborn minted group loses all its disks before the directory hears of it", Kind: stage.Strict, Play: loseNewborn,
		Catches: []string{"a minority's word shows that a name is unused", "lost birthplace is forgotten"}},

	stage.Story{Name: "a name is minted for strangers, one goes out, and another restarts", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.B, s.ByName["r1"], s.ByName["r2"])
		voters := s.Spare(s.Annex("far-"))
		s.Pass(time.Second)
		edges := s.EdgesOf(voters)
		for _, m := range edges[len(voters)/2:] {
			m.Crash()
		}
		s.Pass(time.Second)
		for _, name := range []string{"r1", "r2", "r3"} {
			s.RestartCleanly(s.ByName[name])
		}
		s.MustWriteAt(edges[0], sim.FailOverWithin)
	}, Catches: []string{"first voters never meet"}},

	stage.Story{Name: "an edge that has missed a regional's drain bears a shard", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r4 := s.AddRegional("r4", "hall4", "m0")
		dark := keepInTheDark(s, s.C)
		leaving := s.ByName["r2"]
		mustDrain(s, leaving)
		for range 8 {
			s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
			s.Begin(s.C, s.Put())
		}
		s.Drop(stage.Anyone, leaving, wire.Query, wire.Enlist)
		for range 20 {
			if s.Pass(50 * ms); stage.Status(leaving).Voters > 0 {
				s.Failf("a group is born on the drained regional, and not on %s", r4.Name)
			}
		}
		dark()
		s.Reinstate(leaving)
	}, Catches: []string{"shard is born on a lost disk"}},

	stage.Story{Name: "a regional is drained of the root while another voter of it is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "hall4", "m0")
		s.AddRegional("r5", "hall5", "m0")
		leaving := s.ByName["r2"]
		back := s.Isolate(s.B)
		if s.Drain(leaving, 15*time.Second) {
			s.Failf("the drain ends, though an old copy of r1 and r3 could then be the root")
		}
		back()
		mustDrain(s, leaving)
		s.Reinstate(leaving)
	}, Catches: []string{"drain leaves an old voter of the root"}},

	stage.Story{Name: "the founder goes back to its first folder", Kind: stage.Strict, Play: func(s *stage.Stage) {
		founder := s.ByName["r1"]
		s.Isolate(founder)
		key, _ := founder.Disk.Keys.Get(stage.TagKeyRecord) // which its first folder had too
		founder.ReplaceDisk(sim.NewDisk())
		founder.Disk.Keys.Set(stage.TagKeyRecord, key)
		founder.Boot(true)
		founder.OldDisk = true
		s.Pass(3 * time.Second)
		s.Do(founder, s.Dump())
		if s.Command(founder, sim.Deployment("score", 0)) == nil {
			s.Failf("it takes a deploy by itself")
		}
	}, Catches: []string{"founder alone is believed"}},
)

var _ = Stories.Tell(stage.Story{Name: "a birth reaches a first voter long after the group has left it, and the news of that was lost", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.SettleOn(s.B, s.ByName["r1"], s.ByName["r2"])
	leaveUnborn(s, s.C)
	s.Pass(time.Second)
	// The entry's second choice is the first voter that nothing else ever reaches.
	late := s.D
	deaf := s.Drop(stage.Anyone, late, wire.Update, wire.Prepare, wire.Enlist, wire.Release)
	lift := s.Drop(s.Owner, s.C, wire.Call)
	deliver := s.Delay(s.Owner, late, wire.Call, func() { s.Begin(s.Owner, s.Dump()) })
	silence := s.Drop(s.Owner, late) // or it would take the call for a repeat
	lift()
	s.MustWriteAt(s.C, sim.ProgressWithin)
	s.MoveOff(s.C, s.B, s.ByName["r1"], s.ByName["r2"])
	s.Pass(2 * time.Second)
	for _, m := range s.Machines { // as if it had come while the node held another voter of the group
		m.Disk.DeleteRange(keyspace.Release.Start(), keyspace.Release.End())
	}
	silence()
	deliver()
	deaf()
	s.Pass(time.Second)
	s.Await(sim.ProgressWithin, func() string { return s.NeedlessVoter(s.G, []string{s.B.Name, "r1", "r2"}) })
}, Catches: []string{"empty birth voter sleeps"}})

var _ = Stories.Tell(stage.Story{Name: "a name loses disks in turn, and a roll call after the first goes unanswered for a while", Kind: stage.Strict, Play: func(s *stage.Stage) {
	voters := s.Spare(s.C)
	s.Pass(5 * time.Second)
	lost, silent := voters[:len(voters)/2+1], voters[len(voters)-1]
	s.After(20*time.Second, s.Drop(stage.Anyone, silent, wire.Query))
	s.LoseInTurn(lost...)
	s.MustWriteAt(s.B, sim.RepairWithin)
}})

var _ = Stories.Tell(stage.Story{Name: "one of a name's edges dies, others are drained and removed, and it is then given up", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.SettleOn(s.B, s.ByName["r1"], s.ByName["r2"])
	voters := s.Spare(s.C)
	s.Pass(5 * time.Second)
	edges := s.EdgesOf(voters)[:len(voters)/2+1]
	edges[0].Crash()
	mustDrain(s, edges[1:]...)
	s.RemoveTogether(edges[1:]...)
	s.Pass(3 * time.Second)
	s.RemoveTogether(edges[0])
	s.MustWriteAt(s.B, sim.ProgressWithin)
	s.Reinstate(edges...)
}, Catches: []string{"drained disk counts as lost"}})

var _ = Stories.Tell(stage.Story{Name: "a regional misses that a drain was undone, and the node is drained again", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Nemesis.Drained = s.C
	mustDrain(s, s.C)
	back := s.Isolate(s.B)
	s.SetStanding(member.Active, s.C)
	s.Voter(s.G, s.Owner, s.A, s.C, s.D, s.ByName["r1"])
	s.Pass(2 * time.Second)
	stays := s.Drop(stage.Anyone, s.C, wire.Release, wire.Query, wire.QueryAnswer) // until the regional is back
	s.SetStanding(member.Draining, s.C)
	back()
	s.Pass(2 * time.Second)
	stays()
	mustDrain(s, s.C)
}})

var _ = Stories.Tell(stage.Story{Name: "a regional is drained of the root while another is drained and switched off", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.AddRegional("r4", "hall4", "m0")
	s.AddRegional("r5", "hall5", "m0")
	first, second := s.ByName["r2"], s.B
	mustDrain(s, first)
	first.Crash()
	mustDrain(s, second)
	s.Reinstate(first, second)
}})

// drainBesideMove drains c while it is being enlisted, so that every node has searched its voters before the move names it.
func drainBesideMove(voters func(*stage.Stage) []*sim.Machine) func(*stage.Stage) {
	return func(s *stage.Stage) {
		s.Nemesis.Drained = s.C
		enlist := s.Hold(stage.Anyone, s.C, wire.Enlist)
		s.Voter(s.G, voters(s)...)
		s.Pass(100 * ms)
		s.SetStanding(member.Draining, s.C)
		s.Pass(2 * time.Second)
		enlist()
		s.Pass(2 * time.Second)
		mustDrain(s, s.C)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "an edge is drained while an idle group is moving a voter to it", Kind: stage.Strict,
		Play: drainBesideMove(func(s *stage.Stage) []*sim.Machine { return []*sim.Machine{s.Owner, s.C, s.B} }), Catches: []string{"move leaves a voter on a draining node"}},
	stage.Story{Name: "an edge is drained while an idle group is moving a voter to it, and changing its owner", Kind: stage.Strict,
		Play: drainBesideMove(func(s *stage.Stage) []*sim.Machine { return []*sim.Machine{s.D, s.C, s.B} })},
	stage.Story{Name: "an edge is drained while an idle group is moving to it", Kind: stage.Strict,
		Play: drainBesideMove(func(s *stage.Stage) []*sim.Machine { return []*sim.Machine{s.C, s.A, s.B} })},
)
