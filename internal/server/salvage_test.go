package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tagalong/client"
)

func TestABoxThatGivesWayHandsInItsLocalWrites(t *testing.T) {
	c := newCluster(t)
	first := c.joiner("e2")
	second := c.namesake(first)
	r1, e2 := c.r1.admin(c.AdminToken), first.start().awaitReady().admin(c.AdminToken)
	request := client.Request{Function: "kv", Group: "g", Method: "count", Argument: []byte(`{"key":"k","n":7}`)}
	callUntil := func(ok func(client.Reply) bool) {
		t.Helper()
		eventually(t, func() error {
			reply, err := e2.Call(t.Context(), request)
			if err == nil && !ok(reply) {
				err = fmt.Errorf("%s gives %+v", request.Method, reply)
			}
			return err
		})
	}
	eventually(t, func() error { return r1.Create(t.Context(), "kv", "g", client.Causal) })
	callUntil(func(r client.Reply) bool { return r.Node == "e2" })
	request.Method, request.ID = "add", "before"
	callUntil(func(client.Reply) bool { return true })
	for _, b := range c.boxes() {
		b.stop()
	}
	request.ID = "cut off"
	callUntil(func(r client.Reply) bool { return r.Saved == client.SavedLocal })
	first.stop()
	for _, b := range c.boxes() {
		b.start()
	}
	c.add(second.start().awaitReady(), "team", 1)

	first.start().awaitEnd("another box, at " + second.cfg.PeerListen)
	if _, err := os.Stat(filepath.Join(first.cfg.DataDir, "salvage.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("some writes still wait in the folder: %v", err)
	}
	// The write is kept if its stream had been sealed by then, and otherwise merged.
	kept, _, err := r1.Failed(t.Context(), "kv", "g", "")
	if err == nil && len(kept) > 0 {
		_, err = r1.RetryFailed(t.Context(), "kv", "g", kept[0].ID)
	}
	if err != nil {
		t.Fatal(err)
	}
	request.Method, request.ID, e2 = "count", "", second.admin(c.AdminToken)
	callUntil(func(r client.Reply) bool { return string(r.Result) == `{"count":14}` })
	second.wantFirstStore()
}
