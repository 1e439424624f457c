package backups

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// Only a restore may still delete such a group, as the fourth release did for anyone.
func TestADeletedGroupForgetsCountsThatAreTooManyForTheDirectory(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		hub, barrier := s.G.Group, s.RaiseBarrier(1)
		s.Groups = nil
		importHub(s, hub, barrier)
		lift := s.Drop(s.Owner, stage.Anyone, wire.Call, wire.Consultation)
		_ = s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) { at.Under(barrier).Delete(hub, done) }) // which can't reach the directory
		s.Pass(10 * time.Second)
		lift()
		s.Pass(3 * time.Minute)
		s.MustEnd(hub)
		s.Demand("remains", func(at *node.Node, done func(*call.Error)) {
			at.Remains(hub, func(remains []byte, err *call.Error) {
				if len(remains) > state.MaxRemainsBytes {
					s.Failf("the directory was sent %d bytes", len(remains))
				}
				done(err)
			})
		})
	})
}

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
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		hub := stage.Named("kv", "hub")
		for part, err := range state.Parts(bytes.NewReader(archive.Bytes())) {
			if err != nil {
				s.Failf("the archive can't be read: %v", err)
			}
			s.ImportUnder(0, hub, part)
		}
		s.Pass(3 * time.Minute)
		deleting := func(at *node.Node, done func(*call.Error)) { at.Delete(hub, done) }
		if err := s.Command(s.Owner, deleting); err == nil || err.Code != call.Conflict {
			s.Failf("the delete gives %v", err)
		}
		s.Pass(3 * time.Minute)
		s.Demand("delete", deleting)
	})
}
