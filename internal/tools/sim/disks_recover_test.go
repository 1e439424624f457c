package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func TestSeedsWithRecoveries(t *testing.T) {
	t.Parallel()
	sweep(t, RecoveriesFrom, *seeds/4)
}

// countOn puts the stage's own group out of the way, and gives a counted one on some voters.
func (s *stage) countOn(level call.Level, voters ...*machine) *counted {
	s.settleOn(s.regionals("r1", "r2", "r3")...)
	g, own := s.addCounted(level), s.g
	s.addOne(g, s.b)
	s.g = g.group
	s.settleOn(voters...)
	s.g = own
	s.addOne(g, voters[0])
	s.pass(time.Second)
	return g
}

func (s *stage) mustRecover(name call.Group, wanted service.Recovery, outcome service.RecoveryOutcome, saying string) service.Recovered {
	wanted.Groups = []call.Group{name}
	all, err := s.recoverAt(s.byName["r1"], wanted)
	if err != nil || all[0].Outcome != outcome || !strings.Contains(all[0].Detail, saying) {
		s.failf("a recovery should be %s with %q, and gives %#v, %v", outcome, saying, all, err)
	}
	return all[0]
}

// writeWithoutB makes a write that only the edges have, and destroys those.
func (s *stage) writeWithoutB(g *counted) {
	lift := s.drop(anyone, s.b, wire.Update)
	s.addOne(g, s.owner)
	s.destroy(s.owner)
	s.destroy(s.a)
	s.pass(100 * ms)
	lift()
	g.count--
}

