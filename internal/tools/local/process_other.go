//go:build !linux

package local

import (
	"os/exec"
	"syscall"
)

// childAttributes keep the terminal's signals from a node. When we end, a running node sees its standard input
// close, and a paused one is in an orphaned process group, to which the kernel sends SIGHUP and SIGCONT.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func startOnItsCores(cmd *exec.Cmd, _ int) error { return cmd.Start() }
