package disks

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// countOn puts the stage's own group out of the way, and gives a counted one on some voters.
func countOn(s *stage.Stage, level call.Level, voters ...*sim.Machine) *sim.Counted {
	s.SettleOn(s.Regionals("r1", "r2", "r3")...)
	g, own := s.AddCounted(level), s.G
	s.AddOne(g, s.B)
	s.G = g.TrackedGroup
	s.SettleOn(voters...)
	s.G = own
	s.AddOne(g, voters[0])
	s.Pass(time.Second)
	return g
}

func mustRecover(s *stage.Stage, name call.Group, wanted service.Recovery, outcome service.RecoveryOutcome, saying string) service.Recovered {
	wanted.Groups = []call.Group{name}
	all, err := s.RecoverAt(s.ByName["r1"], wanted)
	if err != nil || all[0].Outcome != outcome || !strings.Contains(all[0].Detail, saying) {
		s.Failf("a recovery should be %s with %q, and gives %#v, %v", outcome, saying, all, err)
	}
	return all[0]
}

// writeWithoutB makes a write that only the edges have, and destroys those.
func writeWithoutB(s *stage.Stage, g *sim.Counted) {
	lift := s.Drop(stage.Anyone, s.B, wire.Update)
	s.AddOne(g, s.Owner)
	s.Destroy(s.Owner)
	s.Destroy(s.A)
	s.Pass(100 * ms)
	lift()
	g.Count--
}

func wakeAfterRecovery(s *stage.Stage, owner *sim.Machine) {
	g := countOn(s, call.Strict, owner, s.A, s.B)
	wake := []func(){owner.Pause(), s.A.Pause()}
	lift := s.Isolate(owner, s.A)
	s.WriteOff(owner, s.A)
	mustRecover(s, g.Group, service.Recovery{Force: owner.Kind == member.Regional}, service.WasRecovered, "")
	s.AddOne(g, s.B)
	s.Send(owner, s.AddRequest(g), func(reply call.Reply) {
		if reply.Err == nil {
			s.MustFollow(g, reply)
		}
	})
	for _, wake := range wake {
		wake()
	}
	s.Pass(300 * ms)
	lift()
	s.Pass(3 * time.Second)
	s.Reinstate(owner, s.A)
}

