package server

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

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
