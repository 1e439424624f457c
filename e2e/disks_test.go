package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestCrashes(t *testing.T) {
	stories(t, up(t),
		story{"replicas agree after repeated kills", replicasAgree},
		story{"killing every node loses nothing", killEveryNode},
		story{"request IDs outlive moves and restarts", durableRequestIDs},
		story{"a wiped causal site reuses nothing", wipedSite},
	)
}

func replicasAgree(t *testing.T, c *localtest.Cluster) {
	const group = "kv/crashed"
	l := startLoad(t, c, group, "e1", "e3", "r2")
	for i := range 5 {
		l.awaitProgress()
		replicas := c.Inspect("e4", group).Replicas
		restart(c, replicas[i%len(replicas)])
	}
	l.finish("e1")
	for _, replica := range c.Inspect("e4", group).Replicas {
		c.Move(group, replica)
		wantJSON(t, c.MustCall(replica, group, "dump", `{}`), fmt.Sprintf(`{"values":{},"counts":{"k":%d}}`, l.adds()))
	}
}

func killEveryNode(t *testing.T, c *localtest.Cluster) {
	l := startLoad(t, c, "kv/blackout", edges...)
	for range 2 {
		l.awaitProgress()
		restart(c, c.Names()...)
	}
	l.awaitProgress()
	l.finish("r1")
}

func durableRequestIDs(t *testing.T, c *localtest.Cluster) {
	id := localtest.NewID()
	repeat := func() {
		t.Helper()
		for _, level := range levels {
			r := c.MustCall("e2", "kv/once-"+level, "add", addOne, id...)
			if level != "causal" {
				wantJSON(t, r, `{"count":1}`)
			}
		}
	}
	for _, level := range levels {
		c.Create("e1", "kv/once-"+level, level)
		c.MustCall("e1", "kv/once-"+level, "add", addOne, id...)
		c.Move("kv/once-"+level, "e3") // which has to copy the whole state
	}
	repeat()
	restart(c, c.Names()...)
	repeat()
	for _, level := range levels {
		c.MustCall("e2", "kv/once-"+level, "add", addOne)
		awaitCount(t, c, "kv/once-"+level, 2, c.Names()...)
	}
}

func wipedSite(t *testing.T, c *localtest.Cluster) {
	const group = "kv/site"
	c.Create("r1", group, "causal")
	awaitCopy(t, c, group, "e4")
	var old localtest.Response
	for range 10 {
		old = c.MustCall("e4", group, "add", addOne, old.Session()...)
	}
	awaitCount(t, c, group, 10, "r2")
	c.Fault("kill", "e4")
	c.Fault("wipe", "e4")
	c.Fault("start", "e4")
	wantJSON(t, c.MustCall("e4", group, "count", countIt, old.Session()...), `{"count":10}`)
	awaitCopy(t, c, group, "e4")
	for range 10 {
		c.MustCall("e4", group, "add", addOne)
	}
	awaitCount(t, c, group, 20, c.Names()...)
}

// A and B hold a write that C lacks. With A down and B's disk lost, the group must wait for A rather than forget.
func TestALostDiskNeverVotes(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"empty", "old", "end of the log"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			// With regionals alone, no fourth node can be given a voter in between.
			c := localtest.Up(t, "near-0", "--placement", "static")
			const group, a, b, third = "kv/lost", "n-r1", "n-r2", "n-r3"
			c.MustCall(a, group, "add", addOne)
			c.Move(group, a)
			dataDir, backup := c.Node(b).DataDir, filepath.Join(t.TempDir(), "old")
			c.Fault("kill", b)
			if err := os.CopyFS(backup, os.DirFS(dataDir)); err != nil {
				t.Fatal(err)
			}
			c.Fault("start", b)
			awaitHealth(c)
			log := filepath.Join(dataDir, "store", "LOG-0")
			shorter, err := os.ReadFile(log)
			if err != nil {
				t.Fatal(err)
			}

			c.Fault("partition", third)
			wantJSON(t, c.MustCall(a, group, "add", addOne), `{"count":2}`)
			c.Fault("kill", a, b)
			switch loss {
			case "empty":
				c.Fault("wipe", b)
			case "old":
				c.Fault("wipe", b)
				err = os.Rename(backup, dataDir)
			default: // which the store can't tell from a power cut
				err = os.WriteFile(log, shorter, 0o600)
			}
			if err != nil {
				t.Fatal(err)
			}
			c.Fault("heal")
			c.Fault("start", b)
			for _, node := range []string{b, third, b} {
				wantUnavailable(t, c.Call(node, group, "count", countIt, within(1000)...))
			}
			c.Fault("start", a)
			for _, node := range slices.Backward(c.Names()) {
				wantJSON(t, c.MustCall(node, group, "count", countIt), `{"count":2}`)
			}
		})
	}
}

func TestASmallEdgeEvictsAndLosesNothing(t *testing.T) {
	t.Parallel()
	const groups, budgetMiB = 800, 192
	c := localtest.Up(t, cityWithSmallEdge(budgetMiB), "--placement", "static")
	ballast := strings.Repeat("x", 256<<10)
	id := localtest.NewID()
	for _, call := range []struct {
		step
		headers []string
	}{
		{step{"add", addOne, `{"count":1}`}, id},
		{step{"put", `{"key":"ballast","value":"` + ballast + `"}`, `{}`}, nil},
		{step{"add", addOne, `{"count":2}`}, nil},
		{step{"add", addOne, `{"count":1}`}, id},
		{step{"get", `{"key":"ballast"}`, `{"value":"` + ballast + `"}`}, nil},
	} {
		inParallel(groups, 16, func(i int) {
			if !t.Failed() {
				wantJSON(t, c.Insist("e1", fmt.Sprint("kv/evicted", i), call.method, call.argument, call.headers...), call.want)
			}
		})
	}
	if peak := nodeStatus(t, c, "e1").Process.PeakRSSBytes; peak == 0 || peak > budgetMiB<<20 {
		t.Errorf("e1 peaked at %d MiB of its %d", peak>>20, budgetMiB)
	}
}
