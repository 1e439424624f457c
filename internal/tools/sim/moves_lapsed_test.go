package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/history"
	"tagalong/internal/wire"
)

func (s *stage) setStanding(standing member.Standing, machines ...*machine) {
	for _, m := range machines {
		s.await(progressWithin, func() string {
			if err := s.command(s.byName["r1"], func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, standing, done) }); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

// loseInTurn wipes disks one at a time, as the assumptions allow.
func (s *stage) loseInTurn(machines ...*machine) {
	for _, m := range machines {
		m.replaceDisk(newDisk())
		m.start()
		s.pass(time.Second)
		s.await(repairWithin, s.weakness)
	}
}

// keepInTheDark lets a machine hear nothing of the catalog, or of where groups are.
func (s *stage) keepInTheDark(m *machine) (lift func()) {
	return s.drop(anyone, m, wire.Changes, wire.Owners, wire.Hint)
}

// bearUnlisted has the stage's group born on most of its first voters, unknown to the others and to the directory. It gives those voters.
func (s *stage) bearUnlisted(voters []*machine) (holders []*machine) {
	edgesFirst := slices.DeleteFunc(slices.Clone(voters), func(m *machine) bool { return m.Kind == member.Regional })
	holders = edgesFirst[:len(voters)/2+1]
	s.isolate(holders...)
	s.stranger().must(s.put(), holders[0], progressWithin)
	return holders
}

func (s *stage) mustNotListAsWhole(entry *machine) {
	for range 2 { // before the holders are known to be down, and after
		if names, err := s.list(entry); err == nil && !slices.Contains(names, s.g.Name) {
			s.failf("the list claims to be whole: %q", names)
		} else if !slices.Contains(names, s.groups[0].Name) {
			s.failf("the list leaves out what is known: %q, %v", names, err)
		}
	}
}

// birthplaces counts those on the disk of a regional.
func (w *world) birthplaces() (n int) {
	w.machines[0].disk.keys.Scan(func(key string, _ []byte) bool {
		if key[0] == env.SlotSpace && strings.HasPrefix(key[env.SlotPrefixBytes:], "ap") {
			n++
		}
		return true
	})
	return n
}

// The function "fickle" is kv at whichever level it is deployed.
func deployFickle(level call.Level) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) {
		manifest := functions["kv"].manifest()
		manifest.Level = level
		at.Deploy("fickle", function.Code{Module: "release" + level.String(), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// mustHaveItsFunctionsLevel calls a group of fickle, first at one entry, and then heals.
func (s *stage) mustHaveItsFunctionsLevel(entry *machine, name string) {
	request := invoking(call.Group{Function: "fickle", Name: name}, "dump", "{}", "")
	s.callAt(entry, request)
	s.heal()
	s.await(progressWithin, s.weakness)
	deployed := ask(s.d.process, (*node.Node).Functions)
	deployed = slices.DeleteFunc(slices.Clone(deployed), func(d function.Deployment) bool { return d.Name != "fickle" })
	if reply, want := s.callAt(s.d, request), deployed[len(deployed)-1].Manifest.Level; reply.Level != want {
		s.failf("the function is %s, and its group gives %s: %v", want, reply.Level, reply.Err)
	}
}

var _ = movesStories.tell(
	story{"a message is sent to a name whose disks were lost while it was unused", posting, func(s *stage) {
		sender := s.g
		voters := s.spare(s.c)
		to := s.g
		s.g = sender
		s.loseInTurn(voters[:1+s.rand.IntN(len(voters))]...)
		s.mail(to, argument{})
		s.await(progressWithin, func() string {
			if !s.post.ran[to.Name+" got/"+sender.Name] {
				return "the message doesn't arrive"
			}
			return ""
		})
	}, []string{"lapsed name is never born"}},

	story{"a name lapses while the only holder of its group is out", strict, func(s *stage) {
		holders := s.bearUnlisted(s.spareOnThree())
		holders[1].crash()
		holders[0].replaceDisk(newDisk())
		s.undo[len(s.undo)-1]()
		holders[0].start()
		s.pass(3 * time.Second)
		for range 3 {
			s.do(s.c, s.dump())
		}
	}, []string{"lapsed name is born again beside a silent voter"}},

	story{"a name lapses, and one of its other nodes goes out after the repair", strict, func(s *stage) {
		voters := s.spareOnThree()
		s.loseInTurn(voters[0])
		s.pass(5 * time.Second)
		voters[1+s.rand.IntN(2)].crash()
		s.mustWriteAt(s.c, failOverWithin)
	}, nil},

	story{"a name loses one of five disks, and two more of its nodes go out after the repair", strict, func(s *stage) {
		voters := s.spareOn(s.owner, s.a, s.d, s.c, s.b)
		s.loseInTurn(s.d)
		s.pass(5 * time.Second)
		s.isolate(voters[:2]...)
		s.mustWriteAt(s.byName["r1"], failOverWithin)
	}, nil},

	story{"a name loses one of five disks while another of its nodes is out", strict, func(s *stage) {
		s.spareOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(time.Second)
		s.isolate(s.c)
		s.d.replaceDisk(newDisk())
		s.d.start()
		s.pass(2 * time.Second)
		s.mustWriteAt(s.byName["r1"], failOverWithin)
	}, nil},

	story{"a name loses one of five disks while the other two that hold its group are out", strict, func(s *stage) {
		holders := s.bearUnlisted(s.spareOn(s.a, s.d, s.c, s.byName["r1"], s.b))
		holders[1].crash()
		holders[2].crash()
		holders[0].replaceDisk(newDisk())
		s.undo[len(s.undo)-1]()
		holders[0].start()
		s.pass(3 * time.Second)
		for range 3 {
			s.do(s.owner, s.dump())
		}
	}, nil},

	story{"an entry hasn't heard that a name has lapsed, and been born elsewhere", strict, func(s *stage) {
		voters := s.spareOnThree()
		s.keepInTheDark(s.d)
		s.setStanding(member.Draining, voters[:2]...)
		apart := s.isolate(s.d) // so that it gets no voter
		s.stranger().must(s.put(), s.byName["r1"], progressWithin)
		apart()
		s.pass(time.Second)
		s.do(s.d, s.dump())
		s.setStanding(member.Active, voters[:2]...)
	}, []string{"voter takes the entry's word for a minted name"}},

	story{"a removed node lives on, and bears a name that has been born elsewhere", strict, func(s *stage) {
		s.spareOnThree()
		back := s.isolate(s.owner)
		s.records = append(s.records, history.Record{DiskLoss: &history.DiskLoss{Node: s.owner.Name, Start: history.Time(s.now), End: history.Time(time.Hour)}})
		s.owner.oldDisk = true // so it may give it up
		s.setStanding(member.Removed, s.owner)
		s.stranger().must(s.put(), s.c, progressWithin)
		s.drop(anyone, s.owner, wire.Changes, wire.Owners, wire.Hint, wire.Answer, wire.Offer)
		back()
		for range 3 {
			s.do(s.owner, s.dump())
		}
		s.setStanding(member.Active, s.owner)
	}, []string{"retired disk is heard"}},

	story{"a name's first owner sets out to move it before any write has committed, and is lost", strict, func(s *stage) {
		s.spareOnThree()
		for _, m := range []*machine{s.a, s.b} {
			s.drop(s.owner, m)
		}
		s.hush(s.owner)
		s.begin(s.owner, s.put())
		s.pass(10 * ms)
		s.voter(s.g, s.owner, s.c, s.d, s.byName["r1"], s.byName["r2"])
		s.pass(time.Second)
		s.owner.replaceDisk(newDisk())
		s.heal()
		s.pass(3 * time.Second)
		s.stranger().must(s.put(), s.c, progressWithin)
	}, []string{"unborn group enlists voters"}},

	story{"a name is first used, by cut-off nodes, after its birthplace has been forgotten", strict, func(s *stage) {
		voters := s.spare(s.c)
		for _, skew := range []time.Duration{2 * time.Hour, 4 * time.Hour, 0} { // so eras pass, and the name is young
			s.jump(skew)
			s.pass(10 * time.Second)
		}
		if n := s.birthplaces(); n > 0 {
			s.failf("the root still has %d birthplaces", n)
		}
		holders := slices.DeleteFunc(voters, func(m *machine) bool { return m.Kind == member.Regional })
		s.isolate(holders...)
		if reply := s.replyTo(holders[0], s.put()); reply.Err == nil {
			s.mustNotListAsWhole(s.byName["r1"])
		}
	}, []string{"name of a past era is born unlisted"}},

	story{"a list is made while all that hold a newborn group are out", strict, func(s *stage) {
		s.bearUnlisted(s.spare(s.c))
		s.mustNotListAsWhole(s.byName["r1"])
	}, []string{"list does without a quorum of first voters"}},

	story{"a list is made while one holder of a newborn group is out, and the other has gone back", strict, func(s *stage) {
		voters := s.spare(s.c)
		s.pass(time.Second)
		before := map[*machine]*disk{}
		for _, m := range voters {
			before[m] = m.disk.afterCrash(0)
		}
		holders := s.bearUnlisted(voters)
		s.undo[len(s.undo)-1]()
		for _, m := range holders {
			m.crash()
		}
		holders[1].replaceDisk(before[holders[1]])
		holders[1].start()
		s.pass(3 * time.Second)
		s.mustNotListAsWhole(s.byName["r1"])
	}, []string{"old disk answers a roll call"}},

	story{"a list is made while one node is out, long after its neighbour lost a disk", strict, func(s *stage) {
		voters := s.spare(s.c)
		s.loseInTurn(voters[:len(voters)/2]...)
		s.pass(5 * time.Second)
		voters[len(voters)/2].crash()
		if names, err := s.list(voters[0]); err != nil {
			s.failf("the list is %q: %v", names, err)
		}
	}, []string{"birthplace outlasts its disks"}},

	story{"an entry hasn't heard that a function's level has changed", strict, func(s *stage) {
		s.demand("deploy", deployFickle(call.Causal))
		s.keepInTheDark(s.c)
		if err := s.command(s.a, deployFickle(call.Strict)); err != nil {
			s.failf("the deploy fails: %v", err)
		}
		s.mustHaveItsFunctionsLevel(s.c, "g")
	}, []string{"shard takes the entry's word for a level"}},

	story{"a group is born while its function's level changes", strict, func(s *stage) {
		early := call.Group{Function: "fickle", Name: "g"} // in the list
		for directory.Parent(state.GroupOf(early)) != directory.Shard(0) {
			early.Name = strconv.Itoa(s.unique())
		}
		s.demand("deploy", deployFickle(call.Causal))
		s.b.process.post(func() { deployFickle(call.Strict)(s.b.process.node, func(*call.Error) {}) })
		s.pass(s.upTo(1200 * ms))
		s.callAt(s.c, invoking(early, "dump", "{}", ""))
		s.pass(2 * time.Second)
		s.mustHaveItsFunctionsLevel(s.c, early.Name)
	}, []string{"birth ignores a notice", "level changes after its notice is withdrawn"}},

	story{"a function's level is changed while the first voters of a name hear nothing", strict, func(s *stage) {
		s.demand("deploy", deployFickle(call.Causal))
		name := s.mint(s.c, "fickle")
		s.pass(time.Second)
		for _, m := range []*machine{s.owner, s.a, s.c, s.d} {
			s.drop(anyone, m, wire.Changes, wire.Answer, wire.Offer)
		}
		_ = s.command(s.b, deployFickle(call.Strict)) // it may be refused
		s.mustHaveItsFunctionsLevel(s.c, name)
	}, []string{"level changes though a node has had no notice", "roll call is answered by an old catalog"}},

	story{"a name is first used after its function's level has changed", strict, func(s *stage) {
		s.demand("deploy", deployFickle(call.Causal))
		name := s.mint(s.c, "fickle")
		s.demand("deploy", deployFickle(call.Strict))
		s.mustHaveItsFunctionsLevel(s.c, name)
	}, nil},

	story{"the node that is changing a function's level dies", strict, func(s *stage) {
		s.demand("deploy", deployFickle(call.Causal))
		s.b.process.post(func() { deployFickle(call.Strict)(s.b.process.node, func(*call.Error) {}) })
		s.pass(s.upTo(300 * ms))
		s.b.crash()
		s.pass(time.Second)
		if reply := s.callAt(s.a, invoking(call.Group{Function: "fickle", Name: "g"}, "dump", "{}", "")); reply.Err != nil {
			s.failf("a birth fails: %v", reply.Err)
		}
		s.mustHaveItsFunctionsLevel(s.a, "g")
	}, nil},
)
