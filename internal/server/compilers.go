package server

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// usualCompilerBytes is set aside for a compiler until it takes more. A Go function's peaks at about 105 MiB.
	usualCompilerBytes = 112 << 20
	// A compiler can grow by several MiB between two looks.
	compilerLook, compilerSlack = 5 * time.Millisecond, 8 << 20
)

// runCompiler runs one of the sandbox's child processes within the node's budget.
// A module's limits are the same on every node, so one that runs alone may pass the budget, but not the system's limit: past that the node would be killed.
func (g *governor) runCompiler(ctx context.Context, child *exec.Cmd) error {
	if err := g.makeRoom(ctx); err != nil {
		return err
	}
	share := int64(usualCompilerBytes)
	defer func() { g.compilers.Add(-share) }()
	if err := child.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- child.Wait() }()
	var size int64
	defer func() { g.compiling.Add(-size) }()
	for limit, looks := g.limits.MemoryBytes(), time.Tick(compilerLook); ; {
		select {
		case err := <-ended:
			return err
		case <-looks:
		}
		grown := privateBytes(child.Process.Pid) - size
		if size += grown; size > share {
			g.compilers.Add(size - share)
			share = size
		}
		if resident, _ := residentBytes(); resident+g.compiling.Add(grown)+compilerSlack > limit && limit > 0 {
			failure := fmt.Errorf("there is no room for the compiler under the cgroup's limit of %d MiB, of which the node holds %d", limit>>20, resident>>20)
			return errors.Join(failure, child.Process.Kill(), <-ended)
		}
	}
}

// makeRoom sets a compiler's share aside once that fits the budget, or no other is running.
func (g *governor) makeRoom(ctx context.Context) error {
	select {
	case g.admitting <- struct{}{}:
		defer func() { <-g.admitting }()
	case <-ctx.Done():
		return ctx.Err()
	}
	fits := func() bool {
		resident, _ := residentBytes()
		return resident+g.compilers.Load()+usualCompilerBytes <= g.total
	}
	if !fits() {
		debug.FreeOSMemory()
	}
	for !fits() && g.compilers.Load() > 0 {
		if !sleep(ctx, 10*compilerLook) {
			return ctx.Err()
		}
	}
	g.compilers.Add(usualCompilerBytes)
	return nil
}

// privateBytes leaves out the program's own pages, which a child shares with the node. It is zero where the system doesn't say.
func privateBytes(pid int) int64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return int64(status.RssAnon)
}
