package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestAPatchCantTakeAnEmptiedGroupAheadOfItsCode(t *testing.T) {
	t.Parallel()
	c, backup := localtest.Up(t, ""), filepath.Join(t.TempDir(), "backup")
	c.Must("deploy", "--name", "bag", hookedBag(t, "gold", `consistency: "strict",`))
	c.Must("backup", backup)
	c.Must("deploy", "--name", "bag", hookedBag(t, "gold", `consistency: "strict", migrations: [{ name: "gems", step() {} }],`))
	c.MustCall("r1", "bag/ann", "add", "")
	migrated := localtest.WriteFile(t, "ann.json", c.Must("dump", "bag/ann"))
	c.Must("restore", "--overwrite", backup)
	emptied := decode[struct{ Version uint64 }](t, c.Must("dump", "bag/ann"))
	wantFailure(t, c.Run("patch", "bag/ann", migrated, "--if-version", fmt.Sprint(emptied.Version)), "its function now lacks")
	wantJSON(t, c.MustCall("r1", "bag/ann", "show", ""), "0")
}

func TestMigrationsAreAListThatOnlyGrows(t *testing.T) {
	stories(t, up(t),
		story{"each step runs once, and none is rolled back", stepsRunOnce},
		story{"a group waits between two steps until the second is mended", failedStepIsMended},
		story{"an archive names its steps", archiveNamesSteps},
		story{"a hook becomes the first step", hookBecomesStep},
		story{"an import asks about hooks that have been replaced", importAsksAboutHooks},
	)
}

// A diary has a line for each migration that has run on it, and for each call of "write".
type diary struct {
	*testing.T
	c    *localtest.Cluster
	name string
}

// deploy ships a diary with some settings, in which step(name) and note(call, line) are defined.
func (d diary) deploy(settings string) localtest.Result {
	return d.c.Run("deploy", "--name", d.name, filepath.Dir(localtest.WriteFile(d.T, "main.ts", `import { type Call, define, migration, read, write } from "tagalong";
		const note = (call: Call, line: string) => call.put("lines", [...(call.get<string[]>("lines") ?? []), line]);
		const step = (name: string) => migration(name, (call) => note(call, name));
		define("diary", { consistency: "strict", `+settings+` methods: {
			write: write("any", (call) => note(call, "written")),
			show: read("any", (call) => call.get<string[]>("lines")?.join(" ") ?? ""),
		} });`)))
}

func (d diary) mustDeploy(settings string) {
	d.Helper()
	if r := d.deploy(settings); r.Code != 0 {
		d.Fatal(r)
	}
}

func (d diary) group(name string) string { return d.name + "/" + name }

func (d diary) write(name string) { d.c.MustCall("e1", d.group(name), "write", "") }

func (d diary) want(name, lines string) {
	d.Helper()
	wantWallet(d.T, d.c, d.group(name), fmt.Sprintf("%q", lines))
}

func (d diary) export(name string) (file string) {
	file = filepath.Join(d.TempDir(), "export")
	d.c.Must("export", d.group(name), file)
	return file
}

func (d diary) patch(name, dump string) localtest.Result {
	version := decode[struct{ Version uint64 }](d.T, d.c.Must("dump", d.group(name))).Version
	return d.c.Run("patch", d.group(name), localtest.WriteFile(d.T, "dump.json", dump), "--if-version", fmt.Sprint(version))
}

func stepsRunOnce(t *testing.T, c *localtest.Cluster) {
	d := diary{t, c, "steps"}
	d.mustDeploy("")
	d.write("busy")
	d.write("idle")
	d.mustDeploy(`migrations: [step("a")],`)
	d.write("busy")
	d.write("new")
	wantFailure(t, c.Run("rollback", d.name), `may have had the migrations ["a"]`)
	wantFailure(t, c.Run("call", d.group("busy"), "$a"), "has no method")
	for _, list := range []string{``, `step("renamed")`, `step("b"), step("a")`} {
		wantFailure(t, d.deploy(`migrations: [`+list+`],`), "must begin with")
	}
	d.mustDeploy(`migrations: [step("a"), step("b"), step("c")],`)
	d.mustDeploy(`migrations: [step("a"), step("b"), step("c")], deadlineMs: 90,`)
	d.want("busy", "written a written b c")
	c.Must("rollback", d.name)
	d.want("busy", "written a written b c")
	d.want("idle", "written a b c")
	d.want("new", "written b c")
	d.want("absent", "")
}

