package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/check"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/localtest"
)

// changeLine is one that `tagalong changes` prints.
type changeLine struct {
	client.Change
	Cursor string
}

func changeLines(t *testing.T, output string) (lines []changeLine) {
	for line := range strings.Lines(output) {
		lines = append(lines, decode[changeLine](t, line))
	}
	return lines
}

// awaitFeed waits until the checker finds a function's feed to agree with a dump of each group, and gives that feed.
func awaitFeed(t *testing.T, c *localtest.Cluster, function string, groups ...string) []changeLine {
	t.Helper()
	return awaitFeedGiven(t, c, nil, function, groups...)
}

// awaitFeedGiven also tells the checker what has happened to the cluster.
func awaitFeedGiven(t *testing.T, c *localtest.Cluster, events []history.Record, function string, groups ...string) (lines []changeLine) {
	t.Helper()
	var dumps []history.Record
	for _, group := range groups {
		dump := &history.Dump{Name: function + "/" + group}
		if r := c.Run("dump", dump.Name); strings.Contains(r.Stderr, "was deleted") {
			dump.Deleted = true
		} else {
			dump.Contents, dump.Time = decode[client.Contents](t, r.Stdout), time.Now()
		}
		dumps = append(dumps, history.Record{Dump: dump})
	}
	localtest.Eventually(t, func() error {
		records := slices.Concat(events, dumps)
		lines = changeLines(t, c.Must("changes", function))
		for _, line := range lines {
			records = append(records, history.Record{Change: &history.Change{Function: function, Change: line.Change}})
		}
		if report := check.Records(t.Context(), records, check.Options{MinAnswered: -1}); report.Violations > 0 {
			return fmt.Errorf("%v", report.Findings[0])
		}
		return nil
	})
	return lines
}

func TestFeed(t *testing.T) {
	c := up(t)
	c.Must("deploy", filepath.Join(localtest.Root(), "e2e/testdata/satchel"))
	stories(t, c,
		story{"a change says who did what", feedSaysWhoDidWhat},
		story{"a patch puts a dump back", patchPutsADumpBack},
		story{"a script opts in later", scriptOptsInLater},
		story{"moves and kills lose nothing", feedOutlastsFaults},
		story{"a restore begins each group again", feedFollowsARestore},
	)
}

func feedSaysWhoDidWhat(t *testing.T, c *localtest.Cluster) {
	token := decode[client.Token](t, c.Do("r1", "POST", "/v1/tokens", `{"player":"ann"}`).Body).Token
	c.MustCall("e1", "satchel/ann", "find", "lantern", "Authorization", "Bearer "+token)
	first := awaitFeed(t, c, "satchel", "ann")
	got, cursor := first[0].Change, first[len(first)-1].Cursor
	want := client.Change{Group: "ann", Version: 1, Time: got.Time, Method: "find", Caller: "player:ann", FunctionVersion: 1,
		Keys: []client.Key{{Key: "found", Count: new(int64(1))}, {Key: "last", Value: new(client.Text("lantern"))}}}
	if !reflect.DeepEqual(got, want) || time.Since(got.Time).Abs() > time.Hour {
		t.Errorf("the first change is %+v", got)
	}
	follower := localtest.Start(t, "changes", "satchel", "--follow", "--from", cursor, "--url", c.Node("e2").URL, "--token", c.Token)
	c.MustCall("e1", "satchel/ann", "spark", "")
	follower.AwaitOutput(`"method":"$expire","function_version":1,"keys":[{"key":"spark","deleted":true}]`)
	if r := follower.Stop(syscall.SIGINT); r.Code != 0 || !strings.Contains(r.Stdout, `"method":"spark"`) {
		t.Errorf("the follower ends with %v", r)
	}
	wantRefusal(t, c.Do("e1", "GET", "/v1/functions/satchel/changes", "", "Authorization", "Bearer "+token), 403, "forbidden")
	wantFailure(t, c.Run("changes", "kv"), "has no feed")
	wantFailure(t, c.Run("changes", "satchel", "--from", cursor[1:]), "not a cursor")
	wantFailure(t, c.Run("changes", "satchel", "--reader", "3", "--readers", "2"), "no reader 3")
}

