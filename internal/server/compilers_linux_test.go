package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os/exec"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/samples"
)

// compile runs a stand-in for a compiler, which holds so many MiB until it is ended.
func compile(t *testing.T, g *governor, mib int64) (end func() error, ended chan error) {
	child := exec.CommandContext(t.Context(), "dd", fmt.Sprint("bs=", mib<<20), "iflag=fullblock", "of=/dev/null")
	input := must(child.StdinPipe())
	go func() { _, _ = io.CopyN(input, zeros{}, mib<<20-1) }() // it awaits the block's last byte
	ended = make(chan error, 1)
	go func() { ended <- g.runCompiler(t.Context(), child) }()
	return func() error { return errors.Join(input.Close(), <-ended) }, ended
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func awaitCompilers(t *testing.T, g *governor, least int64) {
	eventually(t, func() error {
		if g.compilers.Load() < least {
			return errors.New("the compilers aren't counted")
		}
		return nil
	})
}

func TestCompilersTakeTurnsInASmallBudgetAndCountAtTheirSize(t *testing.T) {
	for budgetMiB, fits := range map[int]bool{MinMemoryMiB: false, 1 << 20: true} {
		g := newGovernor(member.Profile{MemoryMiB: budgetMiB}, noContainer)
		end, _ := compile(t, g, 160)
		awaitCompilers(t, g, 159<<20)
		if outside := g.outsideGo(math.MaxInt64); outside < programBytes+159<<20 {
			t.Errorf("the collector leaves only %d MiB to the rest", outside>>20)
		}
		ctx, cancel := context.WithCancel(t.Context())
		if !fits {
			time.AfterFunc(200*time.Millisecond, cancel)
		}
		if err := g.runCompiler(ctx, exec.Command("true")); (err == nil) != fits {
			t.Errorf("in %d MiB, a second compiler got %v", budgetMiB, err)
		}
		cancel()
		if err := errors.Join(end(), g.runCompiler(t.Context(), exec.Command("true"))); err != nil || g.compilers.Load() != 0 || g.compiling.Load() != 0 {
			t.Errorf("afterwards: %v, with %d and %d bytes counted", err, g.compilers.Load(), g.compiling.Load())
		}
	}
}

func TestACompilerIsEndedBeforeItsContainerIsFull(t *testing.T) {
	debug.FreeOSMemory()
	resident, _ := residentBytes()
	g := newGovernor(member.Profile{MemoryMiB: 1 << 20}, container{resident>>20 + 64, 1})
	_, ended := compile(t, g, 1024)
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "no room for the compiler") || g.compilers.Load() != 0 {
		t.Errorf("got %v, with %d bytes counted", err, g.compilers.Load())
	}
}

func TestADeployIsCompiledWithinTheBudget(t *testing.T) {
	t.Parallel()
	b := newBox(t, "r1")
	b.cfg.CacheDir, b.cfg.governor = t.TempDir(), newGovernor(b.cfg.Self, container{1, 1})
	secrets := must(NewSecrets())
	must(0, Found(b.cfg, secrets))
	admin := b.start().admin(secrets.AdminToken)
	eventually(t, func() error {
		if _, err := admin.Deploy(t.Context(), "kv", samples.Module(), "kv"); err == nil || !strings.Contains(err.Error(), "no room for the compiler") {
			return fmt.Errorf("got %w", err)
		}
		return nil
	})
}

func TestALoneCompilerKeepsToTheBudget(t *testing.T) {
	g := newGovernor(member.Profile{MemoryMiB: MinMemoryMiB}, noContainer)
	end, ended := compile(t, g, MinMemoryMiB+32)
	defer func() { _ = end() }()
	eventually(t, func() error {
		if len(ended) == 0 && g.compiling.Load() <= g.total {
			return errors.New("the compiler is still growing")
		}
		return nil
	})
	knownbug.Shows(t, "lone-compiler-passes-memory-budget", func() error {
		if held := g.compiling.Load(); held > g.total {
			return fmt.Errorf("it holds %d MiB", held>>20)
		}
		return nil
	})
}