var _ = Stories.Tell(
	stage.Story{Name: "two voters of three are destroyed with a write, and the group is recovered", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		mustRecover(s, g.Group, service.Recovery{Force: true}, service.NotLost, "has a majority")
		writeWithoutB(s, g)
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, "remove --dead")
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{DryRun: true}, service.WasRecovered, "version 2, at r3")
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "lost the disks of e3, e4")
		s.AddOne(g, s.C)
		mustRecover(s, g.Group, service.Recovery{}, service.NotLost, "")
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a recovered group counts on from its replica", "an heir is deleted like any old voter", "a group that has a majority is recovered"}},

	stage.Story{Name: "three voters of five are destroyed, one lags, and the one with the last write is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.C, s.D, s.B)
		lift := s.Drop(stage.Anyone, s.B, wire.Update)
		s.AddOne(g, s.Owner)
		s.Pass(time.Second)
		back := s.Isolate(s.D)
		for _, m := range []*sim.Machine{s.Owner, s.A, s.C} {
			s.Destroy(m)
		}
		s.Pass(100 * ms)
		lift()
		s.WriteOff(s.Owner, s.A, s.C)
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, s.D.Name+" may hold later writes")
		back()
		s.Pass(time.Second)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "version 3, at "+s.D.Name)
		s.AddOne(g, s.B)
		s.Reinstate(s.Owner, s.A, s.C)
	}, Catches: []string{"a recovery does without a silent voter", "a group goes on from its worst replica"}},

	stage.Story{Name: "two paused voters are given up, their group is recovered, and they wake with a call waiting", Kind: stage.Strict, Play: func(s *stage.Stage) {
		wakeAfterRecovery(s, s.Owner)
	}},

	stage.Story{Name: "a paused regional and an edge are given up, their group is recovered, and they wake with a call waiting", Kind: stage.Strict, Play: func(s *stage.Stage) {
		wakeAfterRecovery(s, s.ByName["r2"])
	}, Catches: []string{"a node that is back serves before it has news"}},

	stage.Story{Name: "a recovery's request reaches the directory after another has ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		writeWithoutB(s, g)
		s.WriteOff(s.Owner, s.A)
		s.OutwaitTenures(s.Machines)
		s.Pass(5 * time.Second)
		slow := s.ByName["r2"]
		lift := s.Hold(s.D, slow, wire.QueryAnswer)
		slow.Operate(func(at *node.Node, done func(*call.Error)) {
			at.Recover(service.Recovery{Groups: []call.Group{g.Group}}, func(service.Recoveries, *call.Error) { done(nil) })
		}, func(*call.Error) {})
		s.Pass(100 * ms)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.AddOne(g, s.C)
		lift()
		s.Pass(3 * time.Second)
		s.AddOne(g, s.C)
		if voter := s.B.Disk.VoterOf(g.Group); voter != nil && voter.Header.Config.Generation() != 2 {
			s.Failf("the group has been recovered again")
		}
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a group is recovered twice"}},

	stage.Story{Name: "a causal group is recovered behind one of two sessions", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Causal, s.Owner, s.A, s.B)
		kept := g.Session
		writeWithoutB(s, g)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		read := func(session string) call.Reply {
			return s.CallAt(s.C, call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`), Session: session})
		}
		s.MustGet(call.SessionLost, read(g.Session))
		s.MustGet("", read(kept))
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a recovery keeps every session"}},

	stage.Story{Name: "a group with a feed is recovered without a write that the feed has", Kind: stage.Strict, Play: func(s *stage.Stage) {
		feedKV(s)
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		lift := s.Drop(s.Owner, s.B, wire.Update)
		s.AddOne(g, s.Owner)
		s.Pass(2 * time.Second)
		s.LoseForGood(s.Owner, s.A)
		lift()
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "version 2")
		s.Await(sim.ProgressWithin, func() string {
			page, _ := readFeed(s, service.FeedQuery{AcceptGap: true})
			changes := slices.DeleteFunc(page.Changes, func(c service.Change) bool { return c.Group != g.Name })
			last, hasLost := len(changes)-1, slices.ContainsFunc(changes, func(c service.Change) bool { return c.Version == 3 })
			return unless(hasLost && changes[last].Gap && changes[last].Reset, fmt.Sprintf("the feed has %+v", changes))
		})
	}, Catches: []string{"a recovery is hidden from the feed"}},

	stage.Story{Name: "a group has no replica left, and begins again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		s.LoseForGood(s.Owner, s.A, s.B)
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, "--force")
		mustRecover(s, g.Group, service.Recovery{Force: true}, service.WasRecovered, "no keys")
		g.Count = 0
		s.AddOne(g, s.D)
	}},

	stage.Story{Name: "a node that is held is given up and let in, and all lost groups are recovered", Kind: stage.Strict, Play: func(s *stage.Stage) {
		groups := []*sim.Counted{countOn(s, call.Strict, s.Owner, s.A, s.B), countOn(s, call.Bounded, s.A, s.Owner, s.B), countOn(s, call.Strict, s.C, s.A, s.B)}
		s.Owner.StartUnmounted()
		s.A.StartUnmounted()
		held := awaitHeld(s, s.Owner, s.A)
		s.WriteOff(held)
		s.SetStanding(member.Active, held)
		all, err := s.RecoverAt(s.C, service.Recovery{All: true})
		if err != nil || len(all) != 2 || slices.ContainsFunc(all, func(r service.Recovered) bool { return r.Outcome != service.WasRecovered }) {
			s.Failf("the recovery gives %+v, %v", all, err)
		}
		for _, g := range groups {
			s.AddOne(g, s.Machines...)
		}
	}},

	stage.Story{Name: "most next voters are destroyed once one owns the group, and it is recovered with every write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.HandOverAmidMove()
		s.LoseForGood(s.C, s.D)
		mustRecover(s, s.G.Group, service.Recovery{}, service.WasRecovered, "")
	}},

	stage.Story{Name: "every replica has lost the same record, and the group is recovered and deleted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.PutEverywhere()
		for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
			m.Crash()
			m.Disk.Keys.Delete(slices.Max(m.Disk.KeysUnder(sim.SlotPrefix(m.Disk.VoterOf(s.G.Group).Slot))))
		}
		s.Heal()
		s.Pass(5 * time.Second)
		mustRecover(s, s.G.Group, service.Recovery{}, service.NotRecovered, "is damaged")
		mustRecover(s, s.G.Group, service.Recovery{Force: true}, service.WasRecovered, "may be missing or wrong")
		s.MustWriteAt(s.C, sim.ProgressWithin)
		mustDeleteRuined(s)
	}},
)
