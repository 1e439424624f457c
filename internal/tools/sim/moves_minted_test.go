package sim

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// spare makes the stage's group one whose name a machine has just minted. It gives the first voters.
func (s *stage) spare(at *machine) (voters []*machine) {
	s.g = s.addNamed(call.Group{Function: s.g.Function, Name: s.mint(at, s.g.Function)}, functions[s.g.Function].level)
	birth, _ := minted.Parse(state.GroupOf(s.g.Group))
	for _, voter := range birth.Voters {
		voters = append(voters, s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return member.IDOf(m.Name) == voter.Node })])
	}
	return voters
}

// spareOnThree is spare as if the planner had chosen the stage's owner, a and b.
func (s *stage) spareOnThree() []*machine { return s.spareOn(s.owner, s.a, s.b) }

func (s *stage) spareOn(voters ...*machine) []*machine {
	birth, _ := minted.Parse(state.Group("kv/" + s.mint(s.owner, "kv")))
	birth.Voters = nil
	for _, m := range voters {
		birth.Voters = append(birth.Voters, state.VoterID{Node: member.IDOf(m.Name), Incarnation: 1})
	}
	s.demand("record", func(at *node.Node, done func(*call.Error)) { at.AddBirthplace("kv", birth.Voters, done) })
	key := ask(s.owner.process, func(n *node.Node) []byte { return n.Setting("mint-key") })
	s.g = s.addNamed(birth.Name(key, "kv", "g").Public(), call.Strict)
	return voters
}

// hush loses the calls of some machines, and so keeps the directory from hearing what they know.
func (s *stage) hush(machines ...*machine) (lift func()) {
	return s.once(s.sever(&cut{only: kindsOf(wire.Call, wire.Consultation), blocks: func(from, to *machine) bool {
		return slices.Contains(machines, from) && to.Kind == member.Regional
	}}))
}

func (s *stage) list(at *machine) (names []string, err *call.Error) {
	for cursor, more := "", true; more && err == nil; more = cursor != "" {
		err = s.command(at, func(n *node.Node, done func(*call.Error)) {
			n.List(s.g.Function, cursor, service.LivingGroups, func(page []string, next string, err *call.Error) {
				names, cursor = append(names, page...), next
				done(err)
			})
		})
	}
	return names, err
}

// forgetEveryWitness has a group born on two voters and moved, with the third out of reach throughout. The first then loses its disk,
// which had the only stored count about the second and the only news for the third. The second goes back to before the birth.
func forgetEveryWitness(s *stage, secondStays bool) {
	voters := s.spareOn(s.owner, s.a, s.d)
	first, second, third := voters[0], voters[1], voters[2]
	s.pass(time.Second)
	before, back := second.disk.afterCrash(0), s.isolate(third)
	strangers := s.once(s.sever(&cut{blocks: func(from, to *machine) bool {
		return from == second && to != first || to == second && from != first
	}}))
	s.stranger().must(s.put(), first, progressWithin)
	next := []*machine{s.c, s.b, s.byName["r1"]}
	if secondStays {
		next[1] = second
	}
	for _, owner := range []*machine{first, next[0]} {
		s.await(progressWithin, func() string {
			s.voter(s.g, owner, next[1], next[2])
			s.pass(300 * ms)
			if voter := owner.disk.voterOf(s.g.Group); voter == nil || voter.Unsettled() {
				return "the group doesn't move"
			}
			return s.staleDirectory(s.g, []string{owner.Name, next[1].Name, next[2].Name})
		})
	}
	s.pass(time.Second)
	second.crash()
	first.replaceDisk(newDisk())
	first.start()
	s.pass(3 * time.Second)
	strangers()
	apart := s.once(s.sever(&cut{blocks: func(from, to *machine) bool {
		return slices.Contains(voters[1:], from) && to == next[0] || slices.Contains(voters[1:], to) && from == next[0]
	}}))
	s.drop(anyone, third, wire.Release, wire.Changes, wire.Answer, wire.Offer, wire.Hint, wire.Owners) // or it would know better
	second.replaceDisk(before)
	second.start()
	back()
	s.pass(time.Second)
	first.crash()
	for _, entry := range []*machine{third, second, third} {
		s.do(entry, s.dump())
	}
	apart()
}

