package server

import (
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/version"
)

func TestNoNodeSendsATimingBeforeTheClusterHasItsVersion(t *testing.T) {
	t.Parallel()
	c := planCluster(t)
	for _, b := range c.boxes() {
		b.cfg.Self.Versions = version.Range{Oldest: version.First, Latest: version.First}
	}
	forwarded := 0
	for _, b := range c.found().boxes() {
		reply := must(b.admin(c.AdminToken).Call(t.Context(), client.Request{Function: "score", Group: "g", Method: "add", Argument: []byte(`{"n":1}`), Timeout: time.Minute}))
		if reply.Node == b.cfg.Self.Name {
			continue
		}
		if forwarded++; reply.Timing.Function != 0 || reply.Timing.Forwarding == 0 {
			t.Errorf("a call from %s to %s has %+v", b.cfg.Self.Name, reply.Node, reply.Timing)
		}
	}
	if forwarded == 0 {
		t.Error("no call was forwarded")
	}
}
