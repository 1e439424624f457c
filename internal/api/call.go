package api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/api/schema"
	"tagalong/internal/api/traces"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// call serves one call over plain HTTP.
func (s *Server) call(x *exchange) *call.Error {
	var req call.Request
	head := x.held
	if err := x.readCall(&req); err != nil {
		return err
	}
	x.release() // the ticket takes the head and the argument over
	if x.kept == nil {
		x.arrived = time.Now().Add(-x.checking)
	}
	c := s.newCall(&req, x.arrived)
	if x.who.role != player { // who could otherwise have every call traced
		c.traceParent = x.header(traces.ParentHeader)
	}
	if err := s.admit(&c.ticket, &x.who, max(httpCallBytes, head)); err != nil {
		refusal := &call.Reply{Err: err}
		c.end(refusal)
		x.respond(s.responseTo(&x.who.grant, refusal))
	} else if k := s.keep(x); k != nil {
		c.client = k
		if s.post(c.start); x.kept == nil {
			s.cfg.Host.Flush()
		}
	} else {
		x.respond(s.responseTo(&x.who.grant, new(s.await(c))))
	}
	return nil
}

// A waiter is a handler of net/http's, waiting for its reply.
type waiter chan call.Reply

func (w waiter) answer(_ uint64, reply call.Reply) { w <- reply }

// await ignores a client that hangs up: its call holds memory in the node until it ends.
func (s *Server) await(c *pendingCall) call.Reply {
	answered := make(waiter, 1)
	c.client = answered
	s.postNow(c.start)
	select {
	case reply := <-answered:
		return reply
	case <-s.alive.Done():
		return call.Reply{Err: errStopping()}
	}
}

// start hands an admitted call to the node, within a turn.
func (s *Server) start(n service.Node, req *call.Request, done func(call.Reply)) {
	if req.NoStandby && req.Order.Nonce != 0 {
		s.startInOrder(n, req, done)
	} else {
		n.Call(*req, done)
	}
}

func (x *exchange) readCall(req *call.Request) (err *call.Error) {
	*req = call.Request{
		Group:     call.Group{Function: x.names[0], Name: x.names[1]},
		Method:    x.names[2],
		ID:        x.header(schema.RequestID),
		FreshID:   x.header(schema.FreshID) == "1",
		Session:   strings.Join(x.Header[schema.Session], ","),
		Bulk:      x.header(schema.Bulk) == "1",
		Raise:     x.header(schema.Raise) == "1",
		NoStandby: true,
		Timed:     true,
	}
	if req.Timeout, err = x.timeout(); err != nil {
		return err
	}
	if text := x.header(schema.SentMs); text != "" {
		ms, err := strconv.ParseUint(text, 10, 48)
		if err != nil {
			return call.Errorf(call.BadRequest, "%s must be a time in Unix milliseconds, not %.40q", schema.SentMs, text)
		}
		req.Sent = time.UnixMilli(int64(ms))
	}
	if text := x.header(schema.Order); text != "" {
		var ok bool
		if req.Order, ok = record.ParseOrder(text); !ok {
			return call.Errorf(call.BadRequest, "%s is malformed: %.40q", schema.Order, text)
		}
	}
	if text := x.header(schema.After); text != "" {
		after, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return call.Errorf(call.BadRequest, "%s must be a %s, not %.40q", schema.After, schema.Version, text)
		}
		req.Watch, req.After, req.Timeout = true, after, cmp.Or(req.Timeout, watchTimeout)
	}
	req.Argument, err = x.body("argument", call.MaxArgumentBytes)
	return err
}

// refusalTo is the reply to a request that has not been read as a call. Nothing is known of one whose head has been dropped.
func refusalTo(r *http.Request, err *call.Error) call.Reply {
	x := exchange{Request: r}
	req := call.Request{ID: x.header(schema.RequestID), FreshID: x.header(schema.FreshID) == "1", Watch: x.header(schema.After) != ""}
	if order, ok := record.ParseOrder(x.header(schema.Order)); ok {
		req.Order = order
	}
	return call.Reply{Err: err, Sole: r.Header != nil && req.Sole()}
}

// deadline bounds what a request waits for before it starts.
func (x *exchange) deadline() time.Time {
	if x.hurried {
		return x.arrived
	}
	timeout, _ := x.timeout() // whoever needs it refuses a bad one
	return x.arrived.Add(cmp.Or(timeout, call.DefaultTimeout))
}

// timeout is zero if the request names none.
func (x *exchange) timeout() (time.Duration, *call.Error) {
	text := x.header(schema.TimeoutMs)
	if text == "" {
		return 0, nil
	}
	ms, err := strconv.ParseUint(text, 10, 64)
	if err != nil && !errors.Is(err, strconv.ErrRange) {
		return 0, call.Errorf(call.BadRequest, "%s must be a whole number of milliseconds, not %.40q", schema.TimeoutMs, text)
	}
	return time.Duration(max(1, min(ms, uint64(call.MaxTimeout.Milliseconds())))) * time.Millisecond, nil
}
