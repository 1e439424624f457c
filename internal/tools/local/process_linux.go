package local

import "syscall"

// childAttributes keep the terminal's signals from a node, and have the kernel kill it, paused or not, when we end.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
