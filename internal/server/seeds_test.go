package server

import (
	"testing"

	"tagalong/internal/member"
)

func TestASeedThatANodeHasNeverMetIsEnough(t *testing.T) {
	for _, seed := range []string{"starts late", "has the address of another"} {
		t.Run(seed, func(t *testing.T) {
			c := newCluster(t)
			c.add(c.e1, "team", 1)
			c.e1.stop()
			r4 := c.joiner("r4").start().awaitReady()
			c.add(r4, "team", 2)
			all, met := append(c.boxes(), r4), c.r1.cfg.PeerListen
			for _, b := range all {
				b.stop()
				b.cfg.PeerListen = freeAddress()
			}
			if seed == "has the address of another" {
				r4.cfg.PeerListen = met
			}
			for _, b := range all {
				b.cfg.Seeds = []member.Profile{{Address: r4.cfg.PeerListen}}
			}
			c.e1.start().awaitReady()
			for _, b := range all[1:] {
				b.start()
			}
			c.add(c.e1, "team", 3)
		})
	}
}
