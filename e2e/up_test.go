package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

// processState is the first letter of what ps says, or zero if the process has ended.
func processState(pid int) byte {
	state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err == nil {
		state = state[bytes.LastIndexByte(state, ')')+1:]
	} else {
		state, _ = exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
	}
	if state = bytes.TrimSpace(state); len(state) == 0 || state[0] == 'Z' {
		return 0
	}
	return state[0]
}

func TestUpNeedsNoToolchainAndDescribesItsNodes(t *testing.T) {
	t.Parallel()
	cmd := exec.Command(localtest.Binary(t), "up")
	cmd.Dir, cmd.Env = t.TempDir(), []string{"PATH=/nowhere"}
	c := localtest.Await(t, localtest.StartCommand(t, cmd), filepath.Join(cmd.Dir, ".tagalong"))
	for _, node := range c.Names() {
		if r := c.Call(node, "kv/at-once", "add", addOne, within(60_000)...); r.Status != 200 {
			t.Errorf("cluster.json exists, but a call at %s gave %v", node, r)
		}
	}
	if info, err := os.Stat(filepath.Join(c.Dir, "cluster.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", info, err)
	}
	pids := map[int]bool{}
	for _, n := range c.Nodes {
		info, err := os.Stat(n.DataDir)
		if err != nil || info.Mode().Perm() != 0o700 || filepath.Base(n.DataDir) != n.Name || n.Metro == "" || n.Domain == "" ||
			n.Kind != "edge" && n.Kind != "regional" || !strings.HasPrefix(n.URL, "http://127.0.0.1:") || pids[n.PID] || processState(n.PID) == 0 {
			t.Errorf("%+v: %v, %v", n, info, err)
		}
		pids[n.PID] = true
	}
	wantFailure(t, c.Run("up"), "already running")
	c.Must("call", "kv/at-once", "add", addOne)
}

func TestUpLeavesNoProcessAndResumes(t *testing.T) {
	c := up(t)
	var last localtest.Response
	id := localtest.NewID()
	c.MustCall("e1", "kv/kept", "add", addOne, id...)
	for i, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM} {
		wantJSON(t, c.MustCall("e2", "kv/kept", "add", addOne, id...), `{"count":1}`)
		r := c.MustCall("e1", "kv/kept", "add", addOne)
		if r.Int("count") != int64(i+2) || r.Number("Tagalong-Epoch") < last.Number("Tagalong-Epoch") || r.Number("Tagalong-Version") <= last.Number("Tagalong-Version") {
			t.Fatalf("in run %d got %v %v, after %v", i+1, r, r.Header, last.Header)
		}
		last = r

		c.Fault("kill", "e3")
		c.Fault("start", "e3")
		c.Fault("pause", "e4")
		c.Fault("partition", "e1")
		var pids []int
		for _, name := range c.Names() {
			pids = append(pids, c.Node(name).PID)
		}
		if result := c.Stop(sig); sig != syscall.SIGKILL && result.Code != 0 {
			t.Errorf("after %v: %v", sig, result)
		}
		for _, pid := range pids {
			localtest.Eventually(t, func() error {
				if processState(pid) != 0 {
					return fmt.Errorf("process %d outlived %v", pid, sig)
				}
				return nil
			})
		}
		localtest.Eventually(t, func() error {
			if r := c.Run("status"); r.Code != 1 || !strings.Contains(r.Stderr, "no cluster is running") {
				return fmt.Errorf("status after %v: %v", sig, r)
			}
			return nil
		})
		if sig != syscall.SIGTERM {
			c = localtest.Resume(t, c.Dir)
		}
	}
	wantFailure(t, c.Run("up", "--city", "near-demo"), "which this city lacks")
}

func TestUpRefusesBadInputAndChangesNothing(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "cluster")
	broken := localtest.WriteFile(t, "city.toml", strings.Replace(localtest.SmallCity(), `"edge"`, `"cloud"`, 1))
	for cause, flags := range map[string][]string{"cloud": {"--city", broken}, "absent.toml": {"--city", "absent.toml"}, "psychic": {"--placement", "psychic"}} {
		wantFailure(t, localtest.Run(t, append(flags, "up", "--dir", dir)...), cause)
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%v left %s behind", flags, dir)
		}
	}
}

