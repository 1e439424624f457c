package api

import (
	"bufio"
	"container/list"
	"context"
	"net"
	"net/http"
	"slices"

	"tagalong/internal/eager"
)

// A clientConn is a client's connection. It begins with net/http, which may give it up and get it back.
type clientConn struct {
	net.Conn // TLS, or tcp itself
	tcp      *eager.Conn
	secure   *secureConn // nil without TLS
	listener *listener
	unread   []byte // what had been read from it and not used, when it changed hands

	untilClosed context.Context // every wait for the connection's sake ends with it, or its memory would outlast its place

	head          head
	idle, lookout *list.Element // the listener's lock guards them
}

// context never ends for a request that came through no Listener.
func (c *clientConn) context() context.Context {
	if c == nil {
		return context.Background()
	}
	return c.untilClosed
}

func takeConn(w http.ResponseWriter) (*clientConn, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	taken := conn.(*clientConn) // a Server is always behind a Listener
	ahead, _ := buffered.Peek(buffered.Reader.Buffered())
	taken.unread = slices.Concat(ahead, taken.unread)
	return taken, nil
}

// write never blocks, once the connection is open.
func (c *clientConn) write(data []byte) {
	if _, err := c.Conn.Write(data); err != nil {
		c.tcp.Abort()
	}
}

// CloseWrite lets net/http end a connection without a reset.
func (c *clientConn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// giveBack has net/http serve the connection as if it were new. Nothing may be waiting to be written.
func (c *clientConn) giveBack(to *http.Server) {
	if c.tcp.Unwatch() != nil {
		_ = c.Close()
		return
	}
	c.tcp.Open(eager.Options{})
	once := &oneConn{c, c.LocalAddr()}
	if _ = to.Serve(once); once.conn != nil { // the server has closed
		_ = c.Close()
	}
}

// oneConn is a listener that has a single connection.
type oneConn struct {
	conn    net.Conn
	address net.Addr
}

func (l *oneConn) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (l *oneConn) Addr() net.Addr { return l.address }
func (l *oneConn) Close() error   { return nil }

// A hijacker takes the connection of a WebSocket once its handshake is answered.
type hijacker struct {
	http.ResponseWriter
	conn *clientConn
}

func (h *hijacker) Hijack() (_ net.Conn, _ *bufio.ReadWriter, err error) {
	if h.conn, err = takeConn(h.ResponseWriter); err != nil {
		return nil, nil, err
	}
	dummy, _ := net.Pipe()
	return dummy, bufio.NewReadWriter(bufio.NewReaderSize(dummy, 1), bufio.NewWriterSize(dummy, 1)), nil
}
