package local

import (
	"os/exec"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// startOffDiskCore starts a node from a locked thread, away from the core that takes the disk's interrupts if one can be spared.
// A hundred nodes' syncs keep that core busy, and each one draws the thread that it wakes there, to run at a fraction of its speed.
func startOffDiskCore(cmd *exec.Cmd) error {
	const fewestCores = 16
	var usual unix.CPUSet
	if unix.SchedGetaffinity(0, &usual) != nil || usual.Count() < fewestCores {
		return cmd.Start()
	}
	if core, found := diskCore(diskInterrupts()); found {
		others := usual
		others.Clear(core)
		_ = unix.SchedSetaffinity(0, &others) // only speed depends on it
		defer func() { _ = unix.SchedSetaffinity(0, &usual) }()
	}
	return cmd.Start()
}

// diskInterrupts counts them by core.
func diskInterrupts() []uint64 {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	counts, _ := system.Softirqs()
	return counts.Block
}

// diskCore finds the core that has had most of the interrupts, as on a disk with one queue.
func diskCore(interrupts []uint64) (core int, found bool) {
	var all uint64
	for i, count := range interrupts {
		if all += count; count > interrupts[core] {
			core = i
		}
	}
	return core, all > 0 && interrupts[core] > all/2
}
