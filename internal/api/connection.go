package api

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"time"

	"tagalong/internal/eager"
)

// Listener prepares TCP connections for a Server. TLS goes on top of it.
func Listener(tcp net.Listener) net.Listener { return listener{tcp} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if conn, err := eager.New(accepted.(*net.TCPConn), transferTime); err == nil {
			return conn, nil
		}
		_ = accepted.Close()
	}
}

// A takenConn is a connection that net/http has given up, with what had been read from it and not used.
type takenConn struct {
	net.Conn // TLS, or tcp itself
	tcp      *eager.Conn
	unread   []byte
}

func takeConn(w http.ResponseWriter) (*takenConn, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	taken, again := conn.(*takenConn)
	if !again {
		taken = &takenConn{Conn: conn}
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		taken.tcp = conn.(*eager.Conn) // a Server is always behind a Listener
	}
	taken.putBack(buffered.Reader)
	return taken, nil
}

func (c *takenConn) putBack(in *bufio.Reader) {
	buffered, _ := in.Peek(in.Buffered())
	c.unread = slices.Concat(buffered, c.unread)
}

func (c *takenConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	n := copy(buffer, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http end a connection without a reset.
func (c *takenConn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// giveBack has net/http serve the connection as if it were new. Nothing may be waiting to be written.
func (c *takenConn) giveBack(in *bufio.Reader, to *http.Server) {
	c.putBack(in)
	c.tcp.Open(eager.Options{})
	_ = c.SetReadDeadline(time.Time{})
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

// A hijacker gives a WebSocket its connection, with buffers the size of a call.
type hijacker struct {
	http.ResponseWriter
	conn *takenConn
}

func (h *hijacker) Hijack() (_ net.Conn, _ *bufio.ReadWriter, err error) {
	if h.conn, err = takeConn(h.ResponseWriter); err != nil {
		return nil, nil, err
	}
	return h.conn, bufio.NewReadWriter(bufio.NewReaderSize(h.conn, 1024), bufio.NewWriterSize(h.conn, 2048)), nil
}