var _ = movesStories.tell(story{"a minted name is called where the directory has yet to hear of it", strict, func(s *stage) {
	voters := s.spareOnThree()
	s.hush(voters[:2]...)
	s.isolate(s.b)
	s.stranger().must(s.put(), s.owner, progressWithin)
	s.drop(s.c, s.owner)
	s.drop(s.c, s.a)
	s.sleep(20 * time.Minute) // so that entries ask the directory first
	for range 3 {
		s.do(s.c, s.put())
	}
	s.do(s.c, s.dump())
}, []string{"directory's miss makes another group of a minted name"}},

	story{"a minted name is called at a node that has yet to learn the key", strict, func(s *stage) {
		s.drop(anyone, s.c, wire.Changes)
		voters := s.spareOnThree()
		s.hush(voters[:2]...)
		s.stranger().must(s.put(), voters[0], progressWithin)
		s.do(s.c, s.dump())
	}, []string{"name is taken as chosen for want of the key"}},

	story{"a name is minted by another cluster", strict, func(s *stage) {
		s.mint(s.owner, "kv")
		foreign := minted.Birth{Level: call.Strict, Voters: []state.VoterID{{Node: 1, Incarnation: 1}, {Node: 2, Incarnation: 1}, {Node: 3, Incarnation: 1}}}
		s.g = s.addNamed(foreign.Name([]byte("its key"), "kv", "g").Public(), call.Strict)
		s.stranger().must(s.put(), s.c, progressWithin)
	}, []string{"any name passes for minted"}},

	story{"a minted group is left alone after its first call", strict, func(s *stage) {
		voters := s.spareOnThree()
		s.stranger().must(s.put(), voters[0], progressWithin)
		s.restart(voters[0])
		s.await(progressWithin, func() string {
			return s.staleDirectory(s.g, []string{voters[0].Name, voters[1].Name, voters[2].Name})
		})
	}, []string{"minted group is taken for listed"}},

	story{"a minted group is listed at once, though its owner has died", strict, func(s *stage) {
		voters := s.spareOnThree()
		s.hush(voters[0])
		s.stranger().must(s.put(), voters[0], progressWithin)
		voters[0].crash()
		if names, err := s.list(s.c); !slices.Contains(names, s.g.Name) {
			s.failf("the list is %q: %v", names, err)
		}
	}, []string{"list has no roll call", "only the first lane answers a roll call"}},

	story{"a first voter forgets a minted group that has left it, and no witness is left", strict, func(s *stage) {
		forgetEveryWitness(s, false)
	}, nil},

	story{"two first voters forget a minted group that has left them", strict, func(s *stage) {
		s.settleOn(s.b, s.byName["r1"], s.byName["r2"])
		s.spareOn(s.owner, s.a, s.d)
		s.pass(time.Second)
		copies := []*disk{s.owner.disk.afterCrash(0), s.a.disk.afterCrash(0)}
		s.isolate(s.d)
		s.stranger().must(s.put(), s.owner, progressWithin)
		s.moveOff(s.a, s.c, s.b, s.byName["r1"])
		s.leaveOnly(s.owner, s.a, s.d)
		s.blind = true
		s.a.crash()
		s.putBack(s.owner, copies[0])
		s.putBack(s.a, copies[1])
		for range 4 {
			s.do(s.d, s.dump())
			s.d.campaign(s.g)
		}
	}, []string{"old disk bears a minted name again"}},

	story{"a first voter forgets a minted group that has kept it, and no witness is in reach", strict, func(s *stage) {
		forgetEveryWitness(s, true)
	}, []string{"vetted voter joins an earlier config"}},

	story{"a name is first used when two of its nodes have been drained", strict, func(s *stage) {
		voters := s.spareOnThree()
		s.setStanding(member.Draining, voters[:2]...)
		s.await(repairWithin, s.weakness)
		s.stranger().must(s.put(), s.c, progressWithin)
		if voters[0].disk.voterOf(s.g.Group) != nil || voters[1].disk.voterOf(s.g.Group) != nil {
			s.failf("the group was born on nodes that may be removed together")
		}
		s.setStanding(member.Active, voters[:2]...)
	}, []string{"minted name is born on drained nodes"}},

	story{"a name is first used when one of its nodes has been drained", strict, func(s *stage) {
		voters := s.spareOnThree()
		s.nemesis.drained = voters[1]
		s.demand("draining", func(at *node.Node, done func(*call.Error)) { at.SetStanding(voters[1].Name, member.Draining, done) })
		s.await(repairWithin, s.weakness)
		s.stranger().must(s.put(), voters[0], progressWithin)
		s.pass(time.Second)
		s.await(repairWithin, func() string {
			if voters[1].disk.voterOf(s.g.Group) != nil {
				return "the drained node keeps a voter"
			}
			return ""
		})
	}, nil},

	story{"a name is first used between the losses of two of its disks", strict, func(s *stage) {
		voters := s.spareOnThree()
		for _, m := range voters[1:] {
			m.replaceDisk(newDisk())
			m.start()
			s.pass(time.Second)
			s.await(repairWithin, s.weakness)
			if m == voters[1] {
				voters[2].crash()
				s.callAt(voters[0], invoking(s.g.Group, "dump", "{}", ""))
			}
		}
	}, []string{"minted name is born with no disk to spare"}},

	story{"a name is first used after every node has restarted", strict, func(s *stage) {
		s.spareOnThree()
		for _, m := range s.machines {
			s.restart(m)
		}
		s.stranger().must(s.put(), pick(s.rand, s.machines...), progressWithin)
	}, nil},
)

