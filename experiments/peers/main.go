// Peers gives Tagalong, etcd or NATS the same closed loop of reads and writes. run.sh starts each of them, and then this.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const keys, callers = 20_000, 1024

// A store takes calls from numbered callers, each of which keeps to one node. Both give the key's version, which each write raises.
type store interface {
	write(ctx context.Context, caller int, key string) (version uint64, _ error)
	read(ctx context.Context, caller int, key string) (version uint64, _ error)
}

func main() {
	system := flag.String("system", "", "socket or http for Tagalong, etcd or nats")
	urls := flag.String("urls", "", "of its three nodes, with commas")
	token := flag.String("token", "", "Tagalong's")
	length := flag.Duration("duration", 4*time.Second, "of each load")
	flag.Parse()
	open := map[string]func(urls []string, token string) (store, error){"socket": openSocket, "http": openHTTP, "etcd": openEtcd, "nats": openNATS}[*system]
	if open == nil {
		log.Fatalf("unknown system %q", *system)
	}
	s, err := open(strings.Split(*urls, ","), *token)
	for began := time.Now(); err != nil && time.Since(began) < 30*time.Second; time.Sleep(200 * time.Millisecond) {
		s, err = open(strings.Split(*urls, ","), *token) // it may still be electing
	}
	if err != nil {
		log.Fatal(err)
	}

	c := &checked{store: s, counts: *system == "socket" || *system == "http", mayLag: *system == "nats"}
	eachKey(c.write)
	fmt.Println(*system, "skewed: ", load(c, *length, func(r *rand.Rand) func() uint64 { return rand.NewZipf(r, 1.1, 1, keys-1).Uint64 }))
	fmt.Println(*system, "uniform:", load(c, *length, func(r *rand.Rand) func() uint64 { return func() uint64 { return r.Uint64N(keys) } }))
	time.Sleep(time.Second)
	c.mayLag = false
	eachKey(c.read)
}

func eachKey(method func(caller int, key uint64) error) {
	var next atomic.Uint64
	each(64, func(caller int) {
		for key := next.Add(1) - 1; key < keys; key = next.Add(1) - 1 {
			if err := method(caller, key); err != nil {
				log.Fatal(err)
			}
		}
	})
}

func each(count int, work func(caller int)) {
	var all sync.WaitGroup
	for caller := range count {
		all.Go(func() { work(caller) })
	}
	all.Wait()
}

// load counts only the calls that succeed.
func load(s *checked, length time.Duration, chooser func(*rand.Rand) func() uint64) string {
	var failed atomic.Int64
	times, began := make([][]time.Duration, callers), time.Now()
	each(callers, func(caller int) {
		r := rand.New(rand.NewPCG(1, uint64(caller)))
		for choose, sent := chooser(r), time.Now(); sent.Sub(began) < length; sent = time.Now() {
			method := s.read
			if r.IntN(2) == 0 {
				method = s.write
			}
			if method(caller, choose()) != nil {
				failed.Add(1)
			} else {
				times[caller] = append(times[caller], time.Since(sent))
			}
		}
	})
	took, all := time.Since(began), slices.Concat(times...)
	if len(all) == 0 {
		log.Fatal("every call failed")
	}
	slices.Sort(all)
	return fmt.Sprintf("%.0f calls/s, p99 %v, %d failed, %d stale", float64(len(all))/took.Seconds(), all[len(all)*99/100].Round(time.Millisecond), failed.Load(), s.stale.Swap(0))
}
