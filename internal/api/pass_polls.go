package api

import (
	"context"
	"net"
	"net/http"
	"time"

	"tagalong/internal/call"
)

// A regional answers a poll within pollTimeout, even if that is to say that others are silent.
const pollTimeout, pollsIdleFor = 3 * time.Second, 10 * time.Second

// polledAtRegional is atRegional for a read that comes many times a second. A handshake would cost more than the read, so connections are kept.
func (s *Server) polledAtRegional(serve func(*exchange) *call.Error) func(*exchange) *call.Error {
	if s.cfg.DialRegional == nil {
		return serve
	}
	kept := keptConns{&http.Transport{DialContext: s.dialToKeep, ResponseHeaderTimeout: pollTimeout, IdleConnTimeout: pollsIdleFor, MaxIdleConnsPerHost: 16, DisableCompression: true}}
	context.AfterFunc(s.alive, kept.CloseIdleConnections)
	return func(x *exchange) *call.Error { return s.proxy(x.Context(), x, kept) }
}

// keptConns leaves a regional that fails, since another may not.
type keptConns struct{ *http.Transport }

func (k keptConns) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := k.Transport.RoundTrip(r)
	if err != nil || answer.StatusCode >= http.StatusInternalServerError {
		k.CloseIdleConnections() // and this one, once it is idle
	}
	return answer, err
}

func (s *Server) dialToKeep(context.Context, string, string) (net.Conn, error) {
	watched, stop := context.WithCancel(s.alive)
	conn, err := s.dial(watched)
	if err != nil {
		stop()
		return nil, err
	}
	return watchedConn{conn, stop}, nil
}

// A watchedConn is closed if its regional falls silent.
type watchedConn struct {
	net.Conn
	stopWatching func()
}

func (c watchedConn) Close() error {
	c.stopWatching()
	return c.Conn.Close()
}
