package sim

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// bare takes off the prefix that the function gives its keys.
func bare(key string) string { return strings.TrimLeft(key, "abcdefghijklmnopqrstuvwxyz/") }

// stored gives the key under which a slot holds what a put wrote.
func (s *stage) stored(d *disk, slot state.Slot, put *request) string {
	for _, key := range d.keysUnder(append(slotPrefix(slot), 'a')) {
		if bare(key[len(slotPrefix(slot))+1:]) == put.arg.Key {
			return key
		}
	}
	s.failf("slot %d lacks the key %q", slot, put.arg.Key)
	return ""
}

// lose takes what a put wrote out of a machine's replica, beneath any node that runs there.
func (s *stage) lose(m *machine, put *request) {
	m.disk.keys.Delete(s.stored(m.disk, m.disk.voterOf(s.g.Group).Slot, put))
	m.spoilt = true
}

// putEverywhere makes a write, and lets it reach every disk.
func (s *stage) putEverywhere() *request {
	put := s.put()
	s.do(s.owner, put)
	s.pass(time.Second)
	return put
}

// makeLarge makes the group take many turns to check.
func (s *stage) makeLarge() {
	for range 12 {
		put := s.put()
		put.arg.Value = new(strings.Repeat("x", 64<<10))
		s.do(s.owner, put)
	}
}

// awaitMended waits until every replica of the group is sound again. No disk may be given up for that.
func (s *stage) awaitMended() {
	s.await(progressWithin, func() string {
		for _, m := range s.machines {
			if voter := m.disk.voterOf(s.g.Group); voter != nil && voter.Header.Exists() && state.Sum(voter.Slot.In(m.disk)) != voter.Header.Checksum {
				return m.Name + " still has its damaged replica"
			}
		}
		return s.weakness()
	})
	if s.stats["disks condemned"] > 0 {
		s.failf("a disk was given up for one replica")
	}
}

// awaitCopiedAgain is for a replica that stays on its machine.
func (s *stage) awaitCopiedAgain(m *machine, damaged state.Slot) {
	s.await(progressWithin, func() string {
		if voter := m.disk.voterOf(s.g.Group); len(m.disk.keysUnder(slotPrefix(damaged))) > 0 || voter == nil || voter.Header.Version == 0 {
			return "the damaged replica has not been replaced"
		}
		return s.weakness()
	})
}

func ownerLosesAKey(s *stage) {
	put := s.putEverywhere()
	s.owner.crash()
	s.lose(s.owner, put)
	s.owner.start()
	s.do(s.owner, s.dump())
	s.awaitMended()
}

func exportDamaged(s *stage) {
	put := s.putEverywhere()
	s.lose(s.owner, put)
	s.await(progressWithin, func() string {
		keys, err := s.exportedKeys()
		if err == nil && !slices.ContainsFunc(keys, func(ch state.Change) bool { return ch.Key[0] == 'a' && bare(ch.Key[1:]) == put.arg.Key }) {
			s.failf("the archive lacks a key")
		} else if err != nil {
			return err.Error()
		}
		return ""
	})
	s.awaitMended()
}

