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
	"tagalong/internal/tools/localtest"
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
			} else if err != nil {
				code = "no answer"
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

// The small node owns every group. It is flooded as an entry, and through other entries.
func TestOverloadIsRefusedWithinTheBudgetAndPasses(t *testing.T) {
	const groups, budgetMiB, floodLasts = 32, 192, 5 * time.Second
	c := localtest.Up(t, cityWithSmallEdge(budgetMiB), "--placement", "static")
	put, get := `{"key":"ballast","value":"`+strings.Repeat("x", 256<<10)+`"}`, `{"key":"ballast"}`
	inParallel(groups, 8, func(i int) {
		for _, level := range []string{"strict", "causal"} {
			group := fmt.Sprint("kv/", level, i)
			c.Create("e1", group, level)
			c.MustCall("e1", group, "put", put)
			c.Move(group, "e1")
		}
	})
	near, far := []string{"e1"}, []string{"e2", "e3"}
	for _, flood := range []struct {
		name, level, method, argument string
		entries                       []string
		clients                       int
	}{
		{"small writes", "strict", "add", addOne, near, 8000},
		{"large writes", "strict", "put", put, near, 600},
		{"large writes from afar", "strict", "put", put, far, 600},
		{"large causal writes", "causal", "put", put, near, 600},
		{"large reads", "strict", "get", get, near, 2000},
		{"large reads from afar", "strict", "get", get, far, 2000},
	} {
		t.Run(flood.name, func(t *testing.T) {
			c := c.For(t)
			bystander := startLoad(t, c, "kv/beside-"+strings.ReplaceAll(flood.name, " ", "-"), "e1")
			pool := client.NewPool(client.Config{Token: c.Token})
			defer pool.Close()
			var entries []client.Entry
			for _, name := range flood.entries {
				entries = append(entries, client.Entry{URL: c.Node(name).URL})
			}
			h, argument := &herd{outcomes: map[string]int{}}, []byte(flood.argument)
			for i := range flood.clients {
				player := pool.NewClient(client.Options{Entries: entries[i%len(entries):][:1]})
				h.join(player, client.Request{Function: "kv", Group: fmt.Sprint(flood.level, i%groups), Method: flood.method, Argument: argument, Once: true})
			}
			time.Sleep(floodLasts)
			h.stopped.Store(true)
			h.clients.Wait()
			bystander.awaitProgress()
			bystander.finish("e1")

			peak := nodeStatus(t, c, "e1").Process.PeakRSSBytes
			t.Logf("outcomes %v; e1 has peaked at %d MiB", h.outcomes, peak>>20)
			if h.outcomes[""] == 0 || h.outcomes[string(client.Overloaded)] == 0 {
				t.Error("some calls should succeed, and some be refused")
			}
			if peak == 0 || peak > budgetMiB<<20 {
				t.Errorf("e1 did not keep to its %d MiB", budgetMiB)
			}
		})
	}
}

func cityWithSmallEdge(memoryMiB int) string {
	return strings.Replace(localtest.SmallCity(), "name = \"e1\"\n", fmt.Sprintf("name = \"e1\"\nmemory_mib = %d\n", memoryMiB), 1)
}