func TestFaults(t *testing.T) {
	stories(t, up(t), story{"kill and start", killAndStart}, story{"pause and resume", pauseAndResume},
		story{"partition and heal", partitionAndHeal}, story{"wipe", wipe}, story{"mistakes", faultMistakes})
}

func killAndStart(t *testing.T, c *localtest.Cluster) {
	c.MustCall("e1", "kv/killed", "add", addOne)
	c.Move("kv/killed", "e1")
	before := c.Node("e1")
	c.Fault("kill", "e1")
	if processState(before.PID) != 0 {
		t.Error("a killed node still runs")
	}
	wantJSON(t, c.MustCall("e2", "kv/killed", "add", addOne), `{"count":2}`)
	if status := c.Run("status"); !strings.Contains(status.Stdout, "fault start e1") {
		t.Errorf("status doesn't say what to do: %v", status)
	}
	if r := c.Do("e1", "GET", "/healthz", ""); r.Status != 0 {
		t.Errorf("a killed node answered %v", r)
	}
	c.Fault("start", "e1")
	if after := c.Node("e1"); after.URL != before.URL || after.PID == before.PID || processState(after.PID) == 0 {
		t.Errorf("%+v was started again as %+v", before, after)
	}
	wantJSON(t, c.MustCall("e1", "kv/killed", "add", addOne), `{"count":3}`)

	// The supervisor learns of a kill by pid only once the process is gone, which takes a while.
	for range 3 {
		dying := c.Node("e1").PID
		if err := syscall.Kill(dying, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		if c.Must("fault", "start", "e1"); c.Node("e1").PID == dying {
			t.Fatal("a dying node was taken for a running one")
		}
	}
	c.AwaitReady("e1")
}

func pauseAndResume(t *testing.T, c *localtest.Cluster) {
	for range 2 {
		c.Fault("pause", "e2", "e3")
		if state := processState(c.Node("e3").PID); state != 'T' {
			t.Errorf("a paused node is in state %c", state)
		}
	}
	c.Fault("resume", "e2", "e3")
	c.AwaitReady("e2", "e3")
}

func partitionAndHeal(t *testing.T, c *localtest.Cluster) {
	const group = "kv/parted"
	c.MustCall("e1", group, "add", addOne)
	c.Move(group, "e1")
	c.Fault("partition", "e1")
	wantUnavailable(t, c.Call("e1", group, "put", `{"key":"x","value":"x"}`, within(300)...))
	wantUnavailable(t, c.Call("e1", group, "count", countIt, within(300)...))
	if r := c.Do("e1", "POST", "/v1/groups/"+group+"/move", `{"to":"e3"}`, within(300)...); r.Status != 504 {
		t.Errorf("a move was tried past its timeout: %v", r)
	}
	wantJSON(t, c.MustCall("e2", group, "add", addOne), `{"count":2}`)

	keepOnRegionals(t, c, group)
	c.Fault("partition", "e2,e3", "e4")
	wantJSON(t, c.MustCall("e1", group, "count", countIt), `{"count":2}`)
	c.Fault("kill", "e4")
	c.Fault("start", "e4")
	wantUnavailable(t, c.Call("e4", group, "count", countIt, within(300)...))
	c.Fault("heal")
	awaitCount(t, c, group, 2, c.Names()...)
}

func wipe(t *testing.T, c *localtest.Cluster) {
	const group = "kv/wiped"
	c.MustCall("e1", group, "add", addOne)
	// r1 founded the cluster, and must not found another. The group stays idle, so only repair can keep it alive.
	for _, node := range []string{"r1", "r2", "r3", "e1"} {
		c.Fault("kill", node)
		c.Fault("wipe", node)
		if _, err := os.Stat(c.Node(node).DataDir); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the data of %s is still there", node)
		}
		c.Fault("start", node)
		awaitHealth(c)
	}
	wantJSON(t, c.MustCall("r1", group, "count", countIt), `{"count":1}`)
}

func faultMistakes(t *testing.T, c *localtest.Cluster) {
	wantFailure(t, c.Run("fault", "kill", "e2", "e9"), "e9")
	wantFailure(t, c.Run("fault", "partition", "e2,e9"), "e9")
	wantFailure(t, c.Run("fault", "wipe", "e2"), "fault kill")
	wantFailure(t, c.Run("fault", "explode", "e2"), "explode")
	c.MustCall("e2", "kv/unharmed", "add", addOne)
}
