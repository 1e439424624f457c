package e2e

import (
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

// byHand gives the command that runs a killed edge of a local cluster as an operator would, on the same folder and ports.
func byHand(t *testing.T, c *localtest.Cluster, edge string) []string {
	n := c.Node(edge)
	return []string{
		"node", "--name", edge, "--metro", n.Metro, "--domain", n.Domain, "--lat", "52.56", "--lon", "13.4", "--data", n.DataDir,
		"--client-listen", strings.TrimPrefix(n.URL, "http://"), "--peer-listen", peerAddress(t, c, edge),
	}
}

func peerAddress(t *testing.T, c *localtest.Cluster, node string) string {
	clients, err := netip.ParseAddrPort(strings.TrimPrefix(c.Node(node).URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	return netip.AddrPortFrom(clients.Addr(), clients.Port()+1).String()
}

func TestUpResumesWithoutTheNodesThatAreShutOut(t *testing.T) {
	c := up(t)
	c.MustCall("e1", "kv/a", "add", addOne)
	c.Must("revoke", "e2")
	awaitHealth(c)
	c.Fault("kill", "e3")
	if r := c.Run("remove", "--dead", "e3"); r.Code != 0 || r.Stderr != "" {
		t.Fatal(r)
	}
	awaitHealth(c)
	c.Stop(syscall.SIGTERM)
	awaitCount(t, localtest.Resume(t, c.Dir), "kv/a", 1, "e1")
}

func TestRemovingOneOfThreeRegionalsSaysWhatStops(t *testing.T) {
	c := up(t)
	awaitHealth(c)
	c.Fault("kill", "r3")
	if r := c.Run("remove", "--dead", "r3"); r.Code != 0 || !strings.Contains(r.Stderr, "first calls of new groups") {
		t.Error(r)
	}
}
