package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"tagalong/internal/tools/local"
	"tagalong/internal/tools/localtest"
)

// buildWithClock builds a tagalong whose nodes add the duration in a file to their wall clocks. No test may set the machine's.
func buildWithClock(t *testing.T) (binary string, set func(time.Duration)) {
	dir := t.TempDir()
	offset, original := filepath.Join(dir, "offset"), filepath.Join(localtest.Root(), "internal/server/loop/clock.go")
	source, err := os.ReadFile(original)
	if err != nil {
		t.Fatal(err)
	}
	changed := strings.NewReplacer(`import "time"`, `import ("os"; "time")`, "return time.Now()",
		fmt.Sprintf("text, _ := os.ReadFile(%q); d, _ := time.ParseDuration(string(text)); return time.Now().Add(d)", offset)).Replace(string(source))
	overlay, _ := json.Marshal(map[string]map[string]string{"Replace": {original: localtest.WriteFile(t, "clock.go", changed)}})
	binary = filepath.Join(dir, "tagalong")
	build := exec.Command("go", "build", "-overlay", localtest.WriteFile(t, "overlay.json", string(overlay)), "-o", binary, "./cmd/tagalong")
	build.Dir = localtest.Root()
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return binary, func(d time.Duration) {
		if err := os.Rename(localtest.WriteFile(t, "offset", d.String()), offset); err != nil {
			t.Fatal(err)
		}
	}
}

type clocksReport struct {
	Time    time.Time
	AheadMs *int64 `json:"clocks_ahead_ms"`
	JumpMs  int64  `json:"jump_ms"`
}

// awaitTime waits until `tagalong time` shows the cluster's time and the clocks so far beyond the true one, to a minute.
func awaitTime(t *testing.T, run func(...string) localtest.Result, cluster, clocks time.Duration) {
	t.Helper()
	localtest.Eventually(t, func() error {
		var got clocksReport
		r := run("time", "--json")
		if json.Unmarshal([]byte(r.Stdout), &got) != nil || got.AheadMs == nil ||
			(time.Until(got.Time)-cluster).Abs() > time.Minute || (time.Duration(*got.AheadMs)*time.Millisecond+cluster-clocks).Abs() > time.Minute {
			return fmt.Errorf("got %v\nwant the time %v ahead, and the clocks %v", r, cluster, clocks)
		}
		return nil
	})
}

func TestWrongClocks(t *testing.T) {
	t.Parallel()
	binary, setClocks := buildWithClock(t)
	t.Run("a real cluster waits for its operator", func(t *testing.T) { waitsForItsOperator(t, binary, setClocks) })
	t.Run("a local cluster follows them", func(t *testing.T) {
		setClocks(0)
		dir := filepath.Join(t.TempDir(), "cluster")
		city := localtest.WriteFile(t, "city.toml", localtest.SmallCity())
		c := localtest.Await(t, localtest.StartCommand(t, exec.Command(binary, "up", "--dir", dir, "--city", city)), dir)
		for _, jump := range []time.Duration{72 * time.Hour, 0} {
			setClocks(jump)
			awaitTime(t, c.Run, jump, jump)
		}
	})
}

