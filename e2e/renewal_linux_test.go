package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
	"tagalong/internal/tools/localtest/damage"
)

// What keeps a failed store's files open keeps its memory too, and is exact to measure.
func TestAStoreThatFailsUnderItsNodeIsFreed(t *testing.T) {
	for _, started := range []string{"by up", "by hand, on any port"} {
		t.Run(started, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, cityWithSmallEdge(192), "--placement", "static")
			dir := c.Node("e1").DataDir
			c.Create("e1", "kv/a", "strict")
			c.Move("kv/a", "e1")
			c.MustCall("e1", "kv/a", "add", addOne)
			tables := func() []string {
				paths, _ := filepath.Glob(dir + "/store/*.sst")
				return paths
			}
			for i := 0; len(tables()) < 2; i++ {
				c.MustCall("e1", "kv/a", "put", fmt.Sprintf(`{"key":"k%d","value":"%s"}`, i%3, strings.Repeat(rand.Text(), 10_000)))
			}
			c.Fault("kill", "e1")
			if started == "by up" {
				c.Fault("start", "e1")
			} else {
				localtest.Start(t, append(byHand(t, c, "e1"), "--memory-mib", "192", "--client-listen", "127.0.0.1:0", "--seed", peerAddress(t, c, "r1"))...)
			}
			awaitHealth(c)
			url, holders := urlOf(t, c, "e1"), holdersOf(filepath.Join(dir, "lock"))

			localtest.Eventually(t, func() error {
				for _, path := range tables() {
					_ = damage.Cut(0).ToFile(path) // it may have gone
				}
				c.Run("move", "kv/a", "e1")
				c.Call("e2", "kv/a", "put", `{"key":"more","value":"`+strings.Repeat(rand.Text(), 10_000)+`"}`)
				if aside, _ := filepath.Glob(dir + "/store.aside*"); len(aside) == 0 {
					return errors.New("the damage goes unnoticed")
				}
				return nil
			})
			awaitHealth(c)
			awaitCount(t, c, "kv/a", 1, "e2")
			if kept := holdersOf(dir + "/store.aside"); len(kept) > 0 {
				t.Errorf("the failed store's files are still open, in %v", kept)
			}
			if now := holdersOf(filepath.Join(dir, "lock")); len(now) != 1 || !slices.Equal(now, holders) || urlOf(t, c, "e1") != url {
				t.Errorf("the node was %v at %s, and is %v at %s", holders, url, now, urlOf(t, c, "e1"))
			}
		})
	}
}

// holdersOf lists the processes that have a file open whose path begins so.
func holdersOf(prefix string) (processes []string) {
	open, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, link := range open {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, prefix) {
			processes = append(processes, filepath.Dir(filepath.Dir(link)))
		}
	}
	return slices.Compact(processes)
}

func urlOf(t *testing.T, c *localtest.Cluster, node string) string {
	type row struct{ Name, URL string }
	nodes := decode[struct{ Nodes []row }](t, c.Must("status", "--json")).Nodes
	return nodes[slices.IndexFunc(nodes, func(n row) bool { return n.Name == node })].URL
}
