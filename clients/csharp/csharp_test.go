// Package csharp_test runs the C# client's own tests and its example. The conformance suite has the rest.
package csharp_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// Unity ignores a file of a package from git that has no .meta, and confuses two with one GUID.
func TestEveryFileOfTheUnityPackageHasItsMeta(t *testing.T) {
	files, _ := filepath.Glob("Tagalong/*")
	seen := map[string]bool{}
	for _, file := range files {
		if described, ok := strings.CutSuffix(file, ".meta"); ok {
			if _, err := os.Stat(described); err != nil {
				t.Error(err)
			}
			continue
		}
		meta, _ := os.ReadFile(file + ".meta")
		guid := string(regexp.MustCompile(`(?m)^guid: [0-9a-f]{32}$`).Find(meta))
		if guid == "" || seen[guid] {
			t.Errorf("%s.meta needs a GUID of its own, as its neighbours have", file)
		}
		seen[guid] = true
	}
	if len(seen) == 0 {
		t.Error("the package is empty")
	}
}

func TestOnBothRuntimes(t *testing.T) {
	if os.Getenv("TAGALONG_TEST_DOTNET") == "" {
		t.Skip("set TAGALONG_TEST_DOTNET=1 after running ./build")
	}
	c := localtest.Up(t, "")
	token := strings.TrimSpace(c.Must("token", "ann"))
	for runtime, extension := range map[string]string{"dotnet": ".dll", "mono": ".exe"} {
		run := func(program string, args ...string) localtest.Result {
			return localtest.StartCommand(t, exec.Command(runtime, append([]string{filepath.Join("bin", runtime, program+extension)}, args...)...)).Wait()
		}
		if r := run("Tests"); r.Code != 0 || !strings.Contains(r.Stdout, " 0 failed") {
			t.Errorf("the tests on %s: %v", runtime, r)
		}
		r := run("Walker", c.Node("r1").URL, token, "52.56,13.4", "52.62,13.4")
		entries := map[string]bool{}
		for _, step := range regexp.MustCompile(`(\S+) answers`).FindAllStringSubmatch(r.Stdout, -1) {
			entries[step[1]] = true
		}
		if r.Code != 0 || len(entries) < 2 || !strings.Contains(r.Stdout, "the team has 10\n") || !strings.Contains(r.Stdout, "the watch shows 10\n") {
			t.Errorf("the example on %s: %v", runtime, r)
		}
	}
}
