package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

func TestFailedMessagesAndTimers(t *testing.T) {
	c := up(t)
	dir := scaffold(t, "purse")
	edit(t, dir, "testdata/purse.go", "", "")
	c.Must("deploy", dir)
	stories(t, c,
		story{"a bad deploy loses nothing", func(t *testing.T, c *localtest.Cluster) { badDeploy(t, c, dir) }},
		story{"a full group takes its message once it has room", fullReceiver},
		story{"what can't arrive is listed, retried and discarded", undeliverable},
		story{"a repeating timer is told what it skipped", skippedTicks},
	)
}

func awaitFailed(t *testing.T, c *localtest.Cluster, want int) (failed []client.Failed) {
	t.Helper()
	localtest.Eventually(t, func() error {
		r := c.Run("failed", "--json")
		if failed = decode[struct{ Failed []client.Failed }](t, r.Stdout).Failed; len(failed) != want || r.Code != 0 {
			return fmt.Errorf("want %d that have failed, and got %.2000v", want, r)
		}
		return nil
	})
	return failed
}

func awaitPurse(t *testing.T, c *localtest.Cluster, name string, coins int64, history string) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if r := c.Call("r1", "purse/"+name, "get", `{}`); r.Int("coins") != coins || !strings.Contains(r.Body, `"history":"`+history+`"`) {
			return fmt.Errorf("%s has %v, want %d coins from %q", name, r, coins, history)
		}
		return nil
	})
}

func badDeploy(t *testing.T, c *localtest.Cluster, dir string) {
	c.MustCall("e1", "purse/ann", "credit", `{"n":100}`)
	edit(t, dir, "testdata/purse.go", "broken = false", "broken = true")
	c.Must("deploy", dir)
	for _, key := range []string{"a", "b", "c", "d"} {
		c.MustCall("e1", "purse/ann", "pay", `{"to":"bob","n":10,"key":"`+key+`"}`)
	}
	c.MustCall("e2", "purse/cat", "later", `{"n":50}`)
	failed := awaitFailed(t, c, 2)
	if m, timer := failed[0], failed[1]; m.To.Name != "bob" || m.Argument != `{"to":"bob","n":10,"key":"a"}` || !strings.Contains(m.Cause, "a typo") || timer.Timer != "gift" {
		t.Errorf("listed %+v", failed)
	}
	if status := c.Must("status"); !strings.Contains(status, "2 messages, timers or causal writes have failed") || strings.Contains(status, "Nothing is wrong") {
		t.Errorf("status says:\n%s", status)
	}
	if logs := c.Must("logs", "purse"); !strings.Contains(logs, `"purse/ann" to "purse/bob" failed`) || !strings.Contains(logs, `timer "gift" failed`) {
		t.Errorf("logs says:\n%s", logs)
	}
	owner := c.Inspect("r1", "purse/ann").Owner
	if metrics := c.Do(owner, "GET", "/metrics", "").Body; !regexp.MustCompile(`(?m)^tagalong_failed_deliveries\S* [12]$`).MatchString(metrics) {
		t.Errorf("%s counts no failure", owner)
	}

	// They go with their groups: to another node, through a restart, and into a backup.
	c.Move("purse/ann", "e4")
	restart(c, "e4")
	awaitFailed(t, c, 2)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", backup)
	c.Must("restore", "--overwrite", backup)
	awaitFailed(t, c, 2)

	c.Must("rollback", "purse")
	awaitPurse(t, c, "bob", 40, "abcd")
	awaitPurse(t, c, "cat", 50, "")
	awaitPurse(t, c, "ann", 60, "")
	awaitFailed(t, c, 0)
}

func fullReceiver(t *testing.T, c *localtest.Cluster) {
	store := func(key, bytes int) localtest.Response {
		return c.Insist("e1", "purse/full", "store", fmt.Sprintf(`{"key":"%d","bytes":%d}`, key, bytes))
	}
	key := 0
	for _, bytes := range []int{1_000_000, 100_000, 10_000, 1000} {
		for ; store(key, bytes).Status == 200; key++ {
		}
	}
	wantRefusal(t, store(key, 1000), 422, "function_error")
	long := strings.Repeat("x", 2000)
	c.MustCall("e2", "purse/dan", "pay", `{"to":"full","n":5,"key":"`+long+`"}`)
	c.MustCall("e2", "purse/dan", "pay", `{"to":"full","n":1,"key":"y"}`)
	awaitFailed(t, c, 1)
	store(0, 0)
	awaitPurse(t, c, "full", 6, long+"y")
}

func undeliverable(t *testing.T, c *localtest.Cluster) {
	c.MustCall("e1", "purse/gone", "credit", `{}`)
	c.Must("delete", "purse/gone")
	for _, payment := range []string{
		`{"to":"fay","n":-1}`, `{"to":"fay","n":7,"key":"z"}`, `{"to":"gone"}`, `{"to":"gus","method":"creddit"}`, `{"function":"purze","to":"hal"}`,
	} {
		c.MustCall("e3", "purse/eve", "pay", payment)
	}
	failed := awaitFailed(t, c, 4)
	table := c.Must("failed", "purse/eve")
	for _, cause := range []string{"can't be negative", "was deleted", `no method "creddit"`, `no function "purze"`} {
		if !strings.Contains(table, cause) {
			t.Errorf("no %q in:\n%s", cause, table)
		}
	}
	if out := c.Must("retry", "purse"); !strings.Contains(out, "4") {
		t.Errorf("retry says %q", out)
	}
	wantFailure(t, c.Run("discard", "purse/eve", failed[0].ID, "nonsense"), `"nonsense"`)
	wantFailure(t, c.Run("failed", "purze"), "no function")
	for _, f := range awaitFailed(t, c, 4) {
		if f.To.Name == "fay" {
			c.Must("discard", "purse/eve", f.ID)
		}
	}
	awaitPurse(t, c, "fay", 7, "z")
	if out := c.Must("discard", "purse", "--all"); !strings.Contains(out, "Discarded 3.") {
		t.Errorf("discard says:\n%s", out)
	}
	awaitFailed(t, c, 0)
	c.Must("delete", "purse/eve")
}

func skippedTicks(t *testing.T, c *localtest.Cluster) {
	c.MustCall("e1", "purse/heart", "beat", `{}`)
	c.Fault("pause", c.Names()...)
	time.Sleep(time.Second)
	c.Fault("resume", c.Names()...)
	localtest.Eventually(t, func() error {
		if r := c.Call("e1", "purse/heart", "get", `{}`); r.Int("skipped") < 9 {
			return fmt.Errorf("got %v after a pause of ten ticks", r)
		}
		return nil
	})
}