var _ = disksStories.tell(
	story{"an owner restarts with a key missing", strict, ownerLosesAKey, []string{"loaded replica isn't checked"}},

	story{"the owner of a large group restarts with its last key missing", strict, func(s *stage) {
		s.makeLarge()
		ownerLosesAKey(s)
	}, nil},

	story{"a write reaches a large replica in the middle of its check", strict, func(s *stage) {
		s.makeLarge()
		put := s.putEverywhere()
		s.a.crash()
		s.lose(s.a, put)
		s.drop(s.a, s.owner, wire.Inquiry)
		inquire := s.delay(s.a, s.b, wire.Inquiry, s.a.start)
		resume, sound := s.b.pause(), s.b.disk.voterOf(s.g.Group).Slot
		inquire()
		s.pass(5 * ms)
		first := s.put()
		first.arg.Key = "0"
		s.begin(s.owner, first)
		s.pass(50 * ms)
		resume()
		if s.pass(time.Second); s.b.disk.voterOf(s.g.Group).Slot != sound {
			s.failf("a sound replica was taken for damaged")
		}
	}, []string{"replica votes while it is checked"}},

	story{"a large group is checked at every voter at once", strict, func(s *stage) {
		s.makeLarge()
		s.pass(time.Second)
		for _, m := range s.machines {
			s.restart(m)
		}
		s.stranger().mustSave(s.put())
	}, nil},

	story{"an owner restarts with a request's record missing, and the request is repeated", strict, func(s *stage) {
		add := s.add(0)
		s.do(s.owner, add)
		s.pass(time.Second)
		s.owner.crash()
		damaged := s.owner.disk.voterOf(s.g.Group).Slot
		for _, key := range s.owner.disk.keysUnder(append(slotPrefix(damaged), 'u')) {
			s.owner.disk.keys.Delete(key)
		}
		s.owner.replaceDisk(s.owner.disk)
		s.owner.start()
		s.do(s.owner, add)
		s.awaitCopiedAgain(s.owner, damaged)
		s.settleOn(s.owner, s.a, s.b)
		s.do(s.owner, add)
	}, nil},

	story{"a follower loses the record of a write that only the owner shares, which is then cut off", strict, func(s *stage) {
		s.drop(s.owner, s.b)
		s.putEverywhere()
		s.a.crash()
		s.a.disk.keys.Delete(s.a.disk.keysUnder(append(slotPrefix(s.a.disk.voterOf(s.g.Group).Slot), 'u'))[0])
		s.drop(s.owner, s.a, wire.Update, wire.Prepare)
		s.a.start()
		s.pass(time.Second)
		s.isolate(s.owner)
		s.standAndRead(s.b)
	}, []string{"an emptied voter takes back its votes"}},

	story{"an owner loses the record of a write that it alone holds, and has claimed", strict, func(s *stage) {
		s.putEverywhere()
		heard := s.drop(s.owner, anyone, wire.Update)
		s.begin(s.owner, s.put())
		s.pass(50 * ms)
		s.owner.crash()
		s.b.crash()
		s.a.crash()
		heard()
		s.owner.disk.keys.Delete(s.owner.disk.keysUnder(append(slotPrefix(s.owner.disk.voterOf(s.g.Group).Slot), 'u'))[0])
		s.drop(anyone, anyone, wire.Call) // so that only one voter has cause to stand
		for _, m := range []*machine{s.owner, s.a, s.b} {
			m.start()
		}
		s.pass(time.Second)
		s.await(progressWithin, func() string {
			if s.a.campaign(s.g); s.owner.disk.voterOf(s.g.Group).Header.Exists() {
				return ""
			}
			return "no voter can win"
		})
	}, []string{"an emptied voter's unconfirmed writes stand"}},

	story{"a damaged replica is never called", strict, func(s *stage) {
		put := s.putEverywhere()
		s.pass(10 * time.Second) // past the wakes that follow a move
		s.b.crashKeeping(len(s.b.disk.turnEnds))
		s.lose(s.b, put)
		s.b.start()
		s.awaitMended()
	}, []string{"idle replica isn't checked"}},

	story{"a replica that is never called restarts with a request's record missing", strict, restartIdleAndDamaged, []string{"an emptied voter waits for a write"}},

	story{"a replica of a minted name that is never called restarts with a key missing", strict, func(s *stage) {
		s.spareOn(s.c, s.a, s.b)
		s.stranger().must(s.put(), s.c, progressWithin)
		s.settleOn(s.owner, s.a, s.b)
		restartIdleAndDamaged(s)
	}, nil},

	story{"a replica goes back whole, on a disk that is otherwise up to date", strict, func(s *stage) {
		s.putEverywhere()
		old := s.a.disk.afterCrash(0)
		s.drop(s.owner, s.b)
		s.putEverywhere()
		s.a.crash()
		d := s.a.disk.afterCrash(0)
		for _, key := range append(d.keysUnder(slotPrefix(d.voterOf(s.g.Group).Slot)), string(keyspace.Voter.Key(s.g.String()))) {
			harms["stale"](s.world, d, old, key)
		}
		s.a.replaceDisk(d)
		s.a.start()
		s.pass(time.Second)
		loseOwner(s)
	}, []string{"census isn't checked"}},

	story{"a running owner loses a key, and its group moves", strict, func(s *stage) {
		s.lose(s.owner, s.putEverywhere())
		s.voter(s.g, s.c, s.d, s.b)
		s.pass(2 * time.Second)
		s.do(s.c, s.dump())
		s.awaitMended()
	}, []string{"snapshot isn't checked"}},

	story{"a running owner loses a key, and its group is exported", strict, func(s *stage) {
		exportDamaged(s)
	}, []string{"export isn't checked"}},

	story{"a running owner loses a key, and its group is exported in parts", strict, func(s *stage) {
		s.makeLarge()
		s.makeLarge()
		exportDamaged(s)
	}, nil},

	story{"a copy restarts with a key missing", causal, func(s *stage) {
		put := s.putEverywhere()
		s.useCopy(s.c)
		s.pass(3 * time.Second)
		s.c.crashKeeping(len(s.c.disk.turnEnds))
		record, _ := s.c.disk.Get(keyspace.Copy.Key(s.g.String()))
		var stored core.Mirror
		wire.MustDecode(record[1:], &stored) // after its level
		s.c.disk.keys.Delete(s.stored(s.c.disk, stored.Slot, put))
		s.c.start()
		s.pass(time.Second)
		s.useCopy(s.c)
	}, []string{"stored copy isn't checked"}},

	story{"every replica has the same fault, and all restart", strict, func(s *stage) {
		put, voters := s.putEverywhere(), []*machine{s.owner, s.a, s.b}
		var repairs []func()
		for _, m := range voters {
			m.crash()
			key := s.stored(m.disk, m.disk.voterOf(s.g.Group).Slot, put)
			value, _ := m.disk.keys.Delete(key)
			repairs = append(repairs, func() {
				m.crash()
				m.disk.keys.Set(key, value)
			})
		}
		s.heal()
		s.do(s.owner, s.dump())
		s.pass(5 * time.Second) // no disk may be given up meanwhile
		for _, repair := range repairs {
			repair()
		}
	}, []string{"shared fault empties every replica"}},
)

