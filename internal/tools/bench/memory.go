package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

// evicted writes twice to each of the oldest groups, on nodes too small to have kept them in memory.
func evicted(ctx context.Context, r *rig) ([]Figure, error) {
	var first, second timings
	err := r.alone(ctx, shape{call.Strict, r.Groups, 1, 0}, r.Groups/minGroups, func(c *counters, callers []caller, i int) error {
		write := func() error { return c.call(callers[0], i, true) }
		return errors.Join(first.time(write), second.time(write))
	})
	if err != nil {
		return nil, err
	}
	u, err := r.usage(ctx)
	return []Figure{{first.ms(50), "ms first call p50"}, {second.ms(50), "ms second call p50"}, {u.evictions / u.nodes, "evictions a node"}}, err
}

func idleGroups(r *rig) shape { return shape{call.Strict, 2 * r.Groups, 1, 0} }

// resident charges all growth of the nodes' heaps to their groups, routes and the store's buffers included.
func resident(ctx context.Context, r *rig) ([]Figure, error) {
	before, err := r.liveBytes(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := r.counters(ctx, idleGroups(r)); err != nil {
		return nil, err
	}
	figures, u, err := r.rest(ctx)
	if err != nil {
		return nil, err
	}
	after, err := r.liveBytes(ctx)
	return append(figures, Figure{u.resident / u.nodes, "resident groups a node"}, Figure{(after - before) / u.resident, "bytes a resident group"}), err
}

// restart kills each node in turn, and then measures them at rest with their groups on disk.
func restart(ctx context.Context, r *rig) ([]Figure, error) {
	c, err := r.counters(ctx, idleGroups(r))
	if err != nil {
		return nil, err
	}
	var starts timings
	cluster := r.supervisor.Cluster()
	for _, n := range r.entries {
		admin := client.NewAdmin(n.URL, client.Config{Token: r.token})
		defer admin.Close()
		if err := errors.Join(cluster.Kill(ctx, n.Name), starts.time(func() error {
			return errors.Join(cluster.Start(ctx, n.Name), eventually(ctx, func() error { return admin.Ready(ctx) }))
		})); err != nil {
			return nil, err
		}
	}
	if err := r.confineNodes(); err != nil {
		return nil, err
	}
	figures, _, err := r.rest(ctx)
	if err != nil {
		return nil, err
	}
	return append(figures, Figure{starts.ms(99), "ms to be ready, worst"}), c.verify(ctx, r)
}

// rest lets the nodes settle for the rig's duration, and measures them for as long again.
func (r *rig) rest(ctx context.Context) ([]Figure, usage, error) {
	var u [2]usage
	for i := range u {
		select {
		case <-ctx.Done():
		case <-time.After(r.Duration):
		}
		var err error
		if u[i], err = r.usage(ctx); err != nil {
			return nil, u[i], err
		}
	}
	share := float64(u[1].cpu-u[0].cpu) / float64(r.Duration) / u[1].nodes
	return []Figure{{100 * share, "% of a core a node"}, {u[1].rssBytes / u[1].nodes / (1 << 20), "MiB a node"}}, u[1], nil
}

var heapAlloc = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// liveBytes adds up the entries' heaps, each just after a collection.
func (r *rig) liveBytes(ctx context.Context) (bytes float64, _ error) {
	for _, n := range r.entries {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/debug/pprof/heap?gc=1&debug=1", nil)
		if err != nil {
			return 0, err
		}
		request.Header.Set("Authorization", "Bearer "+r.token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return 0, err
		}
		profile, err := io.ReadAll(response.Body)
		found := heapAlloc.FindSubmatch(profile)
		if err = errors.Join(err, response.Body.Close()); err != nil || found == nil {
			return 0, errors.Join(fmt.Errorf("%s gave no heap profile", n.Name), err)
		}
		heap, _ := strconv.ParseFloat(string(found[1]), 64) // digits
		bytes += heap
	}
	return bytes, nil
}
