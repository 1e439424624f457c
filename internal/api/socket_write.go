package api

import (
	"bytes"
	"context"
	"sync"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

const (
	// A turn writes this much itself. More means that the node is busy, and then a goroutine costs less than the turn's time.
	socketsPerTurn = 4
	bytesPerTurn   = 64 << 10
	// A player who leaves this much unread is dropped. The admin may fill the node's budget.
	maxUnreadBytes = 4 * call.MaxResultBytes
)

// buffers are shared, so that an idle socket holds none.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycle(b *bytes.Buffer) {
	if b.Cap() <= 64<<10 {
		b.Reset()
		buffers.Put(b)
	}
}

// An outbox lists the sockets that may have records to write.
type outbox struct {
	mu      sync.Mutex
	sockets []*socket
	bytes   int
}

// EndTurn writes what the turn has answered: one message for each socket. The host calls it at the end of every turn.
func (s *Server) EndTurn() {
	o := &s.outbox
	o.mu.Lock()
	sockets, size := o.sockets, o.bytes
	o.sockets, o.bytes = nil, 0
	o.mu.Unlock()
	flush := func() {
		for _, k := range sockets {
			k.mu.Lock()
			k.listed = false
			k.mu.Unlock()
			k.flush()
		}
	}
	if len(sockets) > socketsPerTurn || size > bytesPerTurn || len(sockets) > 0 && s.cfg.Host.Backlog() > 0 {
		go flush()
	} else {
		flush()
	}
}

// send queues a record for the end of the turn. Outside a turn, flush must follow.
func (k *socket) send(r record.Record) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.sendLocked(&r)
}

func (k *socket) sendLocked(r *record.Record) {
	if k.closed {
		return
	}
	if k.unsent == nil {
		k.unsent = buffers.Get().(*bytes.Buffer)
	}
	k.unsent.Grow(256 + len(r.Reply.Result))
	n, _ := k.unsent.Write(r.Append(k.unsent.AvailableBuffer()))
	k.charge(n)
	o := &k.server.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes += n; !k.listed {
		k.listed, o.sockets = true, append(o.sockets, k)
	}
}

// flush never blocks: the connection keeps what the kernel won't take.
func (k *socket) flush() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.writing { // and will take this too, which keeps the order
		return
	}
	for k.writing = true; k.unsent != nil; {
		message := k.unsent
		k.unsent = nil
		k.mu.Unlock()
		if k.ws.Write(context.Background(), websocket.MessageBinary, message.Bytes()) != nil {
			k.conn.Abort()
		}
		size := message.Len()
		recycle(message)
		k.mu.Lock()
		k.charge(-size)
	}
	k.writing = false
}

// charge accounts for a change in the bytes on their way to the client. It needs the socket's lock.
func (k *socket) charge(n int) {
	s, limit := k.server, int64(strangerMessageBytes)
	k.unread += n
	s.requests.give(-n)
	if k.who != nil {
		k.who.giveShare(k.charged - k.unread)
		if k.charged, limit = k.unread, maxUnreadBytes; k.who.Kind == call.Admin {
			limit = max(limit, s.requests.limit)
		}
	}
	if int64(k.unread) > limit && !k.closed {
		k.closed = true
		go k.conn.Abort()
	}
}