func failedStepIsMended(t *testing.T, c *localtest.Cluster) {
	d := diary{t, c, "mended"}
	d.mustDeploy("")
	d.write("ann")
	d.mustDeploy(`migrations: [step("a"), migration("b", (call) => { note(call, "half"); throw new Error("a typo"); })],`)
	wantFailure(t, c.Run("call", d.group("ann"), "write"), `migration "b" failed`)
	between, file := c.Must("dump", d.group("ann")), d.export("ann")
	d.write("new")
	wantFailure(t, d.patch("new", between), "has had the migrations")
	if r := d.patch("ann", strings.Replace(between, "written", "patched", 1)); r.Code != 0 {
		t.Error(r)
	}
	d.mustDeploy(`migrations: [step("a"), step("b")],`)
	d.want("ann", "patched a b")
	c.Must("import", d.group("copy"), file)
	d.want("copy", "written a b")
}

func archiveNamesSteps(t *testing.T, c *localtest.Cluster) {
	from, to := diary{t, c, "exporter"}, diary{t, c, "importer"}
	from.mustDeploy(`migrations: [step("a")],`)
	from.write("ann")
	early := from.export("ann")
	from.mustDeploy(`migrations: [step("a"), step("b")],`)
	from.write("ann")
	late := from.export("ann")
	to.mustDeploy(`migrations: [step("a"), step("other")],`)
	wantFailure(t, c.Run("import", to.group("ann"), late, "--from", from.name), `has had the migrations ["a" "b"]`)
	wantFailure(t, c.Run("inspect", to.group("ann")), "not_found")
	c.Must("import", to.group("ann"), early, "--from", from.name)
	to.want("ann", "written other")
}

func hook(name string) string {
	return `migrate: (call, { from }) => note(call, "` + name + `:" + from),`
}

func hookBecomesStep(t *testing.T, c *localtest.Cluster) {
	d := diary{t, c, "hooked"}
	d.mustDeploy("")
	d.write("busy")
	d.write("idle")
	d.mustDeploy(hook("bad"))
	d.want("busy", "written bad:1")
	d.mustDeploy(hook("good"))
	d.want("busy", "written bad:1 good:2")
	for _, refused := range []localtest.Result{c.Run("rollback", d.name), c.Run("rollback", d.name, "1"), d.deploy("deadlineMs: 90,"), d.deploy(`migrations: [step("a")],`)} {
		wantFailure(t, refused, "has a Migrate hook")
	}
	d.mustDeploy(hook("last") + `migrations: [step("a")],`)
	d.want("busy", "written bad:1 good:2 last:3 a")
	wantFailure(t, c.Run("rollback", d.name), "must begin with")
	d.mustDeploy(`migrations: [step("migrate"), step("a")],`)
	c.Must("rollback", d.name)
	d.want("busy", "written bad:1 good:2 last:3 a")
	d.want("idle", "written last:1 a")
}

func importAsksAboutHooks(t *testing.T, c *localtest.Cluster) {
	d := diary{t, c, "asking"}
	d.mustDeploy("")
	d.write("ann")
	file := d.export("ann")
	for _, name := range []string{"two", "bad", "four", "five"} {
		d.mustDeploy(hook(name))
	}
	wantFailure(t, c.Run("import", d.group("ann"), file), "hooks of versions [2 3 4]")
	wantFailure(t, c.Run("import", d.group("ann"), file, "--hooks", "none"), "--hooks current")
	wantFailure(t, c.Run("import", d.group("ann"), file, "--hooks", "1"), "can't get those of [1]")
	c.Must("import", d.group("ann"), file, "--hooks", "4,2")
	c.Must("import", d.group("bob"), file, "--hooks", "current")
	d.want("bob", "written five:1")
	d.mustDeploy(hook("withdrawn"))
	d.mustDeploy(hook("seven"))
	d.want("ann", "written two:1 four:2 seven:4")
}

