package e2e

import (
	"bytes"
	"path/filepath"
	"testing"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/server/store"
	"tagalong/internal/tools/localtest"
)

// The store's own checksums pass here, since the store itself makes the change. Only the replica's can tell.
func TestAReplicaThatLostSomethingIsNeverServed(t *testing.T) {
	c := up(t)
	for _, loss := range []struct {
		name, node string
		space      keyspace.Space
		mark       string
	}{
		{"a value", "e1", keyspace.Data, "precious"},
		{"the replica's record", "e2", keyspace.Voter, "kv/e2"},
	} {
		group, id := "kv/"+loss.node, localtest.NewID()
		c.MustCall(loss.node, group, "add", `{"key":"precious","n":1}`, id...)
		c.Move(group, loss.node)
		c.Fault("kill", loss.node)
		if deleteKeys(t, filepath.Join(c.Node(loss.node).DataDir, "store"), loss.space, loss.mark) == 0 {
			t.Fatalf("%s isn't on the disk", loss.name)
		}
		c.Fault("start", loss.node)
		wantJSON(t, c.MustCall(loss.node, group, "dump", `{}`), `{"values":{},"counts":{"precious":1}}`)
		awaitHealth(c)
		c.Move(group, loss.node)
		wantJSON(t, c.MustCall(loss.node, group, "add", `{"key":"precious","n":1}`, id...), `{"count":1}`)
		wantJSON(t, c.MustCall(loss.node, group, "add", `{"key":"precious","n":1}`), `{"count":2}`)
		if aside, _ := filepath.Glob(filepath.Join(c.Node(loss.node).DataDir, "store?*")); (len(aside) == 0) != (loss.space == keyspace.Data) {
			t.Errorf("after the loss of %s, the node has set aside %v", loss.name, aside)
		}
	}
}

func deleteKeys(t *testing.T, dir string, space keyspace.Space, mark string) int {
	s, err := store.Open(store.Options{Dir: dir, MemoryBytes: 32 << 20, Post: func(func()) {}, Fail: func(err error) { t.Error(err) }})
	if err != nil {
		t.Fatal(err)
	}
	var doomed [][]byte
	s.Scan(space.Start(), space.End(), func(key, _ []byte) bool {
		if bytes.Contains(key, []byte(mark)) {
			doomed = append(doomed, bytes.Clone(key))
		}
		return true
	})
	for _, key := range doomed {
		s.Delete(key)
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	return len(doomed)
}
