package api

import (
	"crypto/tls"
	"io"
	"runtime"
	"sync"
	"time"

	"tagalong/internal/api/turnstile"
	"tagalong/internal/eager"
)

// handshakeTimeout is how long a handshake may wait to begin. It leaves time to finish before the request's head is due.
const handshakeTimeout = 8 * time.Second

// readsPerPass keeps a client that never stops sending from keeping its place.
const readsPerPass = 8

// connectionWork is the process's, as its cores are.
var connectionWork = sync.OnceValue(func() *turnstile.Turnstile { return turnstile.New(connectionPlaces()) })

// connectionPlaces leaves a quarter of them to calls.
func connectionPlaces() int { return max(runtime.GOMAXPROCS(0)*3/4, 1) }

// turnstile gives connectionWork, with a third of its places while calls keep the loop busy. They need several cores then, and can't wait.
func (l *listener) turnstile() *turnstile.Turnstile {
	places := connectionPlaces()
	if s := l.greeter.Load(); s != nil && s.cfg.Crew.Busy() {
		places = max(places/3, 1)
	}
	connectionWork().Resize(places)
	return connectionWork()
}

// A pacedConn lies under TLS, and has a handshake compute inside the turnstile and wait for its client outside.
type pacedConn struct {
	*eager.Conn
	listener *listener
	pass     turnstile.Pass
	reads    int
	answered bool // so its dearest step is done
	over     bool
}

// shake finishes the handshake, if that has yet to be done. Its outcome is that of the next Read.
func (c *pacedConn) shake(secure *tls.Conn) {
	if !c.over {
		_ = secure.Handshake()
		c.leave()
		c.over = true
	}
}

func (c *pacedConn) leave() {
	c.pass.Leave()
	c.pass = turnstile.Pass{}
}

func (c *pacedConn) Read(buffer []byte) (int, error) {
	if c.over {
		return c.Conn.Read(buffer)
	}
	if c.reads++; c.pass != (turnstile.Pass{}) && c.reads%readsPerPass != 0 { // TLS reads a message in parts
		if n := c.ReadReady(buffer); n > 0 {
			return n, nil
		}
	}
	c.leave()
	n, err := c.Conn.Read(buffer)
	switch {
	case err != nil:
	case c.answered:
		c.pass = c.listener.turnstile().Enter()
	default:
		var admitted bool
		if c.pass, admitted = c.listener.turnstile().Begin(handshakeTimeout, c.listener.maxIdle); !admitted || c.HungUp() {
			return 0, io.EOF
		}
	}
	return n, err
}

// Write leaves the turnstile, since the client may not be reading. Each flight is written once it has all been computed.
func (c *pacedConn) Write(data []byte) (int, error) {
	if !c.over {
		c.leave()
		c.answered = true
	}
	return c.Conn.Write(data)
}
