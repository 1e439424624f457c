package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"syscall"
	"time"

	"tagalong/internal/call"
)

// childVariable makes a process the builder of the image in the folder that it names.
const childVariable = "TAGALONG_BUILD_IMAGE"

const (
	uploadFile    = "upload.wasm"
	refusedStatus = 3 // the child's, when the fault is the module's
)

// Any program that links this package can be its own child, test binaries included.
func init() {
	if dir := os.Getenv(childVariable); dir != "" {
		runInBackground()
		go watchLimits()
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // ends when the parent does
			os.Exit(1)
		}()
		upload := filepath.Join(dir, uploadFile)
		binary, err := os.ReadFile(upload)
		if err = errors.Join(err, os.Remove(upload)); err == nil {
			err = buildImage(binary, dir)
		}
		exitChild(err)
	}
}

func exitChild(err error) {
	if err == nil {
		os.Exit(0)
	}
	fmt.Fprint(os.Stderr, err)
	if _, disk := errors.AsType[*fs.PathError](err); disk {
		os.Exit(1)
	}
	os.Exit(refusedStatus)
}

// watchLimits counts CPU time, so that a busy machine refuses no module that an idle one accepts.
func watchLimits() {
	debug.SetMemoryLimit(maxCompileBytes / 2)
	sample := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	for range time.Tick(5 * time.Millisecond) {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		if time.Duration(usage.Utime.Nano()) > slowdown*maxCompileTime {
			exitChild(fmt.Errorf("compiling it takes more than %v", maxCompileTime))
		}
		if metrics.Read(sample); sample[0].Value.Uint64() > maxCompileBytes {
			exitChild(fmt.Errorf("compiling it takes more than %d MiB of memory", maxCompileBytes>>20))
		}
	}
}

// buildsAtOnce is the most children that a node runs, if its host has room for them. Each has one core, which gets more done in all than sharing the cores of one.
func buildsAtOnce(cfg Config) int {
	const perBuildBytes = 64 << 20 // of the sandbox's eighth of the memory
	return max(1, min(cfg.Workers, int(cfg.MemoryBytes/perBuildBytes)))
}

// compiler says how a child is run.
type compiler struct {
	cores int
	run   func(context.Context, *exec.Cmd) error // see Config.RunCompiler
}

// buildInChild is buildImage behind a process boundary. It gives a *call.Error if the fault is the module's.
func buildInChild(ctx context.Context, binary []byte, dir string, by compiler) error {
	upload := filepath.Join(dir, uploadFile)
	self, err := executable()
	if err = errors.Join(err, os.WriteFile(upload, binary, 0o600)); err != nil {
		return err
	}
	child := exec.CommandContext(ctx, self)
	child.Env = []string{fmt.Sprint("GOMAXPROCS=", by.cores), childVariable + "=" + dir, "GORACE=atexit_sleep_ms=0", "GOCOVERDIR=" + filepath.Dir(dir)}
	if _, err := child.StdinPipe(); err != nil {
		return err
	}
	output := new(strings.Builder)
	if child.Stdout, child.Stderr = output, output; by.run != nil {
		err = by.run(ctx, child)
	} else {
		err = child.Run()
	}
	const panicStatus = 2 // the compiler crashed on the module
	switch status := child.ProcessState.ExitCode(); {
	case err == nil:
		return nil
	case status == refusedStatus, status == panicStatus:
		return call.Errorf(call.BadRequest, "the module is refused: %s", clip(output.String()))
	}
	return fmt.Errorf("compiling a module: %w: %s", errors.Join(ctx.Err(), err), output)
}

// executable is this very program where the system can name that, even if an upgrade has since replaced its file.
func executable() (string, error) {
	const running = "/proc/self/exe"
	if _, err := os.Stat(running); err == nil {
		return running, nil
	}
	return os.Executable()
}
