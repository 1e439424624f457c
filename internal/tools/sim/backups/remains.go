package backups

import (
	"bytes"
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim/stage"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool) { return nil, false }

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

func importHub(s *stage.Stage, hub call.Group, barrier uint64) {
	for part, err := range state.Parts(bytes.NewReader(archiveOfAHub())) {
		if err != nil {
			s.Failf("the archive can't be read: %v", err)
		}
		s.ImportUnder(barrier, hub, part)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a group with too many counts for the directory is deleted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		hub := stage.Named("kv", "hub")
		importHub(s, hub, 0)
		deleting := func(at *node.Node, done func(*call.Error)) { at.Delete(hub, done) }
		if err := s.Command(s.Owner, deleting); err == nil || err.Code != call.Conflict {
			s.Failf("the delete gives %v", err)
		}
		s.Pass(3 * time.Minute)
		s.Demand("delete", deleting)
	}, Catches: []string{"a group leaves counts of any size"}},
)
