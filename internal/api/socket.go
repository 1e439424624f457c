package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

const (
	authWithin     = 10 * time.Second
	silenceAllowed = 2 * time.Minute
	// A client's further calls aren't read while this much waits to be written to it, and it is dropped past the second bound.
	pauseBytes     = 1 << 20
	maxUnsentBytes = 4 * call.MaxResultBytes
	// Before a token is accepted, a message has room for it and a first burst of calls.
	strangerMessageBytes = 64 << 10
)

// A socket is one client's WebSocket.
//
// It has one goroutine, which reads; each message costs one turn, however many calls it holds.
// A second goroutine exists only while there is something to write, and takes all that has gathered meanwhile.
type socket struct {
	server *Server
	ws     *websocket.Conn
	conn   net.Conn

	mu       sync.Mutex
	drained  sync.Cond
	token    string
	who      *identity // fixed by the first accepted token
	unsent   *bytes.Buffer
	payer    account // for unsent
	writing  bool
	closed   bool
	observed []string
	watches  map[uint64]*watch
}

// buffers are shared, so that an idle socket holds none.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycle(b *bytes.Buffer) {
	if b.Cap() <= 64<<10 {
		b.Reset()
		buffers.Put(b)
	}
}

func (s *Server) openSocket(x *exchange) *call.Error {
	offered := strings.Split(strings.ReplaceAll(strings.Join(x.Header.Values("Sec-WebSocket-Protocol"), ","), " ", ""), ",")
	if !slices.Contains(offered, record.Subprotocol) {
		return call.Errorf(call.BadRequest, "this endpoint is a WebSocket with the subprotocol %s", record.Subprotocol)
	}
	c, err := s.catalog(catalogLasts)
	if err != nil {
		return err
	}
	if origin := x.Header.Get("Origin"); origin != "" && !c.cors.OriginAllowed(x.Request) {
		return call.Errorf(call.Forbidden, "origin %.200q is not among the players' origins", origin)
	}
	if !s.idle.take(socketBytes) {
		return call.Errorf(call.Overloaded, "node %s has its %d sockets open", s.cfg.Self.Name, s.idle.limit/socketBytes)
	}
	taker := &hijacker{ResponseWriter: x.w}
	ws, refused := websocket.Accept(taker, x.Request, &websocket.AcceptOptions{Subprotocols: []string{record.Subprotocol}, InsecureSkipVerify: true})
	if refused != nil { // and answered
		s.idle.give(socketBytes)
		return nil
	}
	ws.SetReadLimit(record.MaxMessageBytes)
	k := &socket{server: s, ws: ws, conn: taker.conn}
	k.drained.L = &k.mu
	s.sockets.add(k)
	go k.read() // returning frees the request and the stack that parsed it
	return nil
}

// A hijacker keeps the connection, whose deadlines cost less than a context for each message,
// and swaps net/http's buffers for ones the size of a call.
type hijacker struct {
	http.ResponseWriter
	conn net.Conn
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(h.ResponseWriter).Hijack()
	h.conn = conn
	if err != nil || buffered.Reader.Buffered() > 0 {
		return conn, buffered, err
	}
	return conn, bufio.NewReadWriter(bufio.NewReaderSize(conn, 1024), bufio.NewWriterSize(conn, 2048)), nil
}

func (k *socket) read() {
	defer func() {
		k.close()
		k.server.sockets.remove(k)
		if k.who != nil {
			k.who.giveShare(playerSocketBytes)
		}
		k.server.idle.give(socketBytes)
	}()
	_ = k.conn.SetReadDeadline(time.Now().Add(authWithin))
	for k.server.alive.Err() == nil {
		_, message, err := k.ws.Reader(context.Background())
		if err != nil {
			return
		}
		if err := k.receive(message); errors.Is(err, record.ErrMalformed) {
			_ = k.ws.Close(websocket.StatusProtocolError, err.Error())
			return
		} else if err != nil {
			return
		}
		k.mu.Lock()
		for !k.closed && k.unsent != nil && k.unsent.Len() > pauseBytes {
			k.drained.Wait()
		}
		trusted := k.who != nil
		k.mu.Unlock()
		if trusted {
			_ = k.conn.SetReadDeadline(time.Now().Add(silenceAllowed))
		}
	}
}

// receive reads one message, counting its memory as it comes, and acts on it.
func (k *socket) receive(message io.Reader) error {
	buffer := buffers.Get().(*bytes.Buffer)
	defer recycle(buffer)
	_, err := io.CopyN(buffer, message, strangerMessageBytes+1)
	if err == nil { // a large one
		if k.who == nil {
			return record.ErrMalformed
		}
		k.who.force(record.MaxMessageBytes)
		_ = k.conn.SetReadDeadline(transferDeadline(0))
		_, err = buffer.ReadFrom(message)
		k.who.give(record.MaxMessageBytes)
	}
	if err != nil && err != io.EOF {
		return err
	}
	return k.handle(buffer.Bytes())
}

// send queues a record. It never blocks, so it may be used within a turn.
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
		k.unsent, k.payer = buffers.Get().(*bytes.Buffer), k.server.nodeAccount()
		if k.who != nil {
			k.payer = k.who.account
		}
	}
	if k.unsent.Len() > maxUnsentBytes {
		k.closed = true
		go k.close()
		return
	}
	k.unsent.Grow(256 + len(r.Reply.Result))
	n, _ := k.unsent.Write(r.Append(k.unsent.AvailableBuffer()))
	k.payer.force(n)
	if !k.writing {
		k.writing = true
		go k.write()
	}
}

func (k *socket) write() {
	for {
		k.mu.Lock()
		message, payer := k.unsent, k.payer
		k.unsent, k.writing = nil, message != nil
		k.drained.Signal()
		k.mu.Unlock()
		if message == nil {
			return
		}
		_ = k.conn.SetWriteDeadline(transferDeadline(message.Len()))
		err := k.ws.Write(context.Background(), websocket.MessageBinary, message.Bytes())
		payer.give(message.Len())
		recycle(message)
		if err != nil {
			k.close()
		}
	}
}

func (k *socket) close() {
	k.mu.Lock()
	k.closed, k.watches = true, nil
	k.drained.Signal()
	k.mu.Unlock()
	_ = k.conn.SetDeadline(time.Now()) // or TLS would wait to say goodbye to a client that isn't reading
	_ = k.ws.CloseNow()
}

// A socketSet holds the open sockets.
type socketSet struct {
	mu  sync.Mutex
	all map[*socket]struct{}
}

func (s *socketSet) add(k *socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.all == nil {
		s.all = map[*socket]struct{}{}
	}
	s.all[k] = struct{}{}
}

func (s *socketSet) remove(k *socket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.all, k)
}

func (s *socketSet) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.all)
}

func (s *socketSet) list() []*socket {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.all))
}