func waitsForItsOperator(t *testing.T, binary string, setClocks func(time.Duration)) {
	const nodes, jump = 3, 3 * time.Hour
	path, data, port := newSecrets(t), t.TempDir(), reservePorts(t, 2*nodes)
	secrets, err := local.ReadSecrets(path)
	if err != nil {
		t.Fatal(err)
	}
	address := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	flags := func(i int) []string {
		name := fmt.Sprint("r", i)
		return []string{"--name", name, "--kind", "regional", "--metro", "m", "--lat", "52", "--lon", "13", "--data", filepath.Join(data, name), "--samples",
			"--peer-listen", address(2 * i), "--client-listen", address(2*i + 1), "--seed", address(0) + "," + address(2)}
	}
	var running [nodes]*localtest.Process
	start := func(i int) {
		cmd := exec.Command(binary, append([]string{"node"}, flags(i)...)...)
		cmd.Env = append(os.Environ(), "TAGALONG_JOIN_TOKEN="+secrets.RegionalJoinToken)
		running[i] = localtest.StartCommand(t, cmd)
	}
	restart := func(some ...int) {
		for _, i := range some {
			running[i].Stop(syscall.SIGKILL)
		}
		for _, i := range some {
			start(i)
		}
	}
	run := func(args ...string) localtest.Result {
		return localtest.Run(t, append(args, "--url", "http://"+address(1), "--token", secrets.AdminToken)...)
	}
	succeed := func(args ...string) (r localtest.Result) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if r = run(args...); r.Code != 0 {
				return fmt.Errorf("%v", r)
			}
			return nil
		})
		return r
	}
	wantPresent := func(want bool) {
		t.Helper()
		if r := succeed("call", "presence/square", "nearby", "{}"); strings.Contains(r.Stdout, "alice") != want {
			t.Fatalf("got %v, want a key of ten minutes to be there: %v", r, want)
		}
	}
	if r := localtest.Run(t, append([]string{"found", path}, flags(0)...)...); r.Code != 0 {
		t.Fatal(r)
	}
	for i := range nodes {
		start(i)
	}
	succeed("status", "--wait", "1s")
	succeed("call", "presence/square", "update", `{"player":"alice","lat":52,"lon":13}`)

	setClocks(jump)
	awaitTime(t, run, 0, jump)
	if r := succeed("status"); !strings.Contains(r.Stdout, "ahead of the cluster's time") || !strings.Contains(r.Stdout, "tagalong time accept") {
		t.Errorf("status doesn't name the jump and its command: %v", r)
	}
	restart(0, 1)
	awaitTime(t, run, 0, jump)
	wantPresent(true)

	setClocks(-jump)
	restart(0, 1, 2)
	awaitTime(t, run, 0, -jump)
	wantPresent(true)
	wantFailure(t, run("time", "accept"), "--back")

	setClocks(jump)
	if got := decode[clocksReport](t, succeed("time", "accept", "--json").Stdout); got.JumpMs < (jump - 2*time.Minute).Milliseconds() {
		t.Errorf("the time has jumped by %d ms", got.JumpMs)
	}
	awaitTime(t, run, jump, jump)
	wantPresent(false)

	setClocks(0)
	succeed("time", "accept", "--back")
	awaitTime(t, run, 0, 0)

	// Every machine boots into clocks that are minutes ahead.
	succeed("call", "presence/square", "update", `{"player":"alice","lat":52,"lon":13}`)
	const ahead = 9 * time.Minute
	for i := range nodes {
		running[i].Stop(syscall.SIGKILL)
		if err := os.Remove(filepath.Join(data, fmt.Sprint("r", i), "boot")); err != nil && runtime.GOOS == "linux" { // by which its uptime would measure the stop
			t.Fatal(err)
		}
	}
	setClocks(ahead)
	for i := range nodes {
		start(i)
	}
	succeed("call", "presence/square", "update", `{"player":"bob","lat":52,"lon":13}`)
	awaitTime(t, run, 0, ahead)
	if r := succeed("status"); !strings.Contains(r.Stdout, "it catches up within") {
		t.Errorf("status doesn't name the lag: %v", r)
	}
	setClocks(0)
	succeed("time", "accept", "--back")
	awaitTime(t, run, 0, 0)

	// A long stop of every node.
	update := []string{"call", "presence/square", "update", `{"player":"alice","lat":52,"lon":13}`}
	succeed(update...)
	setClocks(jump)
	restart(0, 1, 2)
	localtest.Eventually(t, func() error {
		if status, r := run("status"), run(update...); !strings.Contains(status.Stdout, "refuses the calls that need the time") || !strings.Contains(r.Stderr, "tagalong time accept") {
			return fmt.Errorf("the cluster doesn't ask for its operator: %v\n%v", status, r)
		}
		return nil
	})
	succeed("time", "accept")
	wantPresent(false)
	succeed(update...)
}
