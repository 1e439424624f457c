package local

import (
	"context"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
)

// RunSelf runs this program again, as a child that can't outlive it. When the context ends, the child gets SIGTERM and is waited for.
func RunSelf(ctx context.Context, args []string, stderr io.Writer) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Stderr, cmd.SysProcAttr = stderr, childAttributes()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	runtime.LockOSThread() // as in spawn
	defer runtime.UnlockOSThread()
	return cmd.Run()
}
