package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                        { return nil, false }
func (noKeys) Scan(_, _ string, _ func(key, value []byte) bool) {}

// archiveOfAHub is of a group that has just sent a message to each of very many. Long names stand for more of them.
func archiveOfAHub() []byte {
	const nameBytes = 8 << 10
	d := state.NewDraft(state.Header{Level: call.Strict}, noKeys{})
	for i := range state.MaxRemainsBytes/nameBytes + 1 {
		to := state.Group(fmt.Sprintf("kv/%d%*s", i, nameBytes, ""))
		d.Send(state.OutboxMessage{To: to, Method: "add"}, 1)
		d.Conclude(state.NextAttempt(d, to), nil, 1)
	}
	archive := state.NewArchive(&d.Header)
	d.Scan("", state.EndOfKeys, func(key, value []byte) bool {
		if key[0] == 'n' {
			archive.Keys = append(archive.Keys, state.Change{Key: string(key), Value: value})
		}
		return true
	})
	return archive.Bytes()
}

func (s *stage) importHub(hub call.Group, barrier uint64) {
	for part, err := range state.Parts(bytes.NewReader(archiveOfAHub())) {
		if err != nil {
			s.failf("the archive can't be read: %v", err)
		}
		s.importUnder(barrier, hub, part)
	}
}

// Only a restore may still delete such a group, as the fourth release did for anyone.
func TestADeletedGroupForgetsCountsThatAreTooManyForTheDirectory(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		hub, barrier := s.g.Group, s.raiseBarrier(1)
		s.groups = nil
		s.importHub(hub, barrier)
		lift := s.drop(s.owner, anyone, wire.Call, wire.Consultation)
		_ = s.command(s.owner, func(at *node.Node, done func(*call.Error)) { at.Under(barrier).Delete(hub, done) }) // which can't reach the directory
		s.pass(10 * time.Second)
		lift()
		s.pass(3 * time.Minute)
		s.mustEnd(hub)
		s.demand("remains", func(at *node.Node, done func(*call.Error)) {
			at.Remains(hub, func(remains []byte, err *call.Error) {
				if len(remains) > state.MaxRemainsBytes {
					s.failf("the directory was sent %d bytes", len(remains))
				}
				done(err)
			})
		})
	})
}

var _ = backupsStories.tell(
	story{"a group with too many counts for the directory is deleted", strict, func(s *stage) {
		hub := named("kv", "hub")
		s.importHub(hub, 0)
		deleting := func(at *node.Node, done func(*call.Error)) { at.Delete(hub, done) }
		if err := s.command(s.owner, deleting); err == nil || err.Code != call.Conflict {
			s.failf("the delete gives %v", err)
		}
		s.pass(3 * time.Minute)
		s.demand("delete", deleting)
	}, []string{"a group leaves counts of any size"}},
)

func TestAGroupIsDeletedWhoseManySendersDoNotExist(t *testing.T) {
	t.Parallel()
	const nameBytes = 8 << 10
	d := state.NewDraft(state.Header{Level: call.Strict}, noKeys{})
	for i := range state.MaxRemainsBytes/nameBytes + 1 {
		d.FixOutcome(state.Group(fmt.Sprintf("kv/%d%*s", i, nameBytes, "")), 7, false, 1)
	}
	archive := state.NewArchive(&d.Header)
	d.Scan("i", "j", func(key, value []byte) bool {
		archive.Keys = append(archive.Keys, state.Change{Key: string(key), Value: value})
		return true
	})
	playOnce(t, strict, func(s *stage) {
		hub := named("kv", "hub")
		for part, err := range state.Parts(bytes.NewReader(archive.Bytes())) {
			if err != nil {
				s.failf("the archive can't be read: %v", err)
			}
			s.importUnder(0, hub, part)
		}
		s.pass(3 * time.Minute)
		deleting := func(at *node.Node, done func(*call.Error)) { at.Delete(hub, done) }
		if err := s.command(s.owner, deleting); err == nil || err.Code != call.Conflict {
			s.failf("the delete gives %v", err)
		}
		s.pass(3 * time.Minute)
		s.demand("delete", deleting)
	})
}
