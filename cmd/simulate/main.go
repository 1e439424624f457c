// Simulate plays seeds of the simulator, and exits 1 if one fails.
//
//	go run ./cmd/simulate -seeds 10000
//	go run ./cmd/simulate -trace 4711 | less
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"tagalong/internal/tools/sim"
)

func main() {
	first := flag.Uint64("from", 1, "the first `seed`")
	count := flag.Uint64("seeds", 1000, "how many seeds to play")
	workers := flag.Int("workers", runtime.GOMAXPROCS(0), "how many to play at once")
	limit := flag.Duration("for", 24*time.Hour, "stop after this long, with seeds to spare")
	traced := flag.Uint64("trace", 0, "play only this `seed`, and print all that happens")
	flag.Parse()
	if flag.NArg() > 0 || *workers < 1 {
		flag.Usage()
		os.Exit(2)
	}
	// Worlds are small and short-lived, so collecting seldom costs little memory and saves much time.
	debug.SetGCPercent(800)
	if *traced != 0 && !trace(*traced) || *traced == 0 && !sweep(*first, *count, *workers, *limit) {
		os.Exit(1)
	}
}

func trace(seed uint64) (passed bool) {
	out := bufio.NewWriter(os.Stdout)
	result := sim.Run(seed, out)
	return out.Flush() == nil && result.Failure == ""
}

func sweep(first, count uint64, workers int, limit time.Duration) (passed bool) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	summary := sim.Sweep(ctx, first, count, workers, func(r sim.Result) {
		if headline, _, _ := strings.Cut(r.Failure, "\n"); headline != "" {
			fmt.Printf("seed %d %q fails: %.300s\n", r.Seed, r.Features, headline)
		}
	})
	fmt.Print(summary)
	return summary.Failures == 0
}
