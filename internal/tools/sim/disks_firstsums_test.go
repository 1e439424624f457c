package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func TestAReplicaThatLostAKeyUnderTheFirstReleaseIsNotServed(t *testing.T) {
	t.Parallel()
	stored, err := loadStored(storedPath(2))
	if err != nil {
		t.Fatal(err)
	}
	s, lost := storedWorld(), 0
	failure := s.try(func() {
		s.now = stored.At + time.Second
		for _, m := range s.machines {
			for key, value := range stored.Disks[m.Name] {
				if m.Name == "e4" && keyspace.Space(key[0]) == keyspace.Data && strings.HasSuffix(key, "word") {
					lost++
				} else {
					m.disk.keys.Set(key, value)
				}
			}
			m.start()
		}
		s.await(progressWithin, s.weakness)
		s.demand("move", moving(strictGroup, s.byName["e4"]))
		s.expect("e4", invoking(strictGroup, "dump", `{}`, ""), `{"counts":{"n":3},"values":{"word":"灯"}}`)
	})
	if failure != "" || lost == 0 {
		t.Fatalf("with %d keys lost: %s", lost, failure)
	}
}

// stopAsFirstRelease stops every machine, and takes the checksums of all replicas away.
func (s *stage) stopAsFirstRelease() {
	for _, m := range s.machines {
		m.crashKeeping(len(m.disk.turnEnds))
		m.disk.forgetChecksums()
	}
}

func (s *stage) mustBeUnconfirmed(g *group) {
	s.await(progressWithin, func() string {
		return unless(slices.ContainsFunc(s.machines, func(m *machine) bool { return slices.Contains(m.status().Unconfirmed, g.String()) }), "no node names the group")
	})
}

var _ = disksStories.tell(
	story{"the owner has lost a key before it had a checksum", strict, func(s *stage) {
		put := s.putEverywhere()
		s.stopAsFirstRelease()
		s.lose(s.owner, put)
		s.heal()
		s.mustWriteAt(s.owner, progressWithin)
		s.mustHold(s.owner, put)
	}, []string{"a first checksum is taken on trust"}},

	story{"replicas with no checksums have stopped at three different writes", strict, func(s *stage) {
		s.writeWithout(s.b)
		s.drop(anyone, s.a, wire.Update)
		s.begin(s.owner, s.put())
		s.pass(100 * ms)
		s.stopAsFirstRelease()
		s.heal()
		s.mustBeUnconfirmed(s.g)
	}, nil},

	story{"two replicas with no checksums differ, and the third lags", strict, func(s *stage) {
		s.drop(anyone, s.b, wire.Update)
		put := s.putEverywhere()
		s.stopAsFirstRelease()
		s.lose(s.a, put)
		s.heal()
		s.mustBeUnconfirmed(s.g)
		if reply := s.replyTo(s.a, s.dump()); reply.Err == nil {
			s.failf("a read gives %s", reply.Result)
		}
		s.mustRecover(s.g.Group, service.Recovery{}, service.NotRecovered, "is damaged")
		s.mustRecover(s.g.Group, service.Recovery{Force: true}, service.WasRecovered, "may be missing or wrong")
		s.mustDeleteRuined()
	}, nil},
)
