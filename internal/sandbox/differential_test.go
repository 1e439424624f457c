package sandbox

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tagalong/internal/sandbox/randomcode"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "of the random programs")
	randomModules  = flag.Uint64("random-modules", 20, "how many to compare with V8")
	randomPackages = flag.Uint64("random-packages", 1, "how many of Go to compare with native code")
)

const casesPerProgram, callsPerCase = 100, 4

// traps has, for each of V8's messages, what the sandbox may say.
var traps = map[string]string{
	"unreachable":                            "unreachable",
	"memory access out of bounds":            "out of bounds memory access",
	"divide by zero":                         "integer divide by zero",
	"remainder by zero":                      "integer divide by zero",
	"divide result unrepresentable":          "integer overflow",
	"float unrepresentable in integer range": "integer overflow|invalid conversion to integer",
	"table index is out of bounds":           "invalid table access",
}

func eachSeed(t *testing.T, count uint64, test func(t *testing.T, seed uint64, arguments [][]byte)) {
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed, randomcode.Arguments(seed, casesPerProgram, callsPerCase))
		})
	}
}

func TestRandomModulesAgreeWithV8(t *testing.T) {
	eachSeed(t, *randomModules, func(t *testing.T, seed uint64, arguments [][]byte) {
		module := randomcode.Module(seed, casesPerProgram)
		got, job := sandboxAnswers(t, module, arguments), map[string]any{"module": module, "arguments": arguments}
		var wrong string
		// V8's quick compiler has rare faults of its own, so its slow one has the last word.
		for _, tier := range []string{"--liftoff", "--no-liftoff"} {
			if wrong = differences(got, answers(t, job, exec.CommandContext(t.Context(), "node", tier, "testdata/oracle.mjs"))); wrong == "" {
				return
			}
		}
		t.Error(wrong)
	})
}

func TestRandomGoAgreesWithNativeGo(t *testing.T) {
	repository, _ := filepath.Abs("../..")
	eachSeed(t, *randomPackages, func(t *testing.T, seed uint64, arguments [][]byte) {
		dir := t.TempDir()
		if err := os.CopyFS(dir, os.DirFS("testdata/randomgo")); err != nil {
			t.Fatal(err)
		}
		for name, text := range map[string]string{
			"cases.go": randomcode.Go(seed, casesPerProgram),
			"go.mod":   fmt.Sprintf("module randomgo\ngo 1.26.0\nrequire tagalong v0.0.0\nreplace tagalong => %q\n", repository),
		} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		native := exec.CommandContext(t.Context(), "go", "run", "-mod=mod", "-trimpath", ".")
		native.Dir = dir
		want := answers(t, arguments, native)
		if wrong := differences(sandboxAnswers(t, build(t, dir), arguments), want); wrong != "" {
			t.Error(wrong)
		}
	})
}

// answers gives the lines that another engine prints for a job.
func answers(t *testing.T, job any, oracle *exec.Cmd) []string {
	text, _ := json.Marshal(job)
	oracle.Stdin, oracle.Stderr = bytes.NewReader(text), os.Stderr
	printed, err := oracle.Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(printed)), "\n")
}

// sandboxAnswers gives for each argument the hash of its result, or why it failed.
func sandboxAnswers(t *testing.T, module []byte, arguments [][]byte) (got []string) {
	// The image is built here as a child would, since an emulated program can't start itself.
	images := cache(t.TempDir())
	dir := images.dir(hashOf(module))
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := buildImage(module, dir); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{CacheDir: string(images)})
	hash, failures := r.load(module), 0
	for _, argument := range arguments {
		outcome := r.call(r.invocation(hash, "random.run", string(argument)))
		if outcome.Err != nil && strings.Contains(outcome.Err.Detail, "are waiting on this node") { // it has not run, as this process was starved
			outcome = r.call(r.invocation(hash, "random.run", string(argument)))
		}
		if outcome.Err != nil {
			got, failures = append(got, outcome.Err.Detail), failures+1
		} else {
			got = append(got, hashOf(outcome.Result))
		}
	}
	if failures > len(arguments)/3 {
		t.Errorf("%d of %d calls failed, and so show little", failures, len(arguments))
	}
	return got
}

func differences(got, want []string) string {
	var all strings.Builder
	for i := range got {
		trap, traps := traps[want[i]]
		if got[i] != want[i] && (!traps || !regexp.MustCompile(trap).MatchString(got[i])) {
			fmt.Fprintf(&all, "\ncase %d, call %d: got %.80s, want %.80s", i/callsPerCase, i%callsPerCase, got[i], want[i])
		}
	}
	return all.String()
}
