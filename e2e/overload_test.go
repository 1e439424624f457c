package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/localtest"
)

// herd is clients that each repeat a call the moment that it ends, however it ends.
type herd struct {
	stopped atomic.Bool
	clients sync.WaitGroup

	mu       sync.Mutex
	outcomes map[string]int // by code; "" is success
}

func (h *herd) join(c *client.Client, req client.Request) {
	h.clients.Go(func() {
		for !h.stopped.Load() {
			_, err := c.Call(context.Background(), req)
			code := ""
			if failure, ok := errors.AsType[*client.Error](err); ok {
				code = string(failure.Code)
			}
			h.mu.Lock()
			h.outcomes[code]++
			h.mu.Unlock()
			if err != nil {
				time.Sleep(50 * time.Millisecond) // a radio's round trip, and a moment
			}
		}
	})
}

func (h *herd) count(code string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.outcomes[code]
}

// The small node owns every group. It is flooded as an entry, and through other entries.
func TestOverloadIsRefusedWithinTheBudgetAndPasses(t *testing.T) {
	const groups, budgetMiB = 32, 192
	ballast := strings.Repeat("x", 256<<10)
	put := `{"key":"ballast","value":"` + ballast + `"}`
	for _, flood := range []struct {
		name, method, argument string
		entries                []string
		clients                int
	}{
		{"small writes", "add", addOne, []string{"e1"}, 8000},
		{"large writes", "put", put, []string{"e1"}, 600},
		{"large writes from afar", "put", put, []string{"e2", "e3"}, 600},
		{"large reads", "get", `{"key":"ballast"}`, []string{"e1"}, 2000},
		{"large reads from afar", "get", `{"key":"ballast"}`, []string{"e2", "e3"}, 2000},
	} {
		t.Run(flood.name, func(t *testing.T) {
			city := strings.Replace(localtest.SmallCity(), "name = \"e1\"\n", fmt.Sprintf("name = \"e1\"\nmemory_mib = %d\n", budgetMiB), 1)
			c := localtest.Up(t, city, "--placement", "static")
			inParallel(groups, 8, func(i int) {
				c.MustCall("e1", fmt.Sprint("kv/flooded", i), "put", put)
				c.Move(fmt.Sprint("kv/flooded", i), "e1")
			})
			pid, bystander := c.Node("e1").PID, startLoad(t, c, "kv/bystander", "e1")
			pool := client.NewPool(client.Config{Token: c.Token})
			defer pool.Close()
			h := &herd{outcomes: map[string]int{}}
			for i := range flood.clients {
				player := pool.NewClient(client.Options{Entries: []client.Entry{{URL: c.Node(flood.entries[i%len(flood.entries)]).URL}}})
				h.join(player, client.Request{Function: "kv", Group: fmt.Sprint("flooded", i%groups), Method: flood.method, Argument: []byte(flood.argument), Once: true})
			}
			time.Sleep(5 * time.Second) // the flood's length
			h.stopped.Store(true)
			h.clients.Wait()
			bystander.awaitProgress()
			bystander.finish("e1")
			peak := nodeStatus(t, c, "e1").Process.PeakRSSBytes
			t.Logf("outcomes %v; e1 peaked at %d MiB", h.outcomes, peak>>20)
			if h.count("") == 0 || h.count(string(client.Overloaded)) == 0 {
				t.Errorf("some calls should succeed and some be refused")
			}
			if peak > budgetMiB<<20 || c.Node("e1").PID != pid {
				t.Errorf("e1 did not keep to its %d MiB", budgetMiB)
			}
		})
	}
}
