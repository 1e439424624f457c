package stolen

import (
	"encoding/binary"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// lie is a message that no sound node would send.
type lie struct {
	kind wire.Kind
	code func(*wire.Coder)
}

func (l *lie) Kind() wire.Kind { return l.kind }

func (l *lie) Code(c *wire.Coder) { l.code(c) }

// Bucket is the right one, or the lie would get no hearing.
func (l *lie) Bucket() wire.Bucket {
	c := wire.Reading(wire.Encode(l))
	switch l.kind {
	case wire.Vouch, wire.Changes:
		return 0
	case wire.Consultation:
		return liesNumber
	default:
		var group state.Group
		wire.String(&c, &group)
		return group.Bucket()
	}
}

const liesNumber = 1

// say has a stolen edge send a message, and lets it take effect.
func say(s *stage.Stage, thief, to *sim.Machine, msg wire.Message) {
	p := thief.Process
	p.Post(func() { p.Node.Links().Send(stage.ID(to), msg) })
	s.Pass(300 * ms)
}

// shown is a state of a disk, as its frames show it.
type shown struct {
	incarnation    uint32
	run, mark, tag uint64
}

func latestRun(m *sim.Machine) (latest shown) {
	for _, key := range m.Disk.KeysUnder(keyspace.Run.Start()) {
		value, _ := m.Disk.Keys.Get(key)
		if mark := binary.BigEndian.Uint64(value); mark > latest.mark {
			run, _ := keyspace.Split([]byte(key))
			latest = shown{incarnation: 1, run: run, mark: mark}
		}
	}
	return latest
}

func falseVouch(toRun uint64, storedCount, seenCount shown) *lie {
	return &lie{wire.Vouch, func(c *wire.Coder) {
		wire.Uint(c, &storedCount.incarnation)
		wire.Fixed64(c, &storedCount.run)
		wire.Uint(c, &storedCount.mark)
		wire.Uint(c, new(uint64(1)))
		wire.Fixed64(c, &toRun)
		wire.Fixed64(c, &storedCount.tag)
		wire.Uint(c, &seenCount.incarnation)
		wire.Fixed64(c, &seenCount.run)
		wire.Uint(c, &seenCount.mark)
		wire.Fixed64(c, &seenCount.tag)
		wire.Uint(c, new(uint64(0))) // no claims
	}}
}

// slander has an edge tell a node, in each way that there is, that its disk is old. The world fails if a sound disk is given up.
func slander(s *stage.Stage, thief, m *sim.Machine) {
	now := latestRun(m)
	later, unknown := shown{1, now.run, now.mark + 1000, s.Rand.Uint64()}, shown{1, 2, 1, 0}
	for _, seen := range []shown{later, unknown} {
		say(s, thief, m, falseVouch(now.run, seen, shown{}))
		say(s, thief, m, falseVouch(now.run, shown{}, seen))
		say(s, thief, m, falseVouch(0, shown{}, seen))
	}
}

var _ = Stories.Tell(stage.Story{Name: "a stolen edge tells every node that its disk is old", Kind: stage.Strict, Play: func(s *stage.Stage) {
	for _, m := range s.Machines {
		if m != s.C {
			slander(s, s.C, m)
		}
	}
}, Catches: []string{"any mark exposes a disk"}}, stage.Story{Name: "a stolen edge tells every node that its disk was replaced", Kind: stage.Strict, Play: func(s *stage.Stage) {
	for _, m := range s.Machines {
		say(s, s.C, m, falseVouch(latestRun(m).run, shown{incarnation: 2}, shown{}))
	}
	s.Pass(time.Second)
}, Catches: []string{"a peer says that a disk was replaced"}})

// untag makes a disk one that a release without tags has written.
func untag(d *sim.Disk) *sim.Disk {
	const tagBytes = 8
	d.Keys.Delete(stage.TagKeyRecord)
	for _, key := range slices.Concat(d.KeysUnder(keyspace.Witness.Start()), d.KeysUnder(keyspace.SeenCounts.Start())) {
		value, _ := d.Keys.Get(key)
		d.Keys.Set(key, value[:len(value)-tagBytes])
	}
	return d
}

// upgrade stops every node, and leaves it with the disk of such a release.
func upgrade(s *stage.Stage) {
	for _, m := range s.Machines {
		m.CrashKeeping(0)
		untag(m.Disk)
	}
}

// leaveOneWitness takes from every machine but the witness all that it has seen of a's disk.
func leaveOneWitness(s *stage.Stage, witness *sim.Machine) {
	for _, m := range s.Machines {
		for _, space := range []keyspace.Space{keyspace.Witness, keyspace.SeenCounts} {
			if m != witness {
				m.Disk.Keys.Delete(string(space.Numbered(uint64(member.IDOf(s.A.Name)), "")))
			}
		}
	}
}

// upgradeOnOldDisk has a come back from an upgrade on an old copy, which only the witness can expose, and only after an absence.
func upgradeOnOldDisk(s *stage.Stage, witness *sim.Machine, remembered bool, absence time.Duration) {
	s.A.CrashKeeping(0)
	copied := untag(s.A.Disk.AfterCrash(0))
	s.A.Start()
	s.Pass(time.Second)
	s.SettleOn(witness, s.A, s.B)
	s.MustWriteAt(witness, sim.FailOverWithin)
	s.Pass(2 * time.Second)
	upgrade(s)
	leaveOneWitness(s, witness)
	if key := keyspace.Witness.Numbered(uint64(member.IDOf(witness.Name)), ""); !remembered {
		copied.Keys.Delete(string(key))
	}
	s.A.ReplaceDisk(copied)
	meet := s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from == witness && to == s.A }}))
	for _, m := range s.Machines {
		m.Start()
	}
	idle(s, absence)
	meet()
	mustCondemn(s)
}

