package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

func scaffold(t *testing.T, name string) string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), name)
	if r := localtest.Run(t, "init", dir); r.Code != 0 {
		t.Fatal(r)
	}
	return dir
}

// edit writes a file's text, with one change, as a function's main.go.
func edit(t *testing.T, dir, from, old, new string) {
	t.Helper()
	text, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, "main.go"), []byte(strings.Replace(string(text), old, new, 1)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func deployUnruly(t *testing.T, c *localtest.Cluster, edition string) {
	t.Helper()
	dir := scaffold(t, "unruly")
	edit(t, dir, "testdata/unruly.go", `"first"`, `"`+edition+`"`)
	c.Must("deploy", dir)
}

func TestFunctions(t *testing.T) {
	stories(t, up(t),
		story{"init and deploy", initAndDeploy}, story{"deploys and rollbacks fail no call", deployUnderLoad},
		story{"hostile calls fail alone", hostileCalls}, story{"logs follow a group", logsFollow}, story{"a timer fires once", timerFiresOnce},
	)
}

func initAndDeploy(t *testing.T, c *localtest.Cluster) {
	dir := scaffold(t, "tally")
	wantFailure(t, localtest.Run(t, "init", dir), "already exists")
	c.Must("deploy", dir)
	for i, node := range c.Names() {
		wantJSON(t, c.MustCall(node, "tally/alice", "add", `{"n":1}`), fmt.Sprintf(`{"count":%d}`, i+1))
	}
	wantFailure(t, c.Run("deploy", localtest.WriteFile(t, "tally.wasm", "not a module")), "module")
	edit(t, dir, filepath.Join(dir, "main.go"), "func main", "fnuc main")
	wantFailure(t, c.Run("deploy", dir), "main.go")
	wantJSON(t, c.MustCall("e1", "tally/alice", "get", `{}`), `{"count":7}`)
}

func deployUnderLoad(t *testing.T, c *localtest.Cluster) {
	deployUnruly(t, c, "first")
	l := startLoad(t, c, "unruly/busy", edges...)
	wantEdition := func(want string) {
		t.Helper()
		l.awaitProgress()
		if r := c.MustCall("r1", "unruly/busy", "count", `{}`); !strings.Contains(r.Body, want) {
			t.Errorf("got %v from the %s edition", r, want)
		}
	}
	wantEdition("first")
	deployUnruly(t, c, "second")
	wantEdition("second")
	if version := decode[struct{ Version int }](t, c.Must("rollback", "unruly", "--json")).Version; version != 3 {
		t.Errorf("the rollback made version %d", version)
	}
	wantEdition("first")
	l.finish("e1")
}

func hostileCalls(t *testing.T, c *localtest.Cluster) {
	bystander := startLoad(t, c, "kv/bystander", "e1")
	var calls sync.WaitGroup
	for _, method := range []string{"loop", "tree", "recurse", "grow", "panic"} {
		for i := range 2 { // more in all than the node has cores
			calls.Go(func() {
				group := fmt.Sprint("unruly/", method, i)
				r := c.Insist("e1", group, method, `{}`, within(30_000)...)
				if r.Status != 422 || method == "panic" && !strings.Contains(r.Detail, "out of oil") {
					t.Errorf("%s gave %v", method, r)
				}
				if r := c.Insist("e2", group, "count", `{}`); r.Int("count") != 0 {
					t.Errorf("after a failed %s: %v", method, r)
				}
			})
		}
	}
	c.AwaitReady("e1")
	bystander.awaitProgress()
	calls.Wait()
	bystander.finish("e2")
	if peak := nodeStatus(t, c, "e1").Process.PeakRSSBytes; peak > 2048<<20 {
		t.Errorf("e1 peaked at %d MiB", peak>>20)
	}
}

func logsFollow(t *testing.T, c *localtest.Cluster) {
	follower := localtest.Start(t, "logs", "-f", "unruly/talker", "--dir", c.Dir)
	c.Create("e1", "unruly/talker", "strict")
	for _, node := range []string{"e2", "r3"} {
		c.Move("unruly/talker", node)
		c.MustCall("e1", "unruly/talker", "say", "hello from "+node)
		follower.AwaitOutput(node + " unruly/talker say: hello from " + node)
	}
	c.MustCall("e1", "unruly/talker", "say", "\x1b[2J")
	follower.AwaitOutput(`"\x1b[2J"`)
	if r := follower.Stop(syscall.SIGINT); r.Code != 0 {
		t.Error(r)
	}
}

// The timer sends to a kv group, so that the test can watch for it without waking the timer's own.
func timerFiresOnce(t *testing.T, c *localtest.Cluster) {
	for _, upset := range []struct {
		name string
		do   func(group string)
	}{
		{"move", func(group string) { c.Move(group, "e3") }},
		{"rollback", func(string) { c.Must("rollback", "unruly", "2") }},
		{"restart", func(string) { restart(c, c.Names()...) }},
		{"kill", func(string) { c.Fault("kill", "e1") }},
	} {
		group := "unruly/timer-" + upset.name
		c.Create("e1", group, "strict")
		c.Move(group, "e1")
		c.MustCall("e1", group, "later", `{}`)
		upset.do(group)
		awaitCount(t, c, "kv/timer-"+upset.name, 1, "e2")
	}
	c.Fault("start", "e1")
	awaitHealth(c)
	for _, name := range []string{"move", "rollback", "restart", "kill"} {
		awaitCount(t, c, "kv/timer-"+name, 1, "e1")
	}
}

func TestDevRedeploysOnSaveAndKeepsData(t *testing.T) {
	t.Parallel()
	source, dir := scaffold(t, "tally"), filepath.Join(t.TempDir(), "cluster")
	dev := localtest.Await(t, localtest.Start(t, "dev", source, "--dir", dir, "--city", "near-0"), dir)
	dev.AwaitOutput("tally is at version 1")
	dev.MustCall("n-r1", "tally/a", "add", `{"n":2}`)

	main := filepath.Join(source, "main.go")
	edit(t, source, main, "count := ", "oops; count := ")
	dev.AwaitOutput("undefined: oops")
	wantJSON(t, dev.MustCall("n-r1", "tally/a", "add", `{"n":2}`), `{"count":4}`)
	edit(t, source, main, "oops", `c.Log("adding")`)
	dev.AwaitOutput("tally is at version 2")
	wantJSON(t, dev.MustCall("n-r1", "tally/a", "add", `{"n":2}`), `{"count":6}`)
	dev.AwaitOutput("tally/a add: adding")
	dev.AwaitOutput("tally.add: ")
	if status := dev.Must("status"); !regexp.MustCompile(`\ntally +add +[1-9]`).MatchString(status) {
		t.Errorf("the status lacks the method's cost: %s", status)
	}
}
