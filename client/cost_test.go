package client_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
)

// BenchmarkPlayersAtAnEdge measures what 10,000 players cost one edge, idle and then making 1,500 calls a second.
// The calls are bounded reads that the edge answers itself, so nearly all of the cost is the adapter's.
//
//	go test ./client -run '^$' -bench PlayersAtAnEdge -benchtime 1x
func BenchmarkPlayersAtAnEdge(b *testing.B) {
	b.Run("own-sockets", func(b *testing.B) { playAtAnEdge(b, client.Config{}, false) })
	b.Run("own-http", func(b *testing.B) { playAtAnEdge(b, client.Config{HTTP: true}, false) })
	b.Run("shared-socket", func(b *testing.B) { playAtAnEdge(b, client.Config{}, true) })
}

func playAtAnEdge(b *testing.B, cfg client.Config, shared bool) {
	const count, callsPerSecond, phase = 10_000, 1500, 20 * time.Second
	c := up(b)
	at, read := c.entries("e1"), to("score/team", "get", `{}`)
	usage := func() (cpu time.Duration, rss float64) {
		status, err := c.admin.Status(b.Context(), client.StatusQuery{Node: "e1"})
		if err != nil || status.Nodes[0].Error != "" {
			b.Fatal(err, status)
		}
		process := status.Nodes[0].Process
		return time.Duration(process.CPUSeconds * float64(time.Second)), float64(process.RSSBytes)
	}
	c.must(c.backend("e1"), read)
	pools := make([]*client.Pool, count)
	for i := range pools {
		if shared && i > 0 {
			pools[i] = pools[0]
			continue
		}
		if cfg.Token = c.Token; !shared {
			token, err := c.admin.MintToken(b.Context(), fmt.Sprint("player-", i), time.Hour)
			if err != nil {
				b.Fatal(err)
			}
			cfg.Token = token.Token
		}
		pools[i] = client.NewPool(cfg)
		b.Cleanup(pools[i].Close)
	}

	started, emptyRSS := usage()
	heapBefore := heapInUse()
	players := make([]*client.Client, count)
	var joining sync.WaitGroup
	for first := range 8 {
		joining.Go(func() {
			for i := first; i < count; i += 8 {
				players[i] = pools[i].NewClient(client.Options{Entries: at})
				if _, err := players[i].Call(b.Context(), read); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	if joining.Wait(); b.Failed() {
		return
	}
	joined, _ := usage()
	b.ReportMetric((heapInUse()-heapBefore)/count, "client-B/player")
	time.Sleep(phase)
	rested, _ := usage()

	times := make([]time.Duration, callsPerSecond*int(phase.Seconds()))
	var calls sync.WaitGroup
	var failed atomic.Int64
	due := time.Now()
	for i := range times {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / callsPerSecond))
		time.Sleep(time.Until(due))
		sent := time.Now()
		calls.Add(1)
		players[rand.N(count)].Go(read, func(_ client.Reply, err error) {
			if times[i] = time.Since(sent); err != nil {
				failed.Add(1)
			}
			calls.Done()
		})
	}
	calls.Wait()
	played, rss := usage()
	slices.Sort(times)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(failed.Load()), "failed")
	b.ReportMetric(float64((joined-started).Microseconds())/count, "join-µs/player")
	b.ReportMetric(100*(rested-joined).Seconds()/phase.Seconds(), "idle-%core")
	b.ReportMetric(float64((played-rested).Microseconds())/float64(len(times)), "cpu-µs/call")
	b.ReportMetric((rss-emptyRSS)/count/1024, "rss-KiB/player")
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}

func heapInUse() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}
