package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// lie is a message that no sound node would send.
type lie struct {
	kind wire.Kind
	code func(*wire.Coder)
}

func (l *lie) Kind() wire.Kind    { return l.kind }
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
func (s *stage) say(thief, to *machine, msg wire.Message) {
	p := thief.process
	p.post(func() { p.node.Links().Send(to.id(), msg) })
	s.pass(300 * ms)
}

// shown is a state of a disk, as its frames show it.
type shown struct {
	incarnation    uint32
	run, mark, tag uint64
}

func (m *machine) latestRun() (latest shown) {
	for _, key := range m.disk.keysUnder(keyspace.Run.Start()) {
		value, _ := m.disk.keys.Get(key)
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
func (s *stage) slander(thief, m *machine) {
	now := m.latestRun()
	later, unknown := shown{1, now.run, now.mark + 1000, s.rand.Uint64()}, shown{1, 2, 1, 0}
	for _, seen := range []shown{later, unknown} {
		s.say(thief, m, falseVouch(now.run, seen, shown{}))
		s.say(thief, m, falseVouch(now.run, shown{}, seen))
		s.say(thief, m, falseVouch(0, shown{}, seen))
	}
}

var _ = stolenStories.tell(story{"a stolen edge tells every node that its disk is old", strict, func(s *stage) {
	for _, m := range s.machines {
		if m != s.c {
			s.slander(s.c, m)
		}
	}
}, []string{"any mark exposes a disk"}}, story{"a stolen edge tells every node that its disk was replaced", strict, func(s *stage) {
	for _, m := range s.machines {
		s.say(s.c, m, falseVouch(m.latestRun().run, shown{incarnation: 2}, shown{}))
	}
	s.pass(time.Second)
}, []string{"a peer says that a disk was replaced"}})

var tagKeyRecord = string(keyspace.Identity.Key("tags"))

// untag makes a disk one that a release without tags has written.
func (d *disk) untag() *disk {
	const tagBytes = 8
	d.keys.Delete(tagKeyRecord)
	for _, key := range slices.Concat(d.keysUnder(keyspace.Witness.Start()), d.keysUnder(keyspace.SeenCounts.Start())) {
		value, _ := d.keys.Get(key)
		d.keys.Set(key, value[:len(value)-tagBytes])
	}
	return d
}

// upgrade stops every node, and leaves it with the disk of such a release.
func (s *stage) upgrade() {
	for _, m := range s.machines {
		m.crashKeeping(0)
		m.disk.untag()
	}
}

// leaveOneWitness takes from every machine but the witness all that it has seen of a's disk.
func (s *stage) leaveOneWitness(witness *machine) {
	for _, m := range s.machines {
		for _, space := range []keyspace.Space{keyspace.Witness, keyspace.SeenCounts} {
			if m != witness {
				m.disk.keys.Delete(string(space.Numbered(uint64(member.IDOf(s.a.Name)), "")))
			}
		}
	}
}

// upgradeOnOldDisk has a come back from an upgrade on an old copy, which only the witness can expose, and only after an absence.
func (s *stage) upgradeOnOldDisk(witness *machine, remembered bool, absence time.Duration) {
	s.a.crashKeeping(0)
	copied := s.a.disk.afterCrash(0).untag()
	s.a.start()
	s.pass(time.Second)
	s.settleOn(witness, s.a, s.b)
	s.mustWriteAt(witness, failOverWithin)
	s.pass(2 * time.Second)
	s.upgrade()
	s.leaveOneWitness(witness)
	if key := keyspace.Witness.Numbered(uint64(member.IDOf(witness.Name)), ""); !remembered {
		copied.keys.Delete(string(key))
	}
	s.a.replaceDisk(copied)
	meet := s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return from == witness && to == s.a }}))
	for _, m := range s.machines {
		m.start()
	}
	s.idle(absence)
	meet()
	s.mustCondemn()
}

func (s *stage) mustCondemn() {
	if !s.within(progressWithin, func() bool { return s.stats["disks condemned"] > 0 }) {
		s.failf("the old disk is not exposed")
	}
}

// afterSummons is when an upgraded disk no longer believes strangers.
const afterSummons = 11 * time.Minute

// idle lets a long time pass, most of it in one leap.
func (s *stage) idle(d time.Duration) {
	s.pass(5 * time.Second)
	s.now += d
	s.wokeAt = s.now
	s.pass(5 * time.Second)
}

var _ = stolenStories.tell(story{"an old copy is exposed by the tag of an earlier run", strict, func(s *stage) {
	copied := s.restartCleanly(s.a)
	s.mustWriteAt(s.owner, failOverWithin)
	s.putBack(s.a, copied)
	s.mustCondemn()
}, []string{"each run has its own key"}}, story{"a copy from before an upgrade is put back long after it", strict, func(s *stage) {
	s.upgrade()
	copied := s.a.disk.afterCrash(0)
	s.heal()
	s.idle(afterSummons)
	s.mustWriteAt(s.owner, progressWithin)
	s.putBack(s.a, copied)
	s.mustCondemn()
}, nil}, story{"an edge that an old disk has forgotten exposes it with no tag", strict, func(s *stage) {
	s.upgradeOnOldDisk(s.c, false, time.Second)
}, []string{"a forgotten witness needs a tag"}}, story{"an edge that was long away exposes an old disk with no tag", strict, func(s *stage) {
	s.upgradeOnOldDisk(s.owner, true, afterSummons)
}, []string{"an absent witness needs a tag"}}, story{"a regional exposes an old disk with no tag, however late", strict, func(s *stage) {
	s.upgradeOnOldDisk(s.byName["r2"], false, afterSummons)
}, []string{"a regional's word needs a tag"}}, story{"an edge is stolen just after an upgrade", strict, func(s *stage) {
	s.upgrade()
	s.heal()
	s.pass(3 * time.Second)
	s.slander(s.owner, s.a)
}, []string{"an edge takes back its word"}}, story{"an edge is stolen long after an upgrade, and awaits a restart", strict, func(s *stage) {
	s.upgrade()
	s.heal()
	s.idle(afterSummons)
	s.drop(s.a, s.owner) // so that it is never asked, and doesn't vouch
	s.restart(s.a)
	s.pass(100 * ms)
	s.slander(s.owner, s.a)
}, []string{"a witness never needs a tag", "a stranger never needs a tag"}})

func TestTheClustersOfEarlierReleasesWithstandAStolenEdge(t *testing.T) {
	t.Parallel()
	for format := 1; format <= 4; format++ {
		stored, err := loadStored(fmt.Sprintf("testdata/format-%d.gob.gz", format))
		if err != nil {
			t.Fatal(err)
		}
		s := storedWorld()
		failure := s.try(func() {
			s.readStored(stored)
			s.idle(afterSummons)
			s.c = s.byName["e1"]
			s.tellAll(s.rootCall("setting", fields{"Name": "forged", "Value": []byte("yes")}))
			for _, m := range s.machines {
				if m != s.c {
					s.slander(s.c, m)
					s.say(s.c, m, s.falsePage(m, nil))
					s.mustNotBeFooled(m)
				}
			}
		})
		if failure != "" {
			t.Errorf("format %d: %s", format, failure)
		}
	}
}
