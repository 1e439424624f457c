package local

import (
	"os"
	"os/exec"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// confined counts the nodes that have been given one core.
var confined atomic.Uint32

// startOnItsCores starts a node from a locked thread, whose cores it inherits.
func startOnItsCores(cmd *exec.Cmd, budget int) error {
	var usual unix.CPUSet
	if unix.SchedGetaffinity(0, &usual) == nil {
		chosen := coresFor(budget, usual, diskInterrupts())
		_ = unix.SchedSetaffinity(0, &chosen) // only speed depends on it
		defer func() { _ = unix.SchedSetaffinity(0, &usual) }()
	}
	return cmd.Start()
}

// coresFor leaves out the core that takes the disk's interrupts, if one can be spared. A hundred nodes' syncs keep that
// core busy, and each one draws the thread that it wakes there, to run at a fraction of its speed.
// A node with a budget of one core gets just one, as on a box of that size.
func coresFor(budget int, cores unix.CPUSet, interrupts []uint64) unix.CPUSet {
	const fewestCores = 16
	if core, found := diskCore(interrupts); found && cores.Count() >= fewestCores {
		cores.Clear(core)
	}
	if budget != 1 {
		return cores
	}
	var all []int
	for core := 0; len(all) < cores.Count(); core++ {
		if cores.IsSet(core) {
			all = append(all, core)
		}
	}
	cores.Zero()
	cores.Set(all[(os.Getpid()+int(confined.Add(1)))%len(all)]) // two cities seldom start at the same one
	return cores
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
