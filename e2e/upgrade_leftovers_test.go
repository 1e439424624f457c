package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

// upWithFifthRelease has that release found a small city. Upgrade kills some nodes, and then starts them with this tree.
func upWithFifthRelease(t *testing.T) (c *localtest.Cluster, upgrade func(nodes ...string)) {
	if !slices.Contains(strings.Split(*releases, ","), fifthRelease) {
		t.Skip("needs -releases " + fifthRelease)
	}
	t.Parallel()
	old := otherRelease(t, fifthRelease)
	c, program := upWith(t, old, localtest.WriteFile(t, "city.toml", localtest.SmallCity()))
	c.Command = old
	return c, func(nodes ...string) {
		c.Fault("kill", nodes...)
		program.become(t, localtest.Binary(t))
		c.Fault("start", nodes...)
		c.Command = ""
		for _, node := range nodes {
			c.AwaitReady(node)
		}
	}
}

// finishUpgrade waits until the nodes that have just started have told the root of their release.
func finishUpgrade(t *testing.T, c *localtest.Cluster, flags ...string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if r := c.Run(append([]string{"upgrade", "finish"}, flags...)...); r.Code != 0 {
			return fmt.Errorf("%v", r)
		}
		return nil
	})
}

// writeLocally waits until a cut-off site of an earlier release takes a write.
func writeLocally(t *testing.T, c *localtest.Cluster, site, group, method, argument, id string) localtest.Response {
	t.Helper()
	r := c.MustCall(site, group, method, argument, "Idempotency-Key", id)
	wantSaved(t, r, "local")
	return r
}

// putWithNoID puts new keys at an entry until it is told to stop, and then gives those that were acknowledged.
func putWithNoID(c *localtest.Cluster, entry, group string) (stop func() []string) {
	var stopped atomic.Bool
	done := make(chan []string)
	go func() {
		var saved []string
		for i := 0; !stopped.Load(); i++ {
			key := fmt.Sprint(entry, "/", i)
			if c.Call(entry, group, "put", `{"key":"`+key+`","value":"x"}`).Status == http.StatusOK {
				saved = append(saved, key)
			}
			time.Sleep(10 * time.Millisecond)
		}
		done <- saved
	}()
	return func() []string {
		stopped.Store(true)
		return <-done
	}
}

func TestWritesAtSitesOfTheFifthReleaseOutliveAnUpgrade(t *testing.T) {
	const sum, pot, early = "kv/sum", "kv/pot", "kv/early"
	c, upgrade := upWithFifthRelease(t)
	c.Must("conditions", "--radio", "29ms") // so every site is far, and has buddies
	for _, group := range []string{sum, pot, early} {
		c.Create("r1", group, "causal")
		keepOnRegionals(t, c, group)
		c.Move(group, "r1")
		c.MustCall("r1", group, "add", addOne)
		for _, edge := range edges {
			awaitCopy(t, c, group, edge)
			c.MustCall(edge, group, "add", `{"key":"k","n":0}`)
		}
	}
	localtest.Eventually(t, func() error {
		if ran := c.MustCall("e4", early, "put", `{"key":"first","value":"x"}`).Header.Get("Tagalong-Node"); ran != "e4" {
			return fmt.Errorf("no write is answered early, but one ran on %s", ran)
		}
		return nil
	})
	stopPutting := putWithNoID(c, "e4", early)

	c.Fault("partition", "e1", "e2", "e3")
	sessions := map[string][]string{}
	for edge, n := range map[string]int{"e1": 10, "e2": 100, "e3": 1000} {
		sessions[edge] = writeLocally(t, c, edge, sum, "add", fmt.Sprintf(`{"key":"k","n":%d}`, n), edge).Session()
	}
	took := writeLocally(t, c, "e2", pot, "take", countIt, "take")
	wantSum := func(edge string, want int) {
		t.Helper()
		wantJSON(t, c.MustCall("r3", sum, "count", countIt, sessions[edge]...), fmt.Sprintf(`{"count":%d}`, want))
	}

	saved := stopPutting()
	c.Fault("kill", "e1", "e2", "e3")
	c.Fault("heal")
	upgrade(c.Names("e1", "e2", "e3")...)

	// The take mustn't have an add that it never saw.
	c.MustCall("r1", pot, "add", `{"key":"k","n":20}`, localtest.NewID()...)
	c.Fault("start", "e1")
	wantSum("e1", 11)
	c.Fault("start", "e2")
	wantSum("e2", 111)
	wantRefusal(t, c.Insist("e2", pot, "count", countIt, took.Session()...), http.StatusGone, "session_lost")
	awaitCount(t, c, pot, 21, "r1", "e2")

	// A site comes back only after the upgrade is finished.
	finishUpgrade(t, c, "--bar-silent")
	c.Fault("partition", "e3")
	c.Fault("start", "e3")
	localtest.Eventually(t, func() error {
		if own := c.Do("e3", http.MethodGet, "/v1/status", ""); !strings.Contains(own.Body, `"streams":1`) {
			return fmt.Errorf("e3 doesn't count what it holds: %v", own)
		}
		return nil
	})
	c.Fault("heal")
	wantSum("e3", 1111)
	awaitCount(t, c, sum, 1111, c.Names()...)
	all := c.MustCall("r1", early, "dump", `{}`, c.MustCall("r1", early, "add", addOne).Session()...).Body
	if i := slices.IndexFunc(saved, func(key string) bool { return !strings.Contains(all, `"`+key+`"`) }); i >= 0 || len(saved) == 0 {
		t.Errorf("of %d acknowledged puts, number %d is lost", len(saved), i)
	}
	awaitHealth(c)
	if kept := awaitFailed(t, c, 1)[0]; kept.Method != "take" || kept.Site != "e2" {
		t.Errorf("listed %+v", kept)
	}
	wantNothingSetAside(t, c)
}

