package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Summary is the sum of many seeds.
type Summary struct {
	Seeds     uint64
	Failures  uint64
	Simulated time.Duration
	Stats     Stats
}

// Sweep plays count seeds from first on, or as many as it gets to before ctx ends. It calls each for one result at a time.
func Sweep(ctx context.Context, first, count uint64, workers int, each func(Result)) Summary {
	sum := Summary{Stats: Stats{}}
	var taken atomic.Uint64
	var mu sync.Mutex
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				result := Run(first+n-1, nil)
				mu.Lock()
				sum.add(result)
				each(result)
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return sum
}

func (s *Summary) add(r Result) {
	s.Seeds++
	s.Simulated += r.Simulated
	if r.Failure != "" {
		s.Failures++
	}
	for name, n := range r.Stats {
		s.Stats[name] += n
	}
}

func (s Summary) String() string {
	var out strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.Stats)) {
		fmt.Fprintf(&out, "%12d %s\n", s.Stats[name], name)
	}
	fmt.Fprintf(&out, "seeds %d, simulated hours %.2f, failures %d\n", s.Seeds, s.Simulated.Hours(), s.Failures)
	return out.String()
}
