package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/local"
	"tagalong/internal/tools/localtest"
)

// boxes are three regionals that run as an operator would run them.
type boxes struct {
	*testing.T
	secrets, data string
	port          int
	programs      [3]string
	moreFlags     []string
	running       [3]*localtest.Process
	tokens        struct{ admin, join string }
}

func (b *boxes) address(offset int) string { return fmt.Sprint("127.0.0.1:", b.port+offset) }
func (b *boxes) folder(i int) string       { return filepath.Join(b.data, fmt.Sprint("r", i)) }

func (b *boxes) flags(i int) []string {
	return append([]string{"--name", fmt.Sprint("r", i), "--kind", "regional", "--metro", "m", "--lat", "52", "--lon", "13", "--data", b.folder(i), "--samples", "--trust-disk",
		"--peer-listen", b.address(2 * i), "--client-listen", b.address(2*i + 1), "--seed", b.address(0) + "," + b.address(2)}, b.moreFlags...)
}

func (b *boxes) start(some ...int) {
	for _, i := range some {
		cmd := exec.Command(b.programs[i], append([]string{"node"}, b.flags(i)...)...)
		cmd.Env = append(os.Environ(), "TAGALONG_JOIN_TOKEN="+b.tokens.join)
		b.running[i] = localtest.StartCommand(b, cmd)
	}
}

// cutPower leaves the folders, and nothing in memory.
func (b *boxes) cutPower(some ...int) {
	for _, i := range some {
		b.running[i].Stop(syscall.SIGKILL)
		loseWatermark(b.T, localtest.Node{DataDir: b.folder(i)})
	}
}

func (b *boxes) run(args ...string) localtest.Result { return b.runAt(0, args...) }

func (b *boxes) runAt(i int, args ...string) localtest.Result {
	return localtest.Run(b, slices.Concat(args, []string{"--url", "http://" + b.address(2*i+1), "--token", b.tokens.admin})...)
}

func (b *boxes) await(text string, args ...string) {
	b.Helper()
	localtest.Eventually(b, func() error {
		if r := b.run(args...); r.Code != 0 || !strings.Contains(r.Stdout, text) {
			return fmt.Errorf("want %q, got %v", text, r)
		}
		return nil
	})
}

func (b *boxes) add(group string, want int) {
	b.Helper()
	b.await(fmt.Sprintf(`{"count":%d}`, want), "call", group, "add", addOne, "--id", fmt.Sprint("add-", want))
}

func foundBoxes(t *testing.T, program string, moreFlags ...string) *boxes {
	b := &boxes{T: t, secrets: newSecrets(t), data: t.TempDir(), port: reservePorts(t, 6), programs: [3]string{program, program, program}, moreFlags: moreFlags}
	secrets, err := local.ReadSecrets(b.secrets)
	if err != nil {
		t.Fatal(err)
	}
	b.tokens.admin, b.tokens.join = secrets.AdminToken, secrets.RegionalJoinToken
	if r := localtest.StartCommand(t, exec.Command(program, append([]string{"found", b.secrets}, b.flags(0)...)...)).Wait(); r.Code != 0 {
		t.Fatal(r)
	}
	b.start(0, 1, 2)
	return b
}

func TestTrustedDisksOutlastAPowerCutThatKillsABox(t *testing.T) {
	t.Parallel()
	b := foundBoxes(t, localtest.Binary(t))
	b.add("kv/old", 1)
	b.await("Nothing is wrong", "status", "--wait", "10s")

	b.cutPower(0, 1, 2)
	b.start(0, 1)
	b.add("kv/old", 2)
	b.add("kv/new", 1)
	if r := b.run("status"); strings.Contains(r.Stdout, "stopped") {
		t.Errorf("no group is stopped, but: %v", r)
	}

	// A copy of the folder is not the volume that was vouched for.
	b.cutPower(1)
	if out, err := exec.Command("sh", "-c", `mv "$0" "$0.old" && cp -a "$0.old" "$0"`, b.folder(1)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	b.start(1)
	b.await("r2: groups may be stopped", "status")
	b.await("this frees them: tagalong remove --dead r2", "status")
	if r := b.run("call", "kv/old", "add", addOne, "--id", "add-3", "--timeout", "6s"); r.Code == 0 {
		t.Errorf("the copy has voted: %v", r)
	}
	b.start(2)
	b.add("kv/old", 3)
}
