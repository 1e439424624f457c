// Command pebble-log drives a store as a replica does, with Pebble's own log or with the product's.
//
//	go run . -store pebble|own -processes 100 -rate 500    # writes a second in each process, at random times
//	go run . -store pebble|own -processes 1 -rate 0        # saturation: 512 writes in flight
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	pebblelog "tagalong/experiments/pebble-log/store"
	"tagalong/internal/env"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/store"
)

var (
	kind      = flag.String("store", "own", "pebble or own")
	processes = flag.Int("processes", 1, "")
	rate      = flag.Float64("rate", 500, "")
	groups    = flag.Uint64("groups", 50_000, "")
	skewed    = flag.Bool("skewed", false, "Zipf 1.1 rather than uniform")
	window    = flag.Duration("window", 0, "how long a write waits for others to share its sync")
	warmUp    = flag.Duration("warm-up", 3*time.Second, "")
	duration  = flag.Duration("duration", 8*time.Second, "")
	profile   = flag.String("profile", "", "")
	dir       = flag.String("dir", "", "internal")
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	if flag.Parse(); *dir != "" {
		child()
		return
	}
	parent := must(os.MkdirTemp("", "pebble-log"))
	defer func() { _ = os.RemoveAll(parent) }()
	var mu sync.Mutex
	var wg sync.WaitGroup
	var took []int
	var cpu, syncs int
	for i := range *processes {
		wg.Go(func() {
			cmd := exec.Command(os.Args[0], append(os.Args[1:], "-dir", filepath.Join(parent, strconv.Itoa(i)))...)
			cmd.Env, cmd.Stderr = append([]string{"GOMAXPROCS=4"}, os.Environ()...), os.Stderr
			var numbers []int
			for _, field := range strings.Fields(string(must(cmd.Output()))) {
				numbers = append(numbers, must(strconv.Atoi(field)))
			}
			mu.Lock()
			defer mu.Unlock()
			cpu, syncs, took = cpu+numbers[0], syncs+numbers[1], append(took, numbers[2:]...)
		})
	}
	wg.Wait()
	slices.Sort(took)
	n := len(took)
	fmt.Printf("%-6s %7.0f writes/s, %6.0f syncs/s, %5.1f µs of CPU each; durable p50 %d p99 %d p99.9 %d µs\n", *kind,
		float64(n)/duration.Seconds(), float64(syncs)/duration.Seconds(), float64(cpu)/float64(n), took[n/2], took[n*99/100], took[n*999/1000])
}

func cpuMicros() int64 {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return (usage.Utime.Nano() + usage.Stime.Nano()) / 1000
}

func child() {
	turns := must(loop.New())
	var disk interface {
		env.Disk
		EndTurn()
	}
	options := store.Options{Dir: *dir, MemoryBytes: 256 << 20, Post: turns.Do, Fail: func(err error) { panic(err) }, Log: slog.Default()}
	if *kind == "own" {
		options.Watch = turns.Watch
		disk = must(store.Open(options))
	} else {
		disk = must(pebblelog.Open(pebblelog.Options{Dir: options.Dir, MemoryBytes: options.MemoryBytes, Post: options.Post, Fail: options.Fail, Log: options.Log}))
	}
	r := rand.New(rand.NewPCG(rand.Uint64(), 0))
	zipf := rand.NewZipf(r, 1.1, 1, *groups-1)
	header, key := make([]byte, 200), make([]byte, 0, 64)
	var next, current, took []time.Duration
	syncs := 0
	write := func(at time.Duration) {
		group := r.Uint64N(*groups)
		if *skewed {
			group = zipf.Uint64()
		}
		slot := binary.BigEndian.AppendUint64(append(key[:0], 'd'), group)
		record := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(slot, 'r'), uint64(loop.Now())), r.Uint64())
		disk.Get(record)
		disk.Set(record, header[:48])
		disk.Get(append(slot, "vcount"...))
		disk.Set(append(slot, "vcount"...), header[:9])
		binary.BigEndian.PutUint64(header, r.Uint64())
		disk.Set(strconv.AppendUint(append(key[:0], "gkv/player-"...), group, 10), header)
		next = append(next, at)
	}
	durable := func() {
		for _, at := range current {
			if took = append(took, loop.Now()-at); *rate == 0 {
				write(loop.Now())
			}
		}
		current = current[:0]
	}
	arrival := loop.Now()
	if *rate == 0 {
		arrival = loop.Never
		for range 256 {
			write(loop.Now())
		}
		turns.QueueAt(loop.Now()+100*time.Microsecond, func() {
			for range 256 {
				write(loop.Now())
			}
		})
	}
	turns.Start(func() time.Duration {
		for ; arrival <= loop.Now(); arrival += time.Duration(r.ExpFloat64() * 1e9 / *rate) {
			write(arrival)
		}
		wakeAt := arrival
		if len(current) == 0 && len(next) > 0 {
			if due := next[0] + *window; due > loop.Now() {
				wakeAt = min(wakeAt, due)
			} else {
				current, next, syncs = next, current, syncs+1
				disk.Sync(durable)
			}
		}
		disk.EndTurn()
		return wakeAt
	})
	time.Sleep(*warmUp)
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
	}
	began := cpuMicros()
	turns.Do(func() { took, syncs = nil, 0 })
	time.Sleep(*duration)
	turns.Stop()
	turns.Wait()
	out := fmt.Appendln(nil, cpuMicros()-began, syncs)
	pprof.StopCPUProfile()
	for _, d := range took {
		out = append(strconv.AppendInt(out, d.Microseconds(), 10), '\n')
	}
	_, _ = os.Stdout.Write(out)
}
