// Package localtest runs the real tagalong binary for tests, and sees it only as a user does: through its commands,
// its files and HTTP. A package that uses it declares
//
//	func TestMain(m *testing.M) { localtest.Main(m) }
package localtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Timeout is how long a test waits for something that should happen soon. It allows for a busy machine.
const Timeout = 90 * time.Second

var scratch string

// Main runs a package's tests, and removes the binary afterwards.
func Main(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "tagalong-test-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	m.Run()
}

// Root is the folder of the module's go.mod.
var Root = sync.OnceValue(func() string {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		panic(err)
	}
	return filepath.Dir(strings.TrimSpace(string(out)))
})

var build = sync.OnceValues(func() (string, error) {
	if scratch == "" {
		return "", errors.New("TestMain must call localtest.Main")
	}
	// `go test` reuses a result unless a file that the test looked at has changed, so look at the binary's sources.
	for _, dir := range []string{"cmd", "internal", "client", "guest", "samples"} {
		_ = filepath.WalkDir(filepath.Join(Root(), dir), func(string, fs.DirEntry, error) error { return nil })
	}
	path := filepath.Join(scratch, "tagalong")
	cmd := exec.Command("go", "build", "-o", path, "./cmd/tagalong")
	cmd.Dir = Root()
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return path, nil
})

// Binary builds tagalong, once, and gives its path.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatalf("build tagalong: %v", err)
	}
	return path
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	Code           int
}

func (r Result) String() string { return fmt.Sprintf("exit %d\n%s%s", r.Code, r.Stdout, r.Stderr) }

// Run runs tagalong to its end.
func Run(t testing.TB, args ...string) Result {
	t.Helper()
	return Start(t, args...).Wait()
}

// Process is a running tagalong. It is stopped when the test ends.
type Process struct {
	t              testing.TB
	cmd            *exec.Cmd
	stdout, stderr transcript
	ended          chan struct{}
}

// Start runs tagalong in the background.
func Start(t testing.TB, args ...string) *Process {
	t.Helper()
	return StartCommand(t, exec.Command(Binary(t), args...))
}

// StartCommand is Start for a command that needs its own folder, input or environment.
func StartCommand(t testing.TB, cmd *exec.Cmd) *Process {
	t.Helper()
	p := &Process{t: t, cmd: cmd, ended: make(chan struct{})}
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &p.stdout, &p.stderr, time.Second
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = cmd.Wait() // Result carries the code
		close(p.ended)
	}()
	t.Cleanup(func() { p.Stop(syscall.SIGTERM) })
	return p
}

// Output is what the process has printed so far.
func (p *Process) Output() string { return p.stdout.String() + p.stderr.String() }

// Ended reports whether the process has ended.
func (p *Process) Ended() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

// AwaitOutput waits until the process has printed text.
func (p *Process) AwaitOutput(text string) {
	p.t.Helper()
	Eventually(p.t, func() error {
		ended := p.Ended()
		if strings.Contains(p.Output(), text) {
			return nil
		}
		if ended {
			p.t.Fatalf("%v ended without printing %q:\n%s", p.cmd.Args[1:], text, p.Output())
		}
		return fmt.Errorf("%v has not printed %q:\n%s", p.cmd.Args[1:], text, p.Output())
	})
}

// Stop signals the process and waits for its end.
func (p *Process) Stop(sig syscall.Signal) Result {
	p.t.Helper()
	_ = p.cmd.Process.Signal(sig) // it may have ended
	return p.Wait()
}

// Wait waits for the process's end.
func (p *Process) Wait() Result {
	p.t.Helper()
	select {
	case <-p.ended:
	case <-time.After(3 * Timeout):
		_ = p.cmd.Process.Kill()
		p.t.Fatalf("%v did not end:\n%s", p.cmd.Args[1:], p.Output())
	}
	return Result{p.stdout.String(), p.stderr.String(), p.cmd.ProcessState.ExitCode()}
}

type transcript struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (t *transcript) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(p)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

// Eventually repeats check until it passes, and fails the test with its last error after Timeout.
func Eventually(t testing.TB, check func() error) {
	t.Helper()
	if err := persist(check); err != nil {
		t.Fatalf("after %v: %v", Timeout, err)
	}
}

func persist(check func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	for {
		err := check()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(25 * time.Millisecond)
	}
}
