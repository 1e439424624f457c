package conformance

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

// timeout bounds every wait, and is the time limit of a call that must succeed. It allows for a busy machine: no story tests speed.
const timeout = localtest.Timeout

// An adapter is the shell command that runs one client.
type adapter struct{ name, command string }

var given []adapter

func TestMain(m *testing.M) {
	flag.Func("adapter", "test the client that `NAME=COMMAND` runs from the repository's root, and not Go's; may be repeated", func(text string) error {
		name, command, ok := strings.Cut(text, "=")
		if !ok || name == "" || command == "" {
			return errors.New("it must be NAME=COMMAND")
		}
		given = append(given, adapter{name, command})
		return nil
	})
	localtest.Main(m)
}

func adapters(t testing.TB) []adapter {
	if len(given) > 0 {
		return given
	}
	path := filepath.Join(t.TempDir(), "adapter")
	if out, err := exec.Command("go", "build", "-o", path, "./adapter").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return []adapter{{"go", "'" + path + "'"}}
}

func forEachAdapter(t *testing.T, test func(*testing.T, adapter)) {
	t.Parallel()
	for _, a := range adapters(t) {
		t.Run(a.name, func(t *testing.T) {
			t.Parallel()
			test(t, a)
		})
	}
}

// await polls until a condition holds.
func await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %.500s, want %.500s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}
