package client

import (
	"bytes"
	"context"
	"iter"
	"time"

	"tagalong/internal/call"
)

// firstResultWithin is how long an entry that runs takes to give a watch's first result, or an error.
const firstResultWithin = call.DefaultTimeout + grace

// Watch gives the result of a read method, and again whenever it changes, across changes of cell and outages.
// A slow reader skips to the newest. The sequence ends with the context, or with an error that trying again can't cure.
func (c *Client) Watch(ctx context.Context, req Request) iter.Seq2[Reply, error] {
	return func(yield func(Reply, error) bool) {
		s := c.subscribe(req, nil)
		defer s.op.abandon()
		s.read(ctx, yield)
	}
}

// A subscription is a watch as its reader sees it.
type subscription struct {
	op     *operation
	newest chan Reply
	ended  chan error

	// The Client's lock guards these.
	epoch    uint64 // the highest of its results, or zero
	owesMark bool
}

// subscribe starts a watch, which may take the place of one that has had a result.
func (c *Client) subscribe(req Request, before *subscription) *subscription {
	s := &subscription{newest: make(chan Reply, 1), ended: make(chan error, 1)}
	req.ID, req.Once = "", false
	s.op = &operation{request: req, done: func(_ Reply, err error) { s.ended <- err }}
	var last *Reply
	s.op.push = func(reply Reply) {
		wentBack := reply.Level != Causal && s.epoch != 0 && reply.Epoch >= s.epoch+call.EpochLeap // a causal group judges the session
		reply.SessionLost = reply.SessionLost || wentBack || s.owesMark
		s.epoch, s.owesMark = max(s.epoch, reply.Epoch), false
		changed := last == nil || reply.SessionLost || !bytes.Equal(reply.Result, last.Result)
		if last = &reply; changed {
			reply.SessionLost = s.dropUnread() || reply.SessionLost
			s.newest <- reply
		}
	}
	if before != nil {
		defer before.op.abandon() // only then, or the player would be absent in between
		c.mu.Lock()
		s.op.resumed, s.op.losses, s.epoch, s.owesMark = true, before.op.losses, before.epoch, before.dropUnread()
		c.unlock()
	}
	c.start(s.op)
	return s
}

func (s *subscription) dropUnread() (wasMarked bool) {
	select {
	case skipped := <-s.newest:
		return skipped.SessionLost
	default:
		return false
	}
}

func (s *subscription) read(ctx context.Context, yield func(Reply, error) bool) {
	for {
		select {
		case reply := <-s.newest:
			if !yield(reply, nil) {
				return
			}
		case err := <-s.ended:
			yield(Reply{}, err)
			return
		case <-ctx.Done():
			return
		}
	}
}

// takeResult drops a result that the session has outrun, and asks again. If that is outrun too, the session may
// be growing faster than any answer can come. So it is given, as a read that overlaps the growth would be.
func (op *operation) takeResult(a *attempt, reply Reply) {
	if op.fullAt == a.link {
		op.fullAt = nil
	}
	if op.hadQueued {
		op.hadQueued = false
		op.client.releaseWatches(2)
	}
	if op.failures = 0; !a.outrun || op.chasing {
		reply.SessionLost = a.losses > op.losses
		op.losses, op.resumed = a.losses, true
		op.group.told = max(op.group.told, a.losses)
		op.push(reply)
	}
	if op.chasing = a.outrun; a.outrun {
		op.resubscribe()
	}
}

// followHome moves a watch to where a new one would go.
func (op *operation) followHome() {
	if best, _ := op.client.pick(op.group, op.fullAt, nil); best != nil && best.link != op.open[0].link {
		op.resubscribe()
	}
}

// renewWatches gives the session to the watches that aren't at the entry which has added to it.
// An entry holds a watch only to the session that it began with, and to what that entry has shown since.
func (g *group) renewWatches(shownBy *link) {
	for _, op := range g.watches {
		switch {
		case len(op.open) == 0 || op.open[0].link == shownBy:
		case op.open[0].pushed == 0:
			op.open[0].outrun = true
		default:
			op.resubscribe()
		}
	}
}

func (op *operation) resubscribe() {
	op.unsubscribe()
	op.failedAt = nil
	op.try()
}

// leaveIfMute moves a watch on from an entry that is said to be out, and has shown nothing to the contrary.
func (op *operation) leaveIfMute() {
	if len(op.open) == 0 || op.open[0].pushed > 0 || time.Since(op.open[0].sent) < firstResultWithin {
		return
	}
	c, a := op.client, op.open[0]
	if r := c.routeTo(a.link); r != nil && c.condition(r) > connecting {
		op.unsubscribe()
		c.blame(a)
		op.try()
	}
}

func (op *operation) unsubscribe() {
	for _, a := range op.open {
		op.client.transmit(a.link, func() { a.link.cancel(a) })
	}
	op.open = nil
}
