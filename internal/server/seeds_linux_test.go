package server

import (
	"context"
	"net"
	"net/netip"
	"os"
	"testing"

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
	// On loopback a node's own port wins only some races, so the joins below could pass by luck.
	if each, _ := seedAddresses(t.Context(), c.r2.cfg.Seeds...); len(each) != len(regionalIPs) {
		t.Fatalf("the name's addresses are not tried one by one: %v", each)
	}
	c.found().add(c.e1, "team", 1)
	c.awaitHealth()

	c.r1.stop() // the founder, through which the others joined
	must(0, os.RemoveAll(c.r1.cfg.DataDir))
	c.r1.cfg.JoinToken = c.RegionalJoinToken
	c.add(c.r1.start().awaitReady(), "team", 2)
	c.awaitHealth()
}
