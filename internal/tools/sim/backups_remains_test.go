package sim

import (
	"bytes"
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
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

var _ = backupsStories.tell(
	story{"a group with too many counts for the directory is deleted", strict, func(s *stage) {
		hub := named("kv", "hub")
		for part, err := range state.Parts(bytes.NewReader(archiveOfAHub())) {
			if err != nil {
				s.failf("the archive can't be read: %v", err)
			}
			s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(hub, part, done) })
		}
		deleting := func(at *node.Node, done func(*call.Error)) { at.Delete(hub, done) }
		if err := s.command(s.owner, deleting); err == nil || err.Code != call.Conflict {
			s.failf("the delete gives %v", err)
		}
		s.pass(3 * time.Minute)
		s.demand("delete", deleting)
	}, []string{"a group leaves counts of any size"}},
)