// ruin has some voters lose the same value, and restart.
func (s *stage) ruin(put *request, voters ...*machine) {
	for _, m := range voters {
		m.crash()
		s.lose(m, put)
	}
	s.heal()
	s.pass(5 * time.Second)
}

func (s *stage) deleteRuined() *call.Error {
	return s.command(s.b, func(at *node.Node, done func(*call.Error)) { at.Delete(s.g.Group, done) })
}

func (s *stage) mustDeleteRuined() {
	if err := s.deleteRuined(); err != nil {
		s.failf("the delete fails: %v", err)
	}
	s.groups = nil
	s.await(progressWithin, func() string {
		for _, m := range s.machines {
			if m.disk.voterOf(s.g.Group) != nil {
				return m.Name + " keeps its replica"
			}
		}
		return s.weakness()
	})
}

var _ = disksStories.tell(
	story{"every replica has the same fault, and the group is deleted", strict, func(s *stage) {
		s.ruin(s.putEverywhere(), s.owner, s.a, s.b)
		s.mustDeleteRuined()
	}, nil},

	story{"two replicas have the same fault, the third lags, and the group is deleted", strict, func(s *stage) {
		s.isolate(s.a)
		s.ruin(s.putEverywhere(), s.owner, s.b)
		s.mustDeleteRuined()
	}, nil},

	story{"one replica is damaged, the others are out, and a delete is tried", strict, func(s *stage) {
		put := s.putEverywhere()
		s.isolate(s.owner, s.a)
		s.b.crash()
		s.lose(s.b, put)
		s.b.start()
		if s.pass(5 * time.Second); s.deleteRuined() == nil {
			s.failf("one replica has deleted its group")
		}
		s.pass(progressWithin)
	}, []string{"one damaged replica ends its group"}},
)

// exportedKeys fetches every part of the group's archive.
func (s *stage) exportedKeys() (keys []state.Change, err *call.Error) {
	for previous := []byte(nil); ; {
		var data []byte
		err := s.command(s.c, func(at *node.Node, done func(*call.Error)) {
			got := func(part []byte, err *call.Error) {
				data = part
				done(err)
			}
			if previous == nil {
				at.Export(s.g.Group, got)
			} else {
				at.ContinueExport(s.g.Group, previous, got)
			}
		})
		if err != nil || data == nil {
			return keys, err
		}
		part, malformed := state.ParsePart(data)
		if malformed != nil {
			s.failf("%v", malformed)
		}
		keys, previous = append(keys, part.Keys...), data
	}
}

func restartIdleAndDamaged(s *stage) {
	s.putEverywhere()
	s.pass(10 * time.Second)
	s.b.crashKeeping(len(s.b.disk.turnEnds))
	damaged := s.b.disk.voterOf(s.g.Group).Slot
	s.b.disk.keys.Delete(s.b.disk.keysUnder(append(slotPrefix(damaged), 'u'))[0])
	s.b.start()
	s.awaitCopiedAgain(s.b, damaged)
}
