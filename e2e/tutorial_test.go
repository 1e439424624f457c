package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// The tutorial runs in one shell. In a console block, a line after "$ " is a command, and any other line must be
// part of what that command prints. A block whose language is followed by a path is saved there.
func TestTutorial(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("the tutorial needs %s", tool)
		}
	}
	page, err := os.ReadFile("../docs/guide/tutorial.md")
	if err != nil {
		t.Fatal(err)
	}
	const mark = "--- next command ---"
	script := "set -eo pipefail\ntrap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n"
	var transcript [][]string // each command, then what it should print
	for _, block := range regexp.MustCompile("(?s)```(\\w+) ?(\\S*)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		if path := block[2]; path != "" {
			script += fmt.Sprintf("cat >%s <<'END'\n%sEND\n", path, block[3])
			continue
		}
		for line := range strings.Lines(block[3]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				script += "echo " + mark + "\n" + command
				transcript = append(transcript, nil)
			}
			last := &transcript[len(transcript)-1]
			*last = append(*last, strings.TrimSpace(line))
		}
	}

	shell := exec.Command("bash", "-c", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(localtest.Binary(t))+":"+os.Getenv("PATH"))
	r := localtest.StartCommand(t, shell).Wait()
	outputs := strings.Split(r.Stdout, mark)[1:]
	if r.Code != 0 || len(outputs) != len(transcript) || len(outputs) == 0 {
		t.Fatalf("command %d of %d failed: %v", len(outputs), len(transcript), r)
	}
	for i, lines := range transcript {
		for _, want := range lines[1:] {
			if !strings.Contains(outputs[i], want) {
				t.Errorf("%s\nprinted:%s\nwant: %s", lines[0], outputs[i], want)
			}
		}
	}
}
