package api

import (
	"bufio"
	"crypto/tls"
	"errors"
	"net"
	"net/http"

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

// A hijacker finds the connection under a WebSocket, and swaps net/http's buffers for ones the size of a call.
type hijacker struct {
	http.ResponseWriter
	conn *eager.Conn
}

func (h *hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffered, err := http.NewResponseController(h.ResponseWriter).Hijack()
	if err != nil {
		return nil, nil, err
	}
	under := conn
	if secure, ok := conn.(*tls.Conn); ok {
		under = secure.NetConn()
	}
	if h.conn, _ = under.(*eager.Conn); h.conn == nil {
		return nil, nil, errors.Join(errors.New("the server does not listen through api.Listener"), conn.Close())
	}
	if buffered.Reader.Buffered() == 0 {
		buffered = bufio.NewReadWriter(bufio.NewReaderSize(conn, 1024), bufio.NewWriterSize(conn, 2048))
	}
	return conn, buffered, nil
}