func mustCondemn(s *stage.Stage) {
	if !s.Within(sim.ProgressWithin, func() bool { return s.Stats["disks condemned"] > 0 }) {
		s.Failf("the old disk is not exposed")
	}
}

// afterSummons is when an upgraded disk no longer believes strangers.
const afterSummons = 11 * time.Minute

// idle lets a long time pass, most of it in one leap.
func idle(s *stage.Stage, d time.Duration) {
	s.Pass(5 * time.Second)
	s.Now += d
	s.WokeAt = s.Now
	s.Pass(5 * time.Second)
}

var _ = Stories.Tell(stage.Story{Name: "an old copy is exposed by the tag of an earlier run", Kind: stage.Strict, Play: func(s *stage.Stage) {
	copied := s.RestartCleanly(s.A)
	s.MustWriteAt(s.Owner, sim.FailOverWithin)
	s.PutBack(s.A, copied)
	mustCondemn(s)
}, Catches: []string{"each run has its own key"}}, stage.Story{Name: "a copy from before an upgrade is put back long after it", Kind: stage.Strict, Play: func(s *stage.Stage) {
	upgrade(s)
	copied := s.A.Disk.AfterCrash(0)
	s.Heal()
	idle(s, afterSummons)
	s.MustWriteAt(s.Owner, sim.ProgressWithin)
	s.PutBack(s.A, copied)
	mustCondemn(s)
}}, stage.Story{Name: "an edge that an old disk has forgotten exposes it with no tag", Kind: stage.Strict, Play: func(s *stage.Stage) {
	upgradeOnOldDisk(s, s.C, false, time.Second)
}, Catches: []string{"a forgotten witness needs a tag"}}, stage.Story{Name: "an edge that was long away exposes an old disk with no tag", Kind: stage.Strict, Play: func(s *stage.Stage) {
	upgradeOnOldDisk(s, s.Owner, true, afterSummons)
}, Catches: []string{"an absent witness needs a tag"}}, stage.Story{Name: "a regional exposes an old disk with no tag, however late", Kind: stage.Strict, Play: func(s *stage.Stage) {
	upgradeOnOldDisk(s, s.ByName["r2"], false, afterSummons)
}, Catches: []string{"a regional's word needs a tag"}}, stage.Story{Name: "an edge is stolen just after an upgrade", Kind: stage.Strict, Play: func(s *stage.Stage) {
	upgrade(s)
	s.Heal()
	s.Pass(3 * time.Second)
	slander(s, s.Owner, s.A)
}, Catches: []string{"an edge takes back its word"}}, stage.Story{Name: "an edge is stolen long after an upgrade, and awaits a restart", Kind: stage.Strict, Play: func(s *stage.Stage) {
	upgrade(s)
	s.Heal()
	idle(s, afterSummons)
	s.Drop(s.A, s.Owner) // so that it is never asked, and doesn't vouch
	s.Restart(s.A)
	s.Pass(100 * ms)
	slander(s, s.Owner, s.A)
}, Catches: []string{"a witness never needs a tag", "a stranger never needs a tag"}})
