package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tagalong/client"
	"tagalong/internal/member"
)

func TestOneSeedIsEnoughWhenEveryAddressChanges(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	for round, move := range []func(){
		func() {
			for _, b := range c.boxes() {
				b.cfg.PeerListen = freeAddress()
			}
		},
		func() { // so the name that each has noted for its seed is wrong
			c.r1.cfg.PeerListen, c.r2.cfg.PeerListen, c.r3.cfg.PeerListen = c.r3.cfg.PeerListen, freeAddress(), c.r1.cfg.PeerListen
		},
	} {
		for _, b := range c.boxes() {
			b.stop()
		}
		move()
		seed := []*box{c.r1, c.r3}[round]
		for _, b := range c.boxes() {
			b.cfg.Seeds = []member.Profile{{Address: seed.cfg.PeerListen}}
			if b != seed {
				b.start()
			}
		}
		c.r2.awaitReady() // with its seed still down
		seed.start()
		for _, b := range c.boxes() {
			c.add(b, fmt.Sprint("new", round, b.cfg.Self.Name), 1)
		}
		c.add(c.e1, "team", round+2)
	}
	for _, b := range c.boxes() {
		b.wantFirstStore()
	}
}

func TestARegionalThatHasMovedFindsOneThatIsStartedEmptyElsewhere(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	for _, b := range []*box{c.r2, c.r3} {
		b.stop()
		b.cfg.PeerListen, b.cfg.Seeds = freeAddress(), []member.Profile{{Address: c.r1.cfg.PeerListen}}
	}
	// A copy has no excuses, as after a power cut.
	copied := filepath.Join(t.TempDir(), "r2")
	must(0, os.CopyFS(copied, os.DirFS(c.r2.cfg.DataDir)))
	c.r2.cfg.DataDir = copied
	must(0, os.RemoveAll(filepath.Join(c.r3.cfg.DataDir, "store")))
	c.r2.start()
	c.add(c.r3.start().awaitReady(), "team", 2)
}

func TestAnEdgeThatCannotBeDialledGetsLargeGroupsAndIsNamed(t *testing.T) {
	t.Parallel()
	c := planCluster(t)
	c.e1.cfg.Self.Address = freeAddress() // where nothing listens
	admin := c.found().r1.admin(c.AdminToken)
	c.add(c.r1, "team", 1)
	caller := must(client.Dial(t.Context(), client.Config{Token: c.AdminToken}, "http://"+c.r1.cfg.ClientListen))
	defer func() { _ = caller.Close() }()
	put := client.Request{Function: "kv", Group: "large", Method: "put", Argument: fmt.Appendf(nil, `{"key":"k","value":"%0500000d"}`, 0)}
	eventually(t, func() error { _, err := caller.Call(t.Context(), put); return err })

	c.e1.stop()
	must(0, os.RemoveAll(filepath.Join(c.e1.cfg.DataDir, "store"))) // so that it needs a snapshot
	c.e1.start().awaitReady()
	eventually(t, func() error { return admin.Move(t.Context(), "kv", "large", "e1") })
	c.awaitHealth()
	eventually(t, func() error {
		status, err := admin.Status(t.Context(), client.StatusQuery{})
		if !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Status != nil && slices.Contains(n.Status.Undialable, "e1") }) {
			return errors.Join(err, errors.New("no node names e1"))
		}
		return nil
	})
}

func (c *cluster) awaitHealth() {
	c.t.Helper()
	eventually(c.t, func() error {
		status, err := c.r2.admin(c.AdminToken).Status(c.t.Context(), client.StatusQuery{})
		for _, n := range status.Nodes {
			if s := n.Status; s == nil || len(s.Down)+len(s.Awaiting) > 0 || s.UnderStrength > 0 {
				return fmt.Errorf("%s says %+v", n.Name, s)
			}
		}
		return err
	})
}