var _ = disksStories.tell(
	story{"two voters of three are destroyed with a write, and the group is recovered", strict, func(s *stage) {
		g := s.countOn(call.Strict, s.owner, s.a, s.b)
		s.mustRecover(g.Group, service.Recovery{Force: true}, service.NotLost, "has a majority")
		s.writeWithoutB(g)
		s.mustRecover(g.Group, service.Recovery{}, service.NotRecovered, "remove --dead")
		s.writeOff(s.owner, s.a)
		s.mustRecover(g.Group, service.Recovery{DryRun: true}, service.WasRecovered, "version 2, at r3")
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "lost the disks of e3, e4")
		s.addOne(g, s.c)
		s.mustRecover(g.Group, service.Recovery{}, service.NotLost, "")
		s.reinstate(s.owner, s.a)
	}, []string{"a recovered group counts on from its replica", "an heir is deleted like any old voter", "a group that has a majority is recovered"}},

	story{"three voters of five are destroyed, one lags, and the one with the last write is out", strict, func(s *stage) {
		g := s.countOn(call.Strict, s.owner, s.a, s.c, s.d, s.b)
		lift := s.drop(anyone, s.b, wire.Update)
		s.addOne(g, s.owner)
		s.pass(time.Second)
		back := s.isolate(s.d)
		for _, m := range []*machine{s.owner, s.a, s.c} {
			s.destroy(m)
		}
		s.pass(100 * ms)
		lift()
		s.writeOff(s.owner, s.a, s.c)
		s.mustRecover(g.Group, service.Recovery{}, service.NotRecovered, s.d.Name+" may hold later writes")
		back()
		s.pass(time.Second)
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "version 3, at "+s.d.Name)
		s.addOne(g, s.b)
		s.reinstate(s.owner, s.a, s.c)
	}, []string{"a recovery does without a silent voter", "a group goes on from its worst replica"}},

	story{"two paused voters are given up, their group is recovered, and they wake with a call waiting", strict, func(s *stage) {
		g := s.countOn(call.Strict, s.owner, s.a, s.b)
		wake := []func(){s.owner.pause(), s.a.pause()}
		lift := s.isolate(s.owner, s.a)
		s.writeOff(s.owner, s.a)
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "")
		s.addOne(g, s.b)
		s.send(s.owner, s.addRequest(g), func(reply call.Reply) {
			if reply.Err == nil {
				s.mustFollow(g, reply)
			}
		})
		lift()
		for _, wake := range wake {
			wake()
		}
		s.pass(3 * time.Second)
		s.reinstate(s.owner, s.a)
	}, []string{"a node that is back serves before it has news", "a recovery follows a removal at once"}},

	story{"a recovery's request reaches the directory after another has ended", strict, func(s *stage) {
		g := s.countOn(call.Strict, s.owner, s.a, s.b)
		s.writeWithoutB(g)
		s.writeOff(s.owner, s.a)
		s.pass(5 * time.Second)
		slow := s.byName["r2"]
		lift := s.hold(s.d, slow, wire.QueryAnswer)
		slow.operate(func(at *node.Node, done func(*call.Error)) {
			at.Recover(service.Recovery{Groups: []call.Group{g.Group}}, func(service.Recoveries, *call.Error) { done(nil) })
		}, func(*call.Error) {})
		s.pass(100 * ms)
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "")
		s.addOne(g, s.c)
		lift()
		s.pass(3 * time.Second)
		s.addOne(g, s.c)
		if voter := s.b.disk.voterOf(g.Group); voter != nil && voter.Header.Config.Generation() != 2 {
			s.failf("the group has been recovered again")
		}
		s.reinstate(s.owner, s.a)
	}, []string{"a group is recovered twice"}},

	story{"a causal group is recovered behind one of two sessions", strict, func(s *stage) {
		g := s.countOn(call.Causal, s.owner, s.a, s.b)
		kept := g.session
		s.writeWithoutB(g)
		s.writeOff(s.owner, s.a)
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "")
		read := func(session string) call.Reply {
			return s.callAt(s.c, call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`), Session: session})
		}
		s.mustGet(call.SessionLost, read(g.session))
		s.mustGet("", read(kept))
		s.reinstate(s.owner, s.a)
	}, []string{"a recovery keeps every session"}},

	story{"a group with a feed is recovered without a write that the feed has", strict, func(s *stage) {
		s.fed = true
		s.demand("deploy", s.deployment("kv", 1))
		s.fed = false // the history has no reader
		g := s.countOn(call.Strict, s.owner, s.a, s.b)
		lift := s.drop(s.owner, s.b, wire.Update)
		s.addOne(g, s.owner)
		s.pass(2 * time.Second)
		s.loseForGood(s.owner, s.a)
		lift()
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "version 2")
		s.await(progressWithin, func() string {
			var changes []service.Change
			_ = s.command(s.b, func(at *node.Node, done func(*call.Error)) {
				at.ReadFeed("kv", service.FeedQuery{AcceptGap: true}, func(decode service.PageDecoder, err *call.Error) {
					if err == nil {
						page, _ := decode()
						changes = slices.DeleteFunc(page.Changes, func(c service.Change) bool { return c.Group != g.Name })
					}
					done(err)
				})
			})
			last, hasLost := len(changes)-1, slices.ContainsFunc(changes, func(c service.Change) bool { return c.Version == 3 })
			return unless(hasLost && changes[last].Gap && changes[last].Reset, fmt.Sprintf("the feed has %+v", changes))
		})
	}, []string{"a recovery is hidden from the feed"}},

	story{"a group has no replica left, and begins again", strict, func(s *stage) {
		g := s.countOn(call.Strict, s.owner, s.a, s.b)
		s.loseForGood(s.owner, s.a, s.b)
		s.mustRecover(g.Group, service.Recovery{}, service.NotRecovered, "--force")
		s.mustRecover(g.Group, service.Recovery{Force: true}, service.WasRecovered, "no keys")
		g.count = 0
		s.addOne(g, s.d)
	}, nil},

	story{"a node that is held is given up and let in, and all lost groups are recovered", strict, func(s *stage) {
		groups := []*counted{s.countOn(call.Strict, s.owner, s.a, s.b), s.countOn(call.Bounded, s.a, s.owner, s.b), s.countOn(call.Strict, s.c, s.a, s.b)}
		s.owner.startUnmounted()
		s.a.startUnmounted()
		held := s.awaitHeld(s.owner, s.a)
		s.writeOff(held)
		s.setStanding(member.Active, held)
		all, err := s.recoverAt(s.c, service.Recovery{All: true})
		if err != nil || len(all) != 2 || slices.ContainsFunc(all, func(r service.Recovered) bool { return r.Outcome != service.WasRecovered }) {
			s.failf("the recovery gives %+v, %v", all, err)
		}
		for _, g := range groups {
			s.addOne(g, s.machines...)
		}
	}, nil},

	story{"most next voters are destroyed once one owns the group, and it is recovered with every write", strict, func(s *stage) {
		s.handOverAmidMove()
		s.loseForGood(s.c, s.d)
		s.mustRecover(s.g.Group, service.Recovery{}, service.WasRecovered, "")
	}, nil},

	story{"every replica has lost the same record, and the group is recovered and deleted", strict, func(s *stage) {
		s.putEverywhere()
		for _, m := range []*machine{s.owner, s.a, s.b} {
			m.crash()
			m.disk.keys.Delete(slices.Max(m.disk.keysUnder(slotPrefix(m.disk.voterOf(s.g.Group).Slot))))
		}
		s.heal()
		s.pass(5 * time.Second)
		s.mustRecover(s.g.Group, service.Recovery{}, service.NotRecovered, "is damaged")
		s.mustRecover(s.g.Group, service.Recovery{Force: true}, service.WasRecovered, "may be missing or wrong")
		s.mustWriteAt(s.c, progressWithin)
		s.mustDeleteRuined()
	}, nil},
)