// A seed's groups are born once, and mostly before its first fault. These takes crowd the faults around a birth,
// and go on calling with no token from entries that may have no route.
func TestAMintedNameIsBornAmidFaults(t *testing.T) {
	t.Parallel()
	for _, kind := range []groupKind{strict, {"score", call.Bounded}, {"presence", call.Causal}} {
		t.Run(kind.level.String(), func(t *testing.T) {
			t.Parallel()
			for seed := *firstTake; seed < *firstTake+2**takes; seed++ {
				if failure := (story{kind: kind, play: bearAmidFaults}).take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}

func bearAmidFaults(s *stage) {
	voters := s.spare(pick(s.rand, s.machines...))
	if s.chance(0.2) {
		s.sleep(20 * time.Minute)
	}
	s.groups = s.groups[len(s.groups)-1:]
	s.faults = []string{"crash", "restart", "power cut", "pause", "stall, then crash", "isolate", "mute", "partition", "hold messages", "step clock", "reseat", "reseat", "move", "usurp", "wipe", "old disk"}
	s.length, s.faultGap, s.faultLength, s.aim = 3*time.Second, between(s.rand, 30*ms, 500*ms), between(s.rand, 30*ms, 2*time.Second), s.rand.Float64()
	s.nemesis.begin(s.world)
	for range s.rand.IntN(3) {
		s.nemesis.strike(pick(s.rand, s.faults...), pick(s.rand, voters...))
	}
	for gap := ms; s.now < s.nemesis.until; gap = min(2*gap, 200*ms) {
		s.begin(pick(s.rand, s.machines...), s.stranger().invent(s.g, s.chance(0.6)))
		s.pass(s.upTo(gap))
	}
	s.nemesis.heal()
}

func TestADeletedMintedNameStaysDeleted(t *testing.T) {
	t.Parallel()
	s := story{kind: strict, play: func(s *stage) {
		kept := s.groups
		voters := s.spareOnThree()
		s.groups = kept
		back := s.isolate(voters[2])
		s.stranger().must(s.put(), voters[0], progressWithin)
		s.demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(s.g.Group, done) })
		s.pass(time.Second)
		voters[0].replaceDisk(newDisk()) // with its word for the third voter
		back()
		for _, m := range s.machines {
			s.restart(m)
		}
		s.await(progressWithin, s.weakness)
		for _, m := range s.machines {
			if reply := s.callAt(m, invoking(s.g.Group, "dump", "{}", "")); reply.Err == nil || reply.Err.Code != call.NotFound {
				s.failf("%s answers %s: %v", m.Name, reply.Result, reply.Err)
			}
		}
		s.await(repairWithin, func() string { return s.needlessVoter(s.g, nil) })
	}}
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := s.take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func TestAMintedBirthNeedsNoDirectory(t *testing.T) {
	t.Parallel()
	w := newWorld(calm(smallCity(city.Far, 3, 3, 15, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	s := &stage{world: w}
	failure := w.try(func() {
		w.found()
		s.g = w.addGroup("kv", call.Strict)
		entry := w.byName["e7"]
		s.pass(6000 * ms)
		s.spare(entry)
		s.hush(w.machines...)
		reply := outcome(w, func(then func(call.Reply)) { s.stranger().attempt(s.put(), entry, time.Second, then) })
		if reply.Err != nil || reply.Path != 0 || reply.Node != entry.Name {
			w.failf("the first call gets %+v", reply)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

// Times are the simulator's, from the entry and back. -v prints them.
func TestAMintedBirthTakesNoLongerThanAWrite(t *testing.T) {
	t.Parallel()
	p := calm(smallCity(city.Far, 3, 3, 27, 1))
	p.syncTime = 2 * ms
	s, took := &stage{world: newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}, map[string][]time.Duration{}
	put := func(what string, entry *machine) {
		s.pass(s.upTo(400 * ms))
		op := s.stranger().must(s.put(), entry, progressWithin)
		took[what] = append(took[what], time.Duration(op.End-op.Start))
	}
	failure := s.try(func() {
		s.found()
		s.pass(6000 * ms)
		for range 100 {
			entry := s.machines[3+s.rand.IntN(27)]
			s.g = s.addGroup("kv", call.Strict)
			s.stranger().must(s.put(), entry, progressWithin) // which bears a shard too
			for name := s.g.Group; ; {
				if name.Name = strconv.Itoa(s.unique()); directory.Parent(state.GroupOf(name)) == directory.Parent(state.GroupOf(s.g.Group)) {
					s.g = s.addNamed(name, call.Strict)
					break
				}
			}
			entry = s.machines[3+s.rand.IntN(27)]
			put("chosen", entry)
			put("later", entry)
			s.spare(entry)
			put("minted", entry)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
	for what, times := range took {
		slices.Sort(times)
		t.Logf("%s: best %v, median %v, worst %v", what, times[0], times[50], times[99])
	}
	if birth, write := took["minted"][50], took["later"][50]; birth > write+ms/2 {
		t.Errorf("a birth takes %v, and a write %v", birth, write)
	}
}