func TestARestoreTurnsMigrationsBack(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	listed, hooked := diary{t, c, "listed"}, diary{t, c, "hooked"}
	for _, d := range []diary{listed, hooked} {
		d.mustDeploy("")
		d.write("ann")
	}
	listed.mustDeploy(`migrations: [step("a")],`)
	c.Must("backup", file)
	listed.mustDeploy(`migrations: [step("a"), step("bad")],`)
	hooked.mustDeploy(hook("bad"))
	listed.want("ann", "written a bad")
	hooked.want("ann", "written bad:1")
	dumps, exports := map[diary]string{}, map[diary]string{}
	for _, d := range []diary{listed, hooked} {
		dumps[d], exports[d] = c.Must("dump", d.group("ann")), d.export("ann")
	}
	c.Must("restore", file, "--overwrite")
	for _, d := range []diary{listed, hooked} {
		d.write("ann")
		wantFailure(t, d.patch("ann", dumps[d]), "bring them into the group's form")
		wantFailure(t, c.Run("import", d.group("ann"), exports[d]), "the archive has had the")
	}
	hooked.want("ann", "written written")
	listed.mustDeploy(`migrations: [step("a"), step("good")],`)
	listed.want("ann", "written a written good")
}

func TestGroupsThatARestoreHasMissedTakeNoCallsAndAreBackedUpWhole(t *testing.T) {
	c, before, after := up(t), filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	histories := []struct{ name, first, second, had, want string }{
		{"listed", "", `migrations: [step("a")],`, `the migrations [\"a\"]`, "written a written"},
		{"hooked", "", hook("two"), "the hook of version 2", "written two:1 written two:2"},
		{"rehooked", hook("one"), hook("two"), "the hook of version 2", "written two:1 written two:2"},
	}
	for _, h := range histories {
		diary{t, c, h.name}.mustDeploy(h.first)
		diary{t, c, h.name}.write("ann")
	}
	c.Must("backup", before)
	for _, h := range histories {
		diary{t, c, h.name}.mustDeploy(h.second)
		diary{t, c, h.name}.write("ann")
	}
	restore, _ := restoreUntil(t, c, "/v1/bulk/import", before, "--overwrite")
	restore.Stop(syscall.SIGKILL)
	said := map[*localtest.Cluster]string{c: c.Must("restore", "--abandon")}
	c.Must("backup", after)
	fresh := localtest.Up(t, "", "--placement", "static")
	said[fresh] = fresh.Must("restore", after)

	for c, said := range said {
		status := c.Run("status").Stdout
		for _, h := range histories {
			d, advice := diary{t, c, h.name}, "tagalong rollback "+h.name+" 2"
			if !strings.Contains(said, advice) || !strings.Contains(status, advice) || strings.Contains(status, "rollback kv") {
				t.Errorf("restore says %s, and status says %s", said, status)
			}
			if r := c.Call("e1", d.group("ann"), "write", ""); !strings.Contains(r.Body, h.had) || !strings.Contains(r.Body, advice) {
				t.Errorf("%s gives %v", h.name, r)
			}
			c.Must("rollback", h.name, "2")
			d.want("ann", h.want)
		}
		if status := c.Run("status").Stdout; strings.Contains(status, "rollback") {
			t.Errorf("status still says %s", status)
		}
	}
}

func TestCodeWithAHookComesBackAfterARestore(t *testing.T) {
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	d := diary{t, c, "hooked"}
	d.mustDeploy(hook("one"))
	d.write("ann")
	c.Must("backup", file)
	d.mustDeploy(hook("two"))
	if said := c.Must("restore", file, "--overwrite") + c.Run("status").Stdout; strings.Contains(said, "rollback") {
		t.Errorf("a restore that has missed no group leaves %s", said)
	}
	d.write("bob") // under version 3, which has the code of 1
	d.mustDeploy(hook("two"))
	d.want("ann", "written two:1")
	d.want("bob", "written two:1")
	wantFailure(t, d.deploy(hook("one")), "can't be rolled back")
}
