package api

import (
	"sync"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

// An answerer is a connection that takes replies. It must not block.
type answerer interface {
	answer(tag uint64, reply call.Reply)
}

// A pendingCall is a call from its arrival to its answer. It is used again, with its bound methods.
type pendingCall struct {
	ticket
	server *Server
	client answerer
	tag    uint64
	start  func(service.Node)
	done   func(call.Reply)
	evict  call.Eviction
	reply  call.Reply // until it is delivered
}

var pendingCalls sync.Pool

func (s *Server) newCall(req *call.Request, arrived time.Time) *pendingCall {
	c, _ := pendingCalls.Get().(*pendingCall)
	if c == nil {
		c = new(pendingCall)
		c.start, c.done, c.evict = c.begin, c.answered, c.mustEnd
	}
	c.server, c.Request, c.arrived, c.asksLate, c.wantsTiming = s, *req, arrived, req.Watch, req.Timed
	return c
}

func (c *pendingCall) begin(n service.Node) {
	c.Waited = time.Since(c.arrived)
	if !c.Watch {
		c.sampled = c.server.meter.samples()
		c.Timed = c.Timed || c.sampled || !c.Bulk // any may turn out late, and the log of calls must then say why
		if c.account.role == player {
			c.Eviction = c.evict
		}
	}
	c.server.start(n, &c.Request, c.done)
}

func (c *pendingCall) mustEnd() bool {
	c.evicted = c.evicted || c.account.node.collect(c.account.stakeholder, c.bytes)
	return c.evicted
}

// answered does no more than a turn must. The reply is delivered at the turn's end, perhaps on another core.
func (c *pendingCall) answered(reply call.Reply) {
	if reply.Absent && c.asksLate && c.allowance != nil {
		c.asksLate, c.NoCreate = false, false
		c.allowance.Begin(&c.Request, time.Now())
		go c.server.postNow(c.start)
		return
	}
	c.reply = reply
	c.server.outbox.keep(c)
}

func (c *pendingCall) answer(reply call.Reply) {
	client, tag := c.client, c.tag
	c.end(&reply)
	client.answer(tag, reply)
}

// end counts the outcome, and gives the pendingCall back.
func (c *pendingCall) end(reply *call.Reply) {
	c.server.finish(&c.ticket, reply)
	c.ticket, c.server, c.client, c.reply = ticket{}, nil, nil, call.Reply{}
	pendingCalls.Put(c)
}
