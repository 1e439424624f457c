package server

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tagalong/client"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The end-to-end tests of an upgrade have the last release make such writes. This one's stream is over, so its group has no use for it.
func TestABoxThatGivesWayHandsInItsLeftoverWrites(t *testing.T) {
	c := newCluster(t)
	first := c.joiner("e2")
	second := c.namesake(first)
	first.start().awaitReady()
	eventually(t, func() error { return c.r1.admin(c.AdminToken).Create(t.Context(), "kv", "g", client.Causal) })
	first.stop()
	c.add(second.start().awaitReady(), "team", 1)

	record := wire.Writing(nil)
	wire.String(&record, new("kv/g"))
	wire.Uint(&record, new(uint64(1)))
	wire.Fixed64(&record, new(uint64(1)))
	wire.Flags(&record, new(true))
	(&state.Write{Position: 1, ID: state.ParseRequestID("cut off")}).Code(&record)
	path := filepath.Join(first.cfg.DataDir, "salvage.json")
	content, _ := json.Marshal(salvaged{[][]byte{record.Written()}})
	if err := writePrivate(path, content); err != nil {
		t.Fatal(err)
	}
	first.start().awaitEnd("another box, at " + second.cfg.PeerListen)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("some writes still wait in the folder: %v", err)
	}
	second.wantFirstStore()
}
