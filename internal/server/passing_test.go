package server

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/server/transport"
)

// cutR3FromTheRoot leaves it its link to the edge.
func (c *cluster) cutR3FromTheRoot() {
	const r3, e1 = 2, 3
	c.add(c.e1, "team", 1)
	path := filepath.Join(c.t.TempDir(), "switchboard")
	must(0, transport.CreateSwitchboard(path, []string{"r1", "r2", "r3", "e1"}))
	c.r3.stop()
	c.r3.cfg.Conditions.Switchboard = path
	c.r3.start().awaitReady()
	must(transport.OpenSwitchboard(path)).Set(func(from, to int) bool { return (from == r3) != (to == r3) && from != e1 && to != e1 })
	eventually(c.t, func() error { return c.r1.admin(c.AdminToken).SetPlayers(c.t.Context(), client.Players{CallBurst: 7}) }) // the root has an owner
	c.add(c.e1, "team", 2)
}

func TestAnEdgePassesNoChangeToARegionalThatIsCutOffFromTheRoot(t *testing.T) {
	c := newCluster(t)
	c.cutR3FromTheRoot()
	admin := c.e1.admin(c.AdminToken)
	for range 12 {
		if err := admin.HoldMessages(t.Context(), "score", "team", 0); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnEdgePassesNoExportToARegionalThatIsCutOffFromTheRoot(t *testing.T) {
	c := newCluster(t)
	c.cutR3FromTheRoot()
	admin := c.e1.admin(c.AdminToken)
	for range 100 {
		time.Sleep(100 * time.Millisecond) // so that the edge's last read of the root grows old
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		_, err := admin.Export(ctx, "score", "team")
		if cancel(); err != nil {
			t.Fatal(err)
		}
	}
}
