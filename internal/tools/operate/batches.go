package operate

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/bulk"
)

const (
	groupsInBatch, bytesInBatch = 128, 1 << 20
	// A batch is as slow as its slowest group, and so takes twice as long as a bulk call.
	slowBatch    = 2 * bulk.Slow
	batchTimeout = 45 * time.Second
	busyTimeout  = 30 * time.Second // with a node that has no room for a request
	// besideCalls is the groups a second that a backup asks of each node while players call. See journal/decisions/messages-and-backups/a-backup-at-the-peak.md.
	besideCalls = 200
	shunFor     = time.Minute // an entry that didn't answer
)

// bulkJob is work on very many small groups.
type bulkJob struct {
	pace    *rate.Limiter // of groups, or nil
	request func(*client.Admin, context.Context, []client.BulkItem) (done []client.BulkItem, _ error)
	// begin, which may be nil, is called before each request. What it gives takes the groups that the request has done.
	begin func() func(client.BulkItem) error
	// single starts the work on a group that no batch has done.
	single func(client.BulkItem)
}

// batches sends a job's groups in bulk requests, as fast as the cluster takes them. One goroutine may use it.
type batches struct {
	bulkJob
	cluster   *Cluster
	ctx       context.Context
	running   *errgroup.Group
	window    *bulk.Window
	regionals int
	sent      int
	outAt     sync.Map // when each entry last failed to answer
	open      []client.BulkItem
	bytes     int
}

func (c *Cluster) countRegionals(ctx context.Context) (regionals int, _ error) {
	members, err := Get(ctx, c, func(a *client.Admin) ([]client.Member, error) { return a.Members(ctx) })
	for _, m := range members {
		if m.Kind == member.Regional && m.Standing == member.Active {
			regionals++
		}
	}
	return max(regionals, 1), err
}

// paceBesideCalls gives a backup's pace, or nil if the cluster is nearly idle or doesn't say.
func (c *Cluster) paceBesideCalls(ctx context.Context) *rate.Limiter {
	const idle = 50 // calls a second, at each node
	overview, _ := Get(ctx, c, func(a *client.Admin) (client.Overview, error) { return a.Overview(ctx) })
	var calls float64
	for _, node := range overview.Nodes {
		calls += node.CallsPerSecond
	}
	if nodes := float64(len(overview.Nodes)); calls > idle*nodes {
		return rate.NewLimiter(rate.Limit(besideCalls*nodes), groupsInBatch)
	}
	return nil
}

func (c *Cluster) newBatches(ctx context.Context, regionals int, job bulkJob) *batches {
	b := &batches{bulkJob: job, cluster: c, regionals: regionals, window: bulk.NewWindow(bulk.PerRegional*regionals, slowBatch)}
	b.running, b.ctx = errgroup.WithContext(ctx)
	return b
}

// add may wait for room. After an error, finish gives the cause.
func (b *batches) add(item client.BulkItem) error {
	if b.open, b.bytes = append(b.open, item), b.bytes+len(item.Archive); len(b.open) == groupsInBatch || b.bytes >= bytesInBatch {
		b.send()
	}
	return context.Cause(b.ctx)
}

// finish waits until each group is done, or has been started by itself.
func (b *batches) finish() error {
	b.send()
	cause := context.Cause(b.ctx)
	return cmp.Or(b.running.Wait(), cause)
}

func (b *batches) send() {
	items := b.open
	// Room is counted in groups of the usual size, so that larger ones don't fill the memory.
	weight := max(len(items), b.bytes>>12)
	if b.open, b.bytes = nil, 0; len(items) == 0 {
		return
	}
	place := b.window.Enter(b.ctx, weight)
	if place == nil {
		return
	}
	if b.pace != nil {
		_ = b.pace.WaitN(b.ctx, len(items)) // an error is the context's
	}
	entry := b.nextEntry()
	b.running.Go(func() error {
		began, take := time.Now(), func(client.BulkItem) error { return nil }
		if b.begin != nil {
			take = b.begin()
		}
		done, refused := b.try(entry, items)
		took, left := time.Since(began), make(map[call.Group]bool, len(items))
		if refused {
			took = max(took, 2*slowBatch)
		}
		defer b.window.Leave(place, took)
		for _, item := range items {
			left[item.Group] = true
		}
		for _, item := range done {
			if !left[item.Group] {
				continue
			}
			delete(left, item.Group)
			if err := take(item); err != nil {
				return err
			}
		}
		for _, item := range items {
			if left[item.Group] && b.ctx.Err() == nil {
				b.single(item)
			}
		}
		return b.ctx.Err()
	})
}

// nextEntry has the entries take turns, but for those that have lately been out. A local cluster's regionals come first.
func (b *batches) nextEntry() *client.Admin {
	for range b.regionals {
		entry := b.cluster.at(int64(b.sent % b.regionals))
		b.sent++
		if at, out := b.outAt.Load(entry); !out || time.Since(at.(time.Time)) > shunFor {
			return entry
		}
	}
	return b.cluster.at(b.cluster.current.Load())
}

// try gives up on no group: if the request fails, they all go singly, and so each gets an error of its own.
func (b *batches) try(entry *client.Admin, items []client.BulkItem) (done []client.BulkItem, refused bool) {
	at := func(a *client.Admin) error {
		return whenThereIsRoom(b.ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(b.ctx, batchTimeout)
			defer cancel()
			done, err = b.request(a, ctx, items)
			if client.CodeOf(err) == client.Unavailable {
				b.outAt.Store(a, time.Now())
			}
			refused = refused || client.CodeOf(err) == client.Overloaded
			return err
		})
	}
	if transient(at(entry)) {
		_ = b.cluster.Do(b.ctx, at)
	}
	return done, refused
}

// whenThereIsRoom repeats a request for a while, if a busy node refuses it.
func whenThereIsRoom(ctx context.Context, request func() error) error {
	for began := time.Now(); ; time.Sleep(rand.N(pollEvery)) {
		if err := request(); client.CodeOf(err) != client.Overloaded || time.Since(began) > busyTimeout || !pause(ctx) {
			return err
		}
	}
}
