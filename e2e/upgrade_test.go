package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
	"tagalong/internal/tools/operate"
	"tagalong/internal/version"
)

// installed is the path from which a local cluster starts its nodes.
type installed string

// become takes a program from among the temporary files.
func (path installed) become(t *testing.T, binary string) {
	t.Helper()
	if err := errors.Join(os.RemoveAll(string(path)), os.Link(binary, string(path))); err != nil {
		t.Fatal(err)
	}
}

// upWith has a release found a city.
func upWith(t *testing.T, release, city string) (*localtest.Cluster, installed) {
	t.Helper()
	program, dir := installed(filepath.Join(t.TempDir(), "tagalong")), filepath.Join(t.TempDir(), "cluster")
	program.become(t, release)
	up := exec.Command(string(program), "up", "--dir", dir, "--city", city)
	return localtest.Await(t, localtest.StartCommand(t, up), dir), program
}

func buildNextRelease(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "next")
	build := exec.Command("go", "build", "-ldflags", "-X tagalong/internal/version.rehearsal=yes", "-o", path, "./cmd/tagalong")
	build.Dir = localtest.Root()
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return path
}

func TestAClusterIsUpgradedOneNodeAtATime(t *testing.T) {
	t.Parallel()
	old, next := localtest.Binary(t), buildNextRelease(t)
	c, program := upWith(t, old, localtest.WriteFile(t, "city.toml", localtest.SmallCity()))

	written := int64(0)
	write := func(node string) {
		t.Helper()
		written++
		for _, level := range levels {
			c.MustCall(node, "kv/"+level, "add", addOne, localtest.NewID()...)
		}
	}
	restart := func(node, release string) {
		t.Helper()
		program.become(t, release)
		c.Fault("kill", node)
		write(c.Names(node, "e4")[0])
		c.Fault("start", node)
		c.AwaitReady(node)
		write(node)
	}
	awaitBarred := func(node string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if r := c.Do(node, http.MethodGet, "/healthz", ""); r.Status != http.StatusServiceUnavailable || !strings.Contains(r.Detail, "barred") {
				return fmt.Errorf("/healthz gives %v", r)
			}
			return nil
		})
	}
	wantState := func(want operate.Upgrade) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if got := decode[operate.Upgrade](t, c.Must("upgrade", "--json")); fmt.Sprint(got) != fmt.Sprint(want) {
				return fmt.Errorf("got %+v, want %+v", got, want)
			}
			return nil
		})
	}
	for _, level := range levels {
		c.Create("r1", "kv/"+level, level)
		keepOnRegionals(t, c, "kv/"+level)
	}
	from := version.Supported().Latest
	wantState(operate.Upgrade{Version: from, Next: from})

	c.Fault("kill", "e4")
	for _, node := range c.Names("e4") {
		restart(node, next)
	}
	restart("r2", old)
	wantState(operate.Upgrade{Version: from, Next: from + 1, Behind: []string{"r2"}, Silent: []string{"e4"}})
	wantFailure(t, c.Run("upgrade", "finish", "--bar-silent"), "upgrade them first: r2")
	restart("r2", next)
	wantState(operate.Upgrade{Version: from, Next: from + 1, Silent: []string{"e4"}})
	wantFailure(t, c.Run("upgrade", "finish"), "--bar-silent")
	for range 2 {
		c.Must("upgrade", "finish", "--bar-silent")
		write("e1")
	}

	program.become(t, old)
	c.Fault("start", "e4")
	awaitBarred("e4")
	wantRefusal(t, c.Call("e4", "kv/strict", "add", addOne), http.StatusServiceUnavailable, "no_quorum")
	wantState(operate.Upgrade{Version: from + 1, Next: from + 1, Barred: []string{"e4"}})
	if status := c.Must("status"); !strings.Contains(status, "e4: barred") {
		t.Errorf("status doesn't name the barred node:\n%s", status)
	}

	c.Fault("kill", "e1")
	c.Run("fault", "start", "e1") // the node may listen before it ends
	localtest.Eventually(t, func() error {
		if log, _ := os.ReadFile(filepath.Join(c.Dir, "_logs", "e1.log")); !strings.Contains(string(log), "the data has format") || !strings.Contains(c.Output(), "a node has ended") {
			return errors.New("the old release has not refused an upgraded folder")
		}
		return nil
	})
	program.become(t, next)
	c.Fault("start", "e1")
	restart("e4", next)
	awaitHealth(c)
	for _, level := range levels {
		awaitCount(t, c, "kv/"+level, written, slices.Concat(edges, regionals)...)
	}
	wantNothingSetAside(t, c)

	c.Fault("kill", "e4")
	c.Fault("wipe", "e4")
	program.become(t, old)
	c.Fault("start", "e4")
	awaitBarred("e4")
	localtest.Eventually(t, func() error {
		if status := c.Must("status"); !strings.Contains(status, "e4: barred") {
			return fmt.Errorf("status doesn't name the barred node:\n%s", status)
		}
		return nil
	})
	localtest.Eventually(t, func() error {
		if got := decode[operate.Upgrade](t, c.Must("upgrade", "--json")); !slices.Contains(got.Barred, "e4") {
			return fmt.Errorf("upgrade gives %+v", got)
		}
		return nil
	})
}