func patchPutsADumpBack(t *testing.T, c *localtest.Cluster) {
	for _, level := range levels {
		group := "satchel/patched-" + level
		c.Create("e1", group, level)
		c.MustCall("e1", group, "clutter", "")
		c.MustCall("e1", group, "find", "gold")
		dumped, id := c.Must("dump", group), localtest.NewID()
		file := localtest.WriteFile(t, "dump.json", "\ufeff"+strings.ReplaceAll(dumped, "\n", "\r\n"))
		c.MustCall("e2", group, "find", "lead", id...)
		c.MustCall("e2", group, "fill", "junk")
		wantFailure(t, c.Run("patch", group, file, "--if-version", "2"), "is at version 4, not 2")
		if err := sameJSON(c.Must("patch", group, file, "--if-version", "4", "--json"), `{"version":5,"set":2,"deleted":1}`); err != nil {
			t.Error(err)
		}
		c.MustCall("e2", group, "find", "lead", id...) // a repeat, which an import would have let run again
		if got := c.Must("dump", group); got != strings.Replace(dumped, `"version": 2`, `"version": 5`, 1) {
			t.Errorf("%s was\n%s\nand is now\n%s", group, dumped, got)
		}
		awaitFeed(t, c, "satchel", "patched-"+level)
	}
	for contents, cause := range map[string]string{
		`{}`: `"keys"`,
		`{"keys":[],"timers":[{"name":"t","method":"find","at":"2030-01-01T00:00:00Z","every_ms":1}]}`: "every 100ms at most",
		`{"keys":[],"timers":[{"method":"find","at":"2030-01-01T00:00:00Z"}]}`:                         `needs a "name"`,
		`{"keys":[{"count":1,"key":"` + strings.Repeat("x", 2<<20) + `"}]}`:                            "over 1 MiB",
		`{"kyes":[]}`:                                            "kyes",
		`{"keys":[{"key":"a"}]}`:                                 "neither",
		`{"keys":[{"key":"a","value":{"n":1}}]}`:                 "string",
		`{"keys":[{"key":"a","count":1},{"key":"a","count":2}]}`: "twice",
		`{"keys":[],"timers":[{"name":"t","method":"no","at":"2030-01-01T00:00:00Z"}]}`: "never run",
		`{"keys":[{"key":"a","value":"` + strings.Repeat("x", 9<<20) + `"}]}`:           "limit",
	} {
		wantFailure(t, c.Run("patch", "satchel/patched-strict", localtest.WriteFile(t, "bad.json", contents), "--if-version", "5"), cause)
	}
	c.Create("e1", "kv/escaped", "strict")
	c.Must("patch", "kv/escaped", localtest.WriteFile(t, "escaped.json", `{"keys":[{"key":"a","value":"`+strings.Repeat(`\u0001`, 5<<20)+`"}]}`), "--if-version", "0")
	wantFailure(t, c.Run("patch", "satchel/patched-strict"), "--if-version")
	wantFailure(t, c.Run("patch", "satchel/nobody", localtest.WriteFile(t, "empty.json", `{"keys":[]}`), "--if-version", "0"), "no group")
}