func TestWritesAtABoxOfTheFifthReleaseAreKeptIfItsDiskWasRetired(t *testing.T) {
	const group = "kv/kept"
	c, upgrade := upWithFifthRelease(t)
	c.Create("r2", group, "causal")
	c.MustCall("r2", group, "add", addOne)
	keepOnRegionals(t, c, group)
	awaitCopy(t, c, group, "e1")
	c.MustCall("e1", group, "add", `{"key":"k","n":0}`)
	c.Fault("partition", "e1")
	writeLocally(t, c, "e1", group, "add", `{"key":"k","n":10}`, "ten")
	writeLocally(t, c, "e1", group, "add", `{"key":"k","n":100}`, "hundred")
	last := writeLocally(t, c, "e1", group, "add", `{"key":"k","n":1000}`, "thousand")
	upgrade(c.Names("e1")...)
	finishUpgrade(t, c, "--bar-silent")

	// An empty folder takes the name, and then the first one is put back.
	c.Fault("kill", "e1")
	folder, first := c.Node("e1").DataDir, filepath.Join(t.TempDir(), "first")
	copyFolder := func(to, from string) {
		if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			t.Fatal(err)
		}
	}
	copyFolder(first, folder)
	c.Fault("wipe", "e1")
	c.Fault("heal")
	c.Fault("start", "e1")
	awaitHealth(c)
	wantRefusal(t, c.Insist("e3", group, "count", countIt, last.Session()...), 410, "session_lost")
	c.Fault("kill", "e1")
	c.Fault("wipe", "e1")
	copyFolder(folder, first)
	c.Fault("start", "e1")

	kept := awaitFailed(t, c, 3)
	if w := kept[1]; w.Kind != "write" || w.Site != "e1" || w.Method != "add" || w.Argument != `{"key":"k","n":100}` || !strings.Contains(w.Cause, "retired") {
		t.Errorf("listed %+v", kept)
	}
	if table := c.Must("failed"); !strings.Contains(table, "write at e1") {
		t.Errorf("failed says:\n%s", table)
	}
	localtest.Eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(folder, "salvage.json")); !os.IsNotExist(err) {
			return os.ErrExist
		}
		return nil
	})

	// They go with their group, and none runs unasked.
	awaitHealth(c)
	c.Move(group, "r3")
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", backup)
	c.Must("discard", group, "--all")
	awaitFailed(t, c, 0)
	c.Must("restore", "--overwrite", backup)
	c.Must("retry")
	awaitFailed(t, c, 3)
	awaitCount(t, c, group, 1, "r3")

	c.Must("retry", group, kept[0].ID)
	awaitCount(t, c, group, 11, "r3")
	wantJSON(t, c.MustCall("e3", group, "add", `{"key":"k","n":10}`, "Idempotency-Key", "ten"), `{"count":11}`)
	wantFailure(t, c.Run("retry", group, kept[0].ID), "may have run by now")
	if said := c.Must("discard", group, kept[1].ID); !strings.Contains(said, `"n":100}`) {
		t.Errorf("discard says:\n%s", said)
	}
	c.Must("retry", "kv", "--writes")
	awaitFailed(t, c, 0)
	awaitCount(t, c, group, 1011, c.Names()...)
}
