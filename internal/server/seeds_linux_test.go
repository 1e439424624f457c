package server

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"

	"tagalong/client"
	"tagalong/internal/hosts"
	"tagalong/internal/member"
)

var regionalIPs = []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")}

func init() {
	system := hosts.LookUp
	hosts.LookUp = func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		if host == "regionals.test" {
			return regionalIPs, nil
		}
		return system(ctx, network, host)
	}
}

func TestOneNameMayStandForAllSeeds(t *testing.T) {
	t.Parallel()
	c := planCluster(t)
	_, port, _ := net.SplitHostPort(c.r1.cfg.PeerListen)
	for i, b := range []*box{c.r1, c.r2, c.r3} {
		b.cfg.PeerListen = net.JoinHostPort(regionalIPs[i].String(), port)
	}
	for _, b := range c.boxes() {
		b.cfg.Seeds = []member.Profile{{Address: "regionals.test:" + port}}
	}
	c.found().add(c.e1, "team", 1)
	c.awaitHealth()

	c.r1.stop() // the founder, through which the others joined
	must(0, os.RemoveAll(c.r1.cfg.DataDir))
	c.r1.cfg.JoinToken = c.RegionalJoinToken
	c.add(c.r1.start().awaitReady(), "team", 2)
	c.awaitHealth()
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
