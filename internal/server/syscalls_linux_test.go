package server

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/trace"
	"strings"
	"testing"
)

// An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs. One in each call adds a tenth to its cost.
func TestCallsMakeNoOrdinarySystemCallInATurn(t *testing.T) {
	const groups, rounds = 10, 40
	c := newLoneCluster(t)
	play := func(round int) {
		for group := range groups {
			c.add(c.e1, fmt.Sprint("team", group), round)
		}
	}
	play(1)
	stacks := ordinarySystemCalls(t, func() {
		for round := range rounds {
			play(2 + round)
		}
	})
	var inTurns []string
	for _, stack := range stacks {
		if strings.Contains(stack, "loop.(*Loop).") || strings.Contains(stack, "/internal/node/") {
			inTurns = append(inTurns, stack)
		}
	}
	if len(stacks) < groups*rounds {
		t.Fatalf("the trace shows only %d system calls, though the client makes some in each call", len(stacks))
	}
	if len(inTurns) > groups*rounds/2 {
		t.Errorf("%d calls made %d, such as %s", groups*rounds, len(inTurns), inTurns[len(inTurns)/2])
	}
}

// ordinarySystemCalls gives the stacks of those that the process makes during some work.
func ordinarySystemCalls(t *testing.T, work func()) (stacks []string) {
	file := must(os.Create(filepath.Join(t.TempDir(), "trace")))
	defer func() { _ = file.Close() }()
	if err := trace.Start(file); err != nil {
		t.Fatal(err)
	}
	defer trace.Stop()
	work()
	trace.Stop()
	events := must(exec.CommandContext(t.Context(), "go", "tool", "trace", "-d=parsed", file.Name()).Output())
	for event := range strings.SplitSeq(string(events), "\nM=") {
		if strings.Contains(event, "Running->Syscall") {
			stacks = append(stacks, event)
		}
	}
	return stacks
}