func scriptOptsInLater(t *testing.T, c *localtest.Cluster) {
	deploy := func(settings string) {
		c.Must("deploy", "--name", "purse", filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, migration, write } from "tagalong";
define("purse", { consistency: "strict", `+settings+` methods: { earn: write("none", (call) => call.add("coins", 1)) } });`)))
	}
	deploy("")
	c.MustCall("e1", "purse/ann", "earn", "")
	old := c.Must("dump", "purse/ann")
	deploy(`feed: true, migrations: [migration("gems", (call) => call.add("gems", 5))],`)
	c.MustCall("e1", "purse/ann", "earn", "")
	lines := awaitFeed(t, c, "purse", "ann")
	if first := lines[0]; !first.Gap || !first.Reset || first.Version != 1 || *first.Keys[0].Count != 1 {
		t.Errorf("the feed begins with %+v", first)
	}
	wantFailure(t, c.Run("patch", "purse/ann", localtest.WriteFile(t, "old.json", old), "--if-version", "3"), `has had the migrations ["gems"]`)
}

func feedOutlastsFaults(t *testing.T, c *localtest.Cluster) {
	var writers sync.WaitGroup
	var over atomic.Bool
	var saved atomic.Int64
	var groups []string
	for i := range 9 {
		name := fmt.Sprint("busy", i)
		groups = append(groups, name)
		c.Create("e1", "satchel/"+name, levels[i%3])
		writers.Go(func() {
			for n := 0; !over.Load(); n++ {
				if r := c.Insist(edges[2+n%2], "satchel/"+name, "find", fmt.Sprint(n)); r.Failure() != nil {
					t.Errorf("a write to %s gives %v", name, r)
				}
				saved.Add(1)
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for _, name := range groups[:5] {
		c.Move("satchel/"+name, "e2")
	}
	for _, node := range []string{"e1", "r1", "e2", "r2"} {
		restart(c, node)
	}
	over.Store(true)
	writers.Wait()
	awaitFeed(t, c, "satchel", groups...)
	fed := map[string]string{} // to which reader
	for _, reader := range []string{"1", "2", "3"} {
		for _, line := range changeLines(t, c.Must("changes", "satchel", "--readers", "3", "--reader", reader)) {
			id := fmt.Sprint(line.Group, " ", line.Version)
			if other, twice := fed[id]; line.Gap || twice && other != reader {
				t.Fatalf("reader %s gets %+v", reader, line)
			} else if strings.HasPrefix(line.Group, "busy") {
				fed[id] = reader
			}
		}
	}
	if int64(len(fed)) != saved.Load() {
		t.Errorf("%d writes were saved, and %d fed", saved.Load(), len(fed))
	}
}

func feedFollowsARestore(t *testing.T, c *localtest.Cluster) {
	awaitHealth(c)
	for _, key := range []string{"a", "b", "c"} {
		c.MustCall("e1", "satchel/large", "fill", key)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", backup)
	c.MustCall("e1", "satchel/ann", "clutter", "")
	c.MustCall("e1", "satchel/late", "find", "")
	c.Must("restore", backup, "--overwrite")
	c.Must("delete", "satchel/busy0")
	localtest.Eventually(t, func() error {
		for _, line := range awaitFeed(t, c, "satchel", "ann", "late", "large", "busy0") {
			if line.Group == "large" && line.Method == "$copy" && !line.Partial {
				return nil
			}
		}
		return errors.New("the large group's copy doesn't end")
	})
	lines := awaitFeed(t, c, "satchel", "large")
	cursor := lines[len(lines)-1].Cursor

	spare := localtest.Up(t, "")
	spare.Must("restore", backup, "--overwrite")
	awaitFeed(t, spare, "satchel", "ann", "busy0")
	wantFailure(t, spare.Run("changes", "satchel", "--from", cursor), "--accept-gap")
	if lines := changeLines(t, spare.Must("changes", "satchel", "--from", cursor, "--accept-gap")); !lines[0].Gap || lines[0].Group != "" || lines[1].Method != "$import" {
		t.Errorf("the old cluster's cursor gives %+v, and then %s", lines[0], lines[1].Method)
	}
	restored := []history.Record{{Restore: &history.Restore{}}}
	for _, level := range levels { // the first cluster may have had groups of these names
		name := "newer-" + level
		spare.Create("e1", "satchel/"+name, level)
		spare.MustCall("e1", "satchel/"+name, "find", "")
		lines := slices.DeleteFunc(awaitFeedGiven(t, spare, restored, "satchel", name), func(line changeLine) bool { return line.Group != name })
		if first := lines[0]; !first.Reset || first.Gap || first.Version < 1<<40 {
			t.Errorf("a restored cluster begins a new group with %+v", first)
		}
	}
}
