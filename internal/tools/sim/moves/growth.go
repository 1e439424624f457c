package moves

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// shardsAt counts the directory's shards that a machine has a voter of, and those that it owns.
func shardsAt(m *sim.Machine) (voters, owned int) {
	for n := range directory.Shards {
		if voter := m.Disk.VoterOf(directory.Shard(n).Public()); voter != nil {
			if voters++; voter.Promised.Owner == member.IDOf(m.Name) {
				owned++
			}
		}
	}
	return voters, owned
}

// addToLoaded bears some shards, and then adds two regionals.
func addToLoaded(s *stage.Stage) (shards int, added *sim.Machine) {
	for n := range 150 {
		r := s.Put()
		r.TrackedGroup = s.AddNamed(stage.Named("kv", "loaded"+strconv.Itoa(n)), s.G.Level)
		stage.Loader(s.World).Attempt(r, s.C, 5*time.Second, func(call.Reply) {})
	}
	s.Pass(3 * time.Second)
	shards, _ = shardsAt(s.ByName["r1"])
	added = s.AddRegional("r6", "hall6", "m0")
	s.AddRegional("r7", "hall7", "m0")
	if !s.Within(time.Minute, func() bool { return added.Disk.Keys.Len() > 60 }) {
		s.Failf("no shard has come")
	}
	return shards, added
}

// awaitShares may restart a regional, and then demands that each has its share of the shards: of five voters and one owner among so many.
func awaitShares(s *stage.Stage, shards int, added *sim.Machine) {
	if victim := sim.Pick(s.Rand, nil, added, s.ByName["r1"]); victim != nil {
		s.Restart(victim)
	}
	for range 90 {
		s.G = s.AddGroup("kv", s.G.Level)
		s.MustWriteAt(s.C, sim.ProgressWithin)
		s.Pass(time.Second)
	}
	regionals := s.AllOf(member.Regional)
	for _, m := range regionals {
		fair := shards * 5 / len(regionals)
		if voters, owned := shardsAt(m); voters < fair || voters > fair*5/3 || owned < shards/(len(regionals)+1) {
			s.Failf("%s has %d voters of over %d shards, and owns %d", m.Name, voters, shards, owned)
		}
	}
	settled := func() string { return fmt.Sprint(shardsAt(added)) + fmt.Sprint(shardsAt(s.ByName["r1"])) }
	was := settled()
	if s.Pass(10 * time.Second); settled() != was {
		s.Failf("the shards go on moving")
	}
	if names, err := s.List(s.C); err != nil || len(names) != len(s.Groups) {
		s.Failf("the directory lists %d groups of %d: %v", len(names), len(s.Groups), err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "the nodes stay ready through a join and a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		others, profile, deployed := slices.Clone(s.Machines), s.Owner.Profile, false
		profile.Name = "newcomer"
		s.AddMachine(profile).Start()
		s.Owner.Operate(func(at *node.Node, done func(*call.Error)) {
			next := at.Functions()[0].Stable()
			next.Name = "newcomer"
			at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
		}, func(err *call.Error) { deployed = err == nil })
		for range 400 {
			s.Pass(5 * time.Millisecond)
			for _, m := range others {
				if !stage.Status(m).Ready {
					s.Failf("%s would fail a health check", m.Name)
				}
			}
		}
		if !s.Within(sim.ProgressWithin, func() bool { return deployed }) {
			s.Failf("the deploy fails")
		}
	}},

	stage.Story{Name: "two regionals are added", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "hall4", "m0")
		s.AddRegional("r5", "hall5", "m0")
		shards, added := addToLoaded(s)
		before, _ := shardsAt(added)
		s.Pass(2 * time.Second)
		if voters, _ := shardsAt(added); voters-before > 3*5 {
			s.Failf("%d shards have come in two seconds, from five owners", voters-before)
		}
		awaitShares(s, shards, added)
	}, Catches: []string{"added regionals get no shards"}},

	stage.Story{Name: "three regionals become five", Kind: stage.Strict, Play: func(s *stage.Stage) {
		shards, added := addToLoaded(s) // which grow to five voters at a repair's pace
		awaitShares(s, shards, added)
	}},

	stage.Story{Name: "a disk is lost after its idle group's other voters have restarted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(2 * time.Second)
		for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
			s.RestartCleanly(m)
			s.Pass(3 * time.Second)
		}
		was := s.Owner.Disk.VoterOf(s.G.Group).Header.Config.Number
		s.A.ReplaceDisk(sim.NewDisk())
		s.A.Start()
		s.Pass(2 * time.Second)
		if s.Await(sim.RepairWithin, s.Weakness); s.Owner.Disk.VoterOf(s.G.Group).Header.Config.Number == was {
			s.Failf("the group still counts on the lost disk")
		}
	}, Catches: []string{"a search notes no fellows"}},
)
