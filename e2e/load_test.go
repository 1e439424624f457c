package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

// load keeps adding 1 to a strict group's counter, and reading it, through several entries at once.
// It checks each answer against those that came before it was asked.
type load struct {
	t       *testing.T
	c       *localtest.Cluster
	group   string
	stopped atomic.Bool
	clients sync.WaitGroup

	mu     sync.Mutex
	counts map[int64]bool // that adds returned
	floor  int64          // the highest count that any client has seen
	owners map[uint64]string
}

func startLoad(t *testing.T, c *localtest.Cluster, group string, entries ...string) *load {
	l := &load{t: t, c: c, group: group, counts: map[int64]bool{}, owners: map[uint64]string{}}
	for _, entry := range entries {
		l.clients.Go(func() {
			for more := true; more; more = !l.stopped.Load() {
				if !l.call(entry, "add", addOne) || !l.call(entry, "count", countIt) {
					return
				}
				time.Sleep(5 * time.Millisecond) // a player's pace, which leaves a small machine to the nodes
			}
		})
	}
	t.Cleanup(l.stop)
	return l
}

func (l *load) call(entry, method, argument string) bool {
	l.mu.Lock()
	floor := l.floor
	l.mu.Unlock()
	r := l.c.Insist(entry, l.group, method, argument, within(2000)...)
	count, epoch, node := r.Int("count"), r.Number("Tagalong-Epoch"), r.Header.Get("Tagalong-Node")

	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case r.Status != http.StatusOK:
		l.t.Errorf("%s %s at %s: %v", l.group, method, entry, r)
	case count < floor || method == "add" && (count == floor || l.counts[count]):
		l.t.Errorf("%s %s at %s gave %d, and %d had been seen before it was sent", l.group, method, entry, count, floor)
	case l.owners[epoch] != "" && l.owners[epoch] != node:
		l.t.Errorf("epoch %d of %s ran on %s and on %s", epoch, l.group, l.owners[epoch], node)
	default:
		l.floor, l.owners[epoch] = max(l.floor, count), node
		if method == "add" {
			l.counts[count] = true
		}
		return true
	}
	return false
}

func (l *load) adds() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(len(l.counts))
}

// awaitProgress waits for more adds than can have been in flight.
func (l *load) awaitProgress() {
	l.t.Helper()
	goal := l.adds() + 12
	localtest.Eventually(l.t, func() error {
		if l.t.Failed() {
			l.t.FailNow()
		}
		if adds := l.adds(); adds < goal {
			return fmt.Errorf("%s is stuck at %d adds", l.group, adds)
		}
		return nil
	})
}

func (l *load) stop() {
	l.stopped.Store(true)
	l.clients.Wait()
}

// finish checks that each add counted exactly once.
func (l *load) finish(entry string) {
	l.t.Helper()
	l.stop()
	if got := l.c.MustCall(entry, l.group, "count", countIt).Int("count"); got != l.adds() {
		l.t.Errorf("%s counts %d after %d adds", l.group, got, l.adds())
	}
}

// inParallel calls do for 0 to count-1, some at a time.
func inParallel(count, width int, do func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range width {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	workers.Wait()
}
