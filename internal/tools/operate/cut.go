package operate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

const (
	maxRounds                 = 200
	shortestHold, longestHold = time.Second, 30 * time.Second
)

// A cut saves groups so that they agree on their messages: none is received but not sent, or delivered but not received.
//
// Groups number the messages of each pair, so their archives show which of two was saved too early. That one is saved again.
// A deleted group leaves its counts behind, and takes part like any other.
type cut struct {
	pace    *rate.Limiter                                                                          // may be nil
	export  func(context.Context, call.Group, time.Duration) (state []byte, deleted bool, _ error) // after a hold, if not zero
	archive *archiveWriter
	failures

	clock   atomic.Int64 // orders the beginnings and ends of exports
	mu      sync.Mutex
	saved   map[call.Group]*saved
	unseen  []call.Group // with mail that is yet to be compared with their peers'
	summary *Summary
}

// saved describes a group's last entry. Its mail stood so at a time no later than since, and at one no earlier than until.
type saved struct {
	archives.Mail
	bytes        int
	since, until int64
	deleted      bool
	lack         error // why it may miss saved writes
}

// round saves the groups that list gives.
func (c *cut) round(ctx context.Context, hold time.Duration, list func(context.Context, func(call.Group)) error) error {
	exports, ctx := errgroup.WithContext(ctx)
	exports.SetLimit(groupsAtOnce)
	err := list(ctx, func(g call.Group) {
		exports.Go(func() error { return c.save(ctx, g, hold) })
	})
	return cmp.Or(exports.Wait(), err)
}

func (c *cut) save(ctx context.Context, g call.Group, hold time.Duration) error {
	began := c.clock.Add(1)
	attempt, cancel := c.timeout(ctx)
	defer cancel()
	state, deleted, err := c.export(attempt, g, hold)
	return c.keep(ctx, g, began, state, deleted, err)
}

// inBulk saves groups in batches, and passes on those that must be saved singly.
func (c *cut) inBulk(ctx context.Context, single func(call.Group)) bulkJob {
	return bulkJob{
		request: (*client.Admin).BulkExport,
		begin: func() func(client.BulkItem) error {
			began := c.clock.Add(1)
			return func(item client.BulkItem) error { return c.keep(ctx, item.Group, began, item.Archive, false, nil) }
		},
		single: func(item client.BulkItem) { single(item.Group) },
	}
}

// keep takes the outcome of an export that began at a time on the cut's clock.
func (c *cut) keep(ctx context.Context, g call.Group, began int64, state []byte, deleted bool, err error) error {
	now := &saved{until: began}
	if now.since, now.bytes = c.clock.Add(1), len(state); err == nil && state != nil {
		var info archives.Info
		info, err = archives.Describe(state)
		now.Mail, now.lack = info.Mail, info.Lack
	}
	if stop := c.note(ctx, g, err); err != nil {
		return stop
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.of(g)
	if now.deleted = deleted; old.deleted { // both lists named it, and the later export ended first
		return nil
	}
	if deleted {
		if err := c.archive.putGroup(deletedPrefix, g, state); err != nil {
			return err
		}
		state, now.bytes = nil, 0
	}
	if old.since > 0 && maps.Equal(old.Mail, now.Mail) {
		now.since = old.since
	}
	if c.saved[g] = now; len(now.Mail) > 0 {
		c.unseen = append(c.unseen, g)
	}
	if now.bytes+old.bytes == 0 {
		return nil
	}
	c.summary.Groups += int64(min(now.bytes, 1) - min(old.bytes, 1))
	c.summary.Bytes += int64(now.bytes - old.bytes)
	return c.archive.putGroup(groupsPrefix, g, state)
}

// holds reports whether a group has been saved.
func (c *cut) holds(g call.Group) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.saved[g] != nil
}

func (c *cut) of(g call.Group) *saved {
	if s := c.saved[g]; s != nil {
		return s
	}
	return &saved{}
}

// noteLacks counts the groups that may miss saved writes as failed. They are in the archive all the same.
func (c *cut) noteLacks(ctx context.Context) error {
	for g, s := range c.saved {
		if err := c.note(ctx, g, s.lack); err != nil {
			return err
		}
	}
	return nil
}

// early names the groups that were saved too early for a peer. Counts that differ although the group was saved
// after its peer have another cause, such as a message that no method could take.
func (c *cut) early() []call.Group {
	found := map[call.Group]bool{}
	compare := func(from, to call.Group) {
		sender, receiver := c.of(from), c.of(to)
		out, received := sender.Mail[to], receiver.Mail[from].Received
		if received > out.Sent && sender.until < receiver.since {
			found[from] = true
		}
		// One that no list has named may be deleted, and a waiting message mustn't create it again.
		if received < out.Delivered && receiver.until < sender.since || out.Sent > 0 && receiver.since == 0 {
			found[to] = true
		}
	}
	for _, g := range c.unseen {
		for peer := range c.saved[g].Mail {
			compare(g, peer)
			compare(peer, g)
		}
	}
	c.unseen = nil
	return slices.DeleteFunc(slices.Collect(maps.Keys(found)), c.has)
}

// settle saves groups again until all agree. If messages pass as fast as it catches up, it has those groups hold theirs.
func (c *cut) settle(ctx context.Context) error {
	var hold time.Duration
	began, before := time.Now(), math.MaxInt
	for round := 0; ; round++ {
		early := c.early()
		switch {
		case len(early) == 0:
			return nil
		case round == maxRounds:
			return fmt.Errorf("%d groups, such as %q, exchange messages faster than they can be saved: run it again", len(early), early[0])
		case hold > 0 || len(early) > before/4*3:
			hold = min(max(2*time.Since(began), shortestHold), longestHold)
		default:
			began, before = time.Now(), len(early)
		}
		err := c.round(ctx, hold, func(_ context.Context, save func(call.Group)) error {
			for _, g := range early {
				save(g)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}
