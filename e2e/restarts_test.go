package e2e

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestRestartsBesideAnOutage(t *testing.T) {
	stories(t, up(t),
		story{"a rolling restart goes on while an edge is out", rollBesideAnEdge},
		story{"status names a group that has lost its majority, and the gate the node that it needs", statusCountsGroups},
		story{"groups are born while one regional is dead and the others restart, cleanly or not", birthsAfterRestart},
	)
}

// restartCleanly stops a node as a service manager would.
func restartCleanly(t *testing.T, c *localtest.Cluster, name string) {
	t.Helper()
	c.Restart(name)
	c.AwaitReady(name)
}

func rollBesideAnEdge(t *testing.T, c *localtest.Cluster) {
	const group = "kv/rolled"
	l := startLoad(t, c, group, "e1", "r2")
	l.awaitProgress()
	c.Move(group, "e4")
	replicas := c.Inspect("e1", group).Replicas
	c.Fault("pause", "e4")
	for _, name := range replicas[1:3] {
		restartCleanly(t, c, name)
		if out := c.Must("status", "--wait", "1m", "--restarted", c.Node(name).Domain); !strings.Contains(out, "e4: out") {
			t.Fatalf("the gate doesn't name the edge that is out:\n%s", out)
		}
		l.awaitProgress()
	}
	c.Fault("resume", "e4")
	l.finish("e1")
}

func statusCountsGroups(t *testing.T, c *localtest.Cluster) {
	const group = "kv/counted"
	c.MustCall("e1", group, "add", `{"key":"k","n":1}`)
	c.Move(group, "e1")
	c.Must("status", "--wait", "1m")
	edges := slices.DeleteFunc(c.Inspect("e1", group).Replicas, func(name string) bool { return c.Node(name).Kind != "edge" })
	last, before := edges[len(edges)/2], edges[:len(edges)/2] // a regional is its other voter
	c.Must("status", "--wait", "1m", "--can-lose", last)
	c.Fault("pause", before...)
	if got := c.Run("status", "--can-lose", last); got.Code != 1 || !strings.Contains(got.Stdout, "they need ") {
		t.Errorf("beside %v, the gate gives %v", before, got)
	}
	c.Fault("pause", last)
	if out := c.Must("status"); !strings.Contains(out, "have no majority in reach") || !strings.Contains(out, group) {
		t.Errorf("without %v and %s, status says:\n%s", before, last, out)
	}
	if got := c.Run("failed"); got.Code != 1 || !strings.Contains(got.Stderr, "groups may be missing") {
		t.Errorf("a partial list of failures gives %v", got)
	}
	c.Fault("resume", edges[:len(before)+1]...)
	if got := c.Run("status", "--can-lose", "nobody"); got.Code != 1 || !strings.Contains(got.Stderr, `"nobody"`) {
		t.Errorf("an unknown name gives %v", got)
	}
}

func birthsAfterRestart(t *testing.T, c *localtest.Cluster) {
	c.Must("status", "--wait", "1m")
	c.Fault("kill", "r1")
	restartCleanly(t, c, "r2")
	for i := range 20 {
		if i == 10 && runtime.GOOS == "linux" { // whose watermark outlasts the process
			c.Fault("kill", "r3")
			c.Fault("start", "r3")
			c.AwaitReady("r3")
		}
		c.MustCall("e1", fmt.Sprint("kv/born", i), "add", `{"key":"k","n":1}`)
	}
	c.Fault("start", "r1")
}
