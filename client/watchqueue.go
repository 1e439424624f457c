package client

import "time"

const watchRetryEvery = 200 * time.Millisecond

// A watchQueue holds the watches that were refused as overloaded. Each try costs the player a call, and a watch never gives up,
// so they go at one pace. Each that is then served lets two more go. The Client's lock guards it.
type watchQueue struct {
	waiting []*operation
	ticking bool
}

func (c *Client) queueWatch(op *operation) {
	op.queued, op.hadQueued = true, true
	c.watchQueue.waiting = append(c.watchQueue.waiting, op)
	c.paceWatches()
}

func (c *Client) paceWatches() {
	q := &c.watchQueue
	if q.ticking || len(q.waiting) == 0 {
		return
	}
	q.ticking = true
	time.AfterFunc(watchRetryEvery, func() {
		c.mu.Lock()
		defer c.unlock()
		q.ticking = false
		c.releaseWatches(1)
		c.paceWatches()
	})
}

func (c *Client) releaseWatches(count int) {
	for q := &c.watchQueue; count > 0 && len(q.waiting) > 0; q.waiting = q.waiting[1:] {
		if op := q.waiting[0]; !op.finished {
			op.queued = false
			op.wakeIn(time.Until(op.wakesAt))
			count--
		}
	}
}
