package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

const fifthRelease = "4ac7e012"

// hookedBag is a function as the fifth release's manual had it. It counts under a key.
func hookedBag(t *testing.T, key, settings string) (dir string) {
	return filepath.Dir(localtest.WriteFile(t, "main.ts", strings.ReplaceAll(`import { define, read, write } from "tagalong";
		define("bag", { `+settings+` methods: {
			add: write("any", (call) => call.add("KEY", 100)),
			show: read("any", (call) => call.count("KEY")),
		} });`, "KEY", key)))
}

// The move isn't safe to repeat, so a count shows how often it has run.
const movingHook = `migrate(call) { call.add("new", call.count("old") + 1); call.delete("old"); },`

// That release leaves a hook that is owed, one that was postponed and then dropped, and one that was dropped, rolled back and shipped again.
func TestHooksOfTheFifthReleaseCarryOver(t *testing.T) {
	c, upgrade := upWithFifthRelease(t)
	dir := t.TempDir()
	const strict, local = `consistency: "strict",`, `consistency: "causal", localWrites: true,`
	deploy := func(name, key, settings string) { c.Must("deploy", hookedBag(t, key, settings), "--name", name) }
	add := func(groups ...string) {
		for _, group := range groups {
			c.MustCall("r1", group, "add", "")
		}
	}
	want := func(c *localtest.Cluster, group, count string) {
		t.Helper()
		wantJSON(t, c.MustCall("r2", group, "show", ""), count)
	}

	deploy("owed", "old", strict)
	deploy("meanwhile", "old", strict)
	for _, node := range c.Names() {
		add("owed/"+node, "meanwhile/"+node)
	}
	add("owed/late", "owed/converted")
	deploy("owed", "new", strict+movingHook)

	deploy("again", "old", strict)
	deploy("again", "new", strict+movingHook)
	deploy("again", "new", strict)
	c.Must("rollback", "again", "1")
	add("again/ann")
	c.Must("export", "again/ann", filepath.Join(dir, "ann"))
	deploy("again", "new", strict+movingHook)
	deploy("again", "new", strict)

	deploy("postponed", "old", local)
	for _, group := range []string{"postponed/early", "postponed/late"} {
		add(group)
		openSite(t, c, group, "show", "e4")
	}
	add("postponed/skipping")
	c.Fault("kill", "e4")
	deploy("postponed", "new", local+movingHook)
	want(c, "postponed/early", "100")
	want(c, "postponed/late", "100")
	deploy("postponed", "new", local)
	c.Run("backup", filepath.Join(dir, "backup")) // which may say that e4 is out

	deploy("meanwhile", "new", strict+movingHook)
	upgrade(c.Names("e4")...)
	for _, node := range c.Names("e4") {
		for _, entry := range c.Names("e4") {
			for _, group := range []string{"owed/" + node, "meanwhile/" + node} {
				c.Move(group, entry)
				wantJSON(t, c.MustCall(entry, group, "show", ""), "101")
			}
		}
	}
	want(c, "postponed/early", "101")
	listed := hookedBag(t, "new", strict+movingHook+`migrations: [{ name: "none", step() {} }],`)
	c.Fault("start", "e4")
	c.AwaitReady("e4")
	finishUpgrade(t, c)

	want(c, "owed/late", "101")
	c.Must("deploy", listed, "--name", "owed")
	want(c, "owed/converted", "101")
	want(c, "postponed/early", "101")
	want(c, "postponed/late", "101")
	localtest.Eventually(t, func() error { // a site answers although the group goes without the hook
		if r := c.MustCall("e2", "postponed/skipping", "show", ""); r.Body != "0" || r.Header.Get("Tagalong-Node") != "e2" {
			return fmt.Errorf("%s gives %v", r.Header.Get("Tagalong-Node"), r)
		}
		return nil
	})
	wantFailure(t, c.Run("import", "again/ann", filepath.Join(dir, "ann")), "hooks of versions [5]")
	c.Must("import", "again/ann", filepath.Join(dir, "ann"), "--hooks", "5")
	want(c, "again/ann", "101")
	c.Stop(syscall.SIGTERM)

	fresh := localtest.Up(t, "")
	fresh.Run("restore", filepath.Join(dir, "backup"))
	for _, group := range []string{"owed/late", "postponed/late"} {
		want(fresh, group, "101")
	}
}

func TestARestoredHookOfTheFifthReleaseIsToldTheSameVersion(t *testing.T) {
	c, upgrade := upWithFifthRelease(t)
	deploy := func(key, hook string) {
		c.Must("deploy", hookedBag(t, key, `consistency: "strict",`+hook), "--name", "bag")
	}
	deploy("old", "")
	deploy("other", "")
	c.Must("rollback", "bag", "1")
	c.MustCall("r1", "bag/ann", "add", "")
	deploy("from", `migrate(call, { from }) { call.add("from", from); },`)
	upgrade(c.Names()...)
	finishUpgrade(t, c)
	backup := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", backup)
	fresh := localtest.Up(t, "")
	fresh.Must("restore", backup)
	for _, c := range []*localtest.Cluster{c, fresh} {
		wantJSON(t, c.MustCall("r2", "bag/ann", "show", ""), "3")
	}
}

func TestTheChangelogsStepsGiveAnEarlierGoFolderMigrations(t *testing.T) {
	if !slices.Contains(strings.Split(*releases, ","), fifthRelease) {
		t.Skip("needs -releases " + fifthRelease)
	}
	c, dir := up(t), filepath.Join(t.TempDir(), "bag")
	c.Command = otherRelease(t, fifthRelease)
	if out, err := exec.CommandContext(t.Context(), c.Command, "init", dir).CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	deploy := func(key, migration string) {
		source := strings.NewReplacer("KEY", key, "MIGRATION", migration, "MOVE", `{ c.Add("gems", c.Count("gold")); c.Delete("gold"); return nil }`)
		text := source.Replace(source.Replace(`package main
			import ("fmt"; "tagalong/guest")
			var function = guest.Define("bag", guest.Strict)MIGRATION.
				Write("earn", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return fmt.Append(nil, c.Add("KEY", 10)), nil })
			func main() {}`))
		if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		c.Must("deploy", dir)
	}
	deploy("gold", "")
	c.MustCall("e1", "bag/ann", "earn", "")
	deploy("gems", ".Migrate(func(c *guest.Call, from, to uint64) error MOVE)")

	changelog, err := os.ReadFile("../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	step := exec.CommandContext(t.Context(), "sh", "-c", `tagalong() { "$0" "$@"; }; `+string(regexp.MustCompile(`tagalong init .* sdk .*`).Find(changelog)), localtest.Binary(t))
	step.Dir, c.Command = dir, ""
	if out, err := step.CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	deploy("gems", `.Migration("migrate", func(c *guest.Call) error MOVE)`)
	wantJSON(t, c.MustCall("e1", "bag/ann", "earn", ""), "20")
}
