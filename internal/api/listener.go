package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"tagalong/internal/eager"
	"tagalong/internal/member"
	"tagalong/internal/openfiles"
)

const (
	connectionShare = 48 << 10 // of the node's memory, for each connection; a little less than for each WebSocket
	minConnections  = 128
	maxHeadBytes    = 64 << 10
)

// A listener bounds what connections cost before their tokens have been seen.
type listener struct {
	net.Listener
	secure    *tls.Config
	greeter   atomic.Pointer[Server]
	open      counter
	strangers budget // for what those without a token have sent, or have yet to read

	mu       sync.Mutex
	all      map[*eager.Conn]struct{}
	idle     list.List // of net/http's connections that serve no token's request, and sockets that have no token yet, longest idle first
	maxIdle  int
	lookouts list.List // of sockets, oldest first
}

// Listener prepares a node's TCP connections for its Server, under TLS unless secure is nil. The http.Server needs Guard.
//
// net/http takes any number of connections, and each costs memory and a file descriptor before its token has been seen.
// A store that can't open a file stops its node, so a connection past the limit is closed at once.
func Listener(tcp net.Listener, self member.Profile, secure *tls.Config) net.Listener {
	limit := int64(self.MemoryMiB) << 20 / connectionShare
	if secure != nil { // TLS keeps a buffer as large as the largest record that it has read
		limit = min(limit, self.SpareBytes()/connectionShare)
	}
	limit = min(limit, int64(openfiles.Shares().Clients))
	if raw, err := tcp.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(eager.AcceptOnData)
	}
	return &listener{
		Listener: tcp, secure: secure, open: counter{limit: max(limit, minConnections)},
		strangers: budget{what: "requests with no token", limit: max(self.SpareBytes()/32, 4<<20)},
		all:       map[*eager.Conn]struct{}{},
		maxIdle:   int(self.SpareBytes() / 3 / connectionShare),
	}
}

// hasFile goes by the clients' share as it is now: that shrinks as the cluster grows.
func (l *listener) hasFile() bool {
	open := l.open.used.Load()
	return open < minConnections || open < int64(openfiles.Shares().Clients)
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		// One lost probe would reset the connection, so only a log's reader, which has no other limit on silence, may meet one.
		_ = accepted.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 2 * idleAllowed})
		if tcp, err := eager.New(accepted.(*net.TCPConn), transferTime); err == nil && l.hasFile() && l.open.take(1) {
			conn := &clientConn{Conn: tcp, tcp: tcp, listener: l}
			if l.secure != nil {
				conn.secure = newSecureConn(conn)
				conn.Conn = conn.secure
			}
			l.track(conn)
			if s := l.greeter.Load(); l.secure == nil && s != nil && s.greet(conn) {
				continue
			}
			return conn, nil
		}
		_ = accepted.Close()
	}
}

// track counts a connection until it closes.
func (l *listener) track(conn *clientConn) {
	open, end := context.WithCancel(context.Background())
	tcp := conn.tcp
	conn.untilClosed = open
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all[tcp] = struct{}{}
	l.dropLookout()
	tcp.OnClose = sync.OnceFunc(func() {
		if end(); conn.secure != nil {
			conn.secure.wire.release()
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.all, tcp)
		l.open.give(1)
	})
}

// HangUp breaks every connection of a Listener. It needs nothing of the node.
func HangUp(clients net.Listener) {
	l := clients.(*listener)
	l.mu.Lock()
	all := slices.Collect(maps.Keys(l.all))
	l.mu.Unlock()
	for _, tcp := range all {
		tcp.Abort()
	}
}

// noteIdle may close the connection that has been idle longest: each has a goroutine, and buffers.
func (l *listener) noteIdle(c *clientConn, idle bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if enlist(&l.idle, &c.idle, c, idle); l.tooManyIdle() {
		oldest := l.idle.Front().Value.(*clientConn)
		enlist(&l.idle, &oldest.idle, oldest, false)
		go oldest.tcp.Abort()
	}
}

// tooManyIdle keeps idle connections out of the last places too. Some may stay, or no new one would have time to show its token.
func (l *listener) tooManyIdle() bool {
	fill := func(places *counter, each int) bool {
		return !places.spares(1) && int64(l.idle.Len()*each) > places.limit/32
	}
	s := l.greeter.Load()
	return l.idle.Len() > l.maxIdle || fill(&l.open, 1) || s != nil && fill(&s.idle, socketBytes)
}

type connKey struct{}

// connOf gives nil for a request that came through no Listener.
func connOf(r *http.Request) *clientConn {
	conn, _ := r.Context().Value(connKey{}).(*clientConn)
	return conn
}

// Guard has a server, whose handler is set, tell a Listener's connections how far each request has come.
func Guard(server *http.Server) {
	handler := server.Handler
	server.MaxHeaderBytes, server.DisableGeneralOptionsHandler = maxHeadBytes, true
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connOf(r).head.end()
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch c := conn.(*clientConn); state {
		case http.StateNew, http.StateIdle:
			c.awaitHead()
		case http.StateHijacked, http.StateClosed:
			c.vouch()
		}
	}
}
