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
)

func TestSeedsWithAnOperatorsSlips(t *testing.T) {
	t.Parallel()
	sweep(t, SlipsFrom, *seeds/4)
}

// loseForGood destroys the machines' disks, gives up the groups that need them, and lets them in again empty.
func (s *stage) loseForGood(machines ...*machine) {
	for _, m := range machines {
		s.destroy(m)
	}
	s.writeOff(machines...)
	s.setStanding(member.Active, machines...)
	for _, m := range machines {
		m.start()
	}
}

// awaitHeld gives the one of two unmounted machines that may not join.
func (s *stage) awaitHeld(pair ...*machine) (held *machine) {
	s.await(progressWithin, func() string {
		i := slices.IndexFunc(pair, func(m *machine) bool { return m.status().Held != "" })
		if i < 0 || !pair[1-i].status().Ready {
			return "one node should be held, and the other ready"
		}
		held = pair[i]
		return ""
	})
	return held
}

var _ = disksStories.tell(
	story{"two voters of three start without their volumes", strict, func(s *stage) {
		s.putEverywhere()
		mounts := []func(){s.owner.startUnmounted(), s.a.startUnmounted()}
		held := s.awaitHeld(s.owner, s.a)
		problems := fmt.Sprint(plainStatus(s.statusAt(s.b)).Problems)
		if !strings.Contains(problems, s.g.String()) || !strings.Contains(problems, "--lose-groups "+held.Name) {
			s.failf("status says %s", problems)
		}
		s.mustRefuseOne("lose their majority", s.removeDead(s.b, held))
		for _, mount := range mounts {
			mount()
		}
	}, []string{"a new disk takes its name unasked", "an empty disk answers for the last"}},

	story{"a node waits for its volume, and the groups that can do without it are repaired", strict, func(s *stage) {
		needy := s.g
		s.g = s.addGroup(strict.function, strict.level)
		s.mustWriteAt(s.a, progressWithin)
		s.settleOn(s.c, s.a, s.b)
		s.destroy(s.owner)
		mount := s.a.startUnmounted()
		s.a.crash()
		s.owner.start()
		s.await(progressWithin, func() string { return unless(s.owner.status().Ready, "the first node isn't let in") })
		s.a.start()
		s.pass(45 * time.Second)
		if info, err := s.inspect(s.b, s.g); err != nil || slices.Contains(info.Replicas, s.a.Name) {
			s.failf("a group still counts on a node that is held: %+v, %v", info, err)
		}
		s.g = needy
		mount()
	}, []string{"a held node passes for up"}},

	story{"two regionals of three start without their volumes, and no machine boots", strict, func(s *stage) {
		s.remember()
		mounts := []func(){s.byName["r1"].startUnmounted(), s.byName["r2"].startUnmounted()}
		s.pass(3 * time.Second)
		for _, mount := range mounts {
			mount()
		}
	}, []string{"an empty store moves the watermark"}},

	story{"a voter is given up, and another is then exposed as old before the repair", strict, func(s *stage) {
		old := s.a.disk.afterCrash(0)
		g := s.countOn(call.Strict, s.owner, s.a, s.b)
		s.a.crash()
		s.destroy(s.owner)
		s.writeOff(s.owner)
		s.putBack(s.a, old)
		s.await(progressWithin, func() string {
			return unless(s.a.process != nil && strings.Contains(s.a.status().Held, g.String()), "the node that has set its disk aside isn't held")
		})
		s.mustRecover(g.Group, service.Recovery{}, service.NotRecovered, s.a.Name+" may hold later writes")
		s.writeOff(s.a)
		s.mustRecover(g.Group, service.Recovery{}, service.WasRecovered, "")
		s.reinstate(s.owner, s.a)
		s.addOne(g, s.machines...)
	}, nil},

	story{"two voters of three are down, and get plain removals", strict, func(s *stage) {
		s.owner.crash()
		s.a.crash()
		s.owner.oldDisk = true
		s.setStanding(member.Removed, s.owner)
		for _, standing := range []member.Standing{member.Removed, member.RemovedDrained} {
			err := s.command(s.b, func(at *node.Node, done func(*call.Error)) { at.SetStanding(s.a.Name, standing, done) })
			if err == nil || err.Code != call.Conflict {
				s.failf("a removal that takes a majority gives %v", err)
			}
		}
		s.reinstate(s.owner)
	}, []string{"a plain removal skips the gate"}},

	story{"a domain's edges are wiped together, while other edges are out", strict, func(s *stage) {
		s.annex("far")
		far := s.machines[len(s.machines)-16:]
		s.isolate(far[0])
		far[1].crash()
		for _, m := range append(far[2:12:12], s.a) {
			s.destroy(m)
			m.start()
		}
		s.await(10*time.Second, func() string {
			return unless(!slices.ContainsFunc(append(far[2:12:12], s.a), func(m *machine) bool { return !m.status().Ready }), "a wiped node isn't let in")
		})
	}, nil},
)

func unless(holds bool, complaint string) string {
	if holds {
		return ""
	}
	return complaint
}
