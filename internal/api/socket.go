package api

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/eager"
)

const (
	authWithin     = 10 * time.Second
	silenceAllowed = 2 * time.Minute
	// Before a token is accepted, a message has room for it and a first burst of calls.
	strangerMessageBytes = 64 << 10
)

// A socket is one client's WebSocket.
//
// Answers gather until the turn ends, and leave as one message.
type socket struct {
	inflow
	incoming assembly
	progress progress
	origin   string // of the page that opened it, if one did

	heardAt  atomic.Int64  // since the server started
	pingedAt time.Duration // likewise. The rolls' lock guards it

	mu         sync.Mutex
	token      string    // while none has been accepted
	who        *identity // fixed by the first accepted token
	grant      grant     // of the latest
	standing   bool      // that grant, when it was last reviewed. Otherwise the socket is a stranger's
	unnotified bool      // a notice was withheld
	unsent     *bytes.Buffer
	reserved   int  // for unsent
	listed     bool // in the outbox
	writing    bool
	inPieces   bool // the client takes long messages so
	inDeltas   bool // and a watch's later results
	closed     bool
	lookout    bool // see lookouts.go
	observed   []string
	warnedOf   []string       // the nodes that it was last told are silent
	lot        uint8          // from 0 to 99: the lowest are diverted first
	diverted   call.Diversion // as it was last told
	watches    map[uint64]*watch
}

func (s *Server) openSocket(x *exchange) *call.Error {
	offered := strings.Split(strings.Join(x.Header.Values("Sec-WebSocket-Protocol"), ","), ",")
	if !slices.ContainsFunc(offered, func(name string) bool { return strings.Trim(name, " \t") == record.Subprotocol }) {
		return call.Errorf(call.BadRequest, "this endpoint is a WebSocket with the subprotocol %s", record.Subprotocol)
	}
	if _, err := s.catalog(catalogLasts); err != nil {
		return err
	}
	if err := s.checkOrigin(x.Request); err != nil {
		return err
	}
	if !s.idle.take(socketBytes) {
		return call.Errorf(call.Overloaded, "node %s has its %d sockets open", s.cfg.Self.Name, s.idle.limit/socketBytes)
	}
	taker := &hijacker{ResponseWriter: &libraryWriter{ResponseWriter: x.w}}
	// The library judges and answers the handshake. What it then gets for a connection is a dummy.
	dummy, refused := websocket.Accept(taker, x.Request, &websocket.AcceptOptions{Subprotocols: []string{record.Subprotocol}, InsecureSkipVerify: true})
	if refused != nil { // and answered
		s.idle.give(socketBytes)
		return nil
	}
	_ = dummy.CloseNow()
	s.newSocket(taker.conn, x.header("Origin")).start()
	return nil
}

// newSocket needs socketBytes of the idle budget.
func (s *Server) newSocket(conn *clientConn, origin string) *socket {
	k := &socket{inflow: inflow{clientConn: conn, server: s}, origin: origin, lot: rand.N[uint8](100)}
	k.outgoing.payer = conn.asStranger()
	k.tcp.Open(eager.Options{Direct: true, Unsent: k.outgoing.unsent})
	k.open(k, authWithin)
	return k
}

// start follows the answer to the handshake.
func (k *socket) start() {
	s := k.server
	k.listener.noteIdle(k.clientConn, true) // until it is welcomed
	s.sockets.add(k)
	if k.begin(); s.alive.Err() != nil || !s.rules().lists(k.origin) { // Close or closeUnlisted may have missed it
		k.close()
	}
}

// closeUnlisted ends the sockets of pages that may no longer call.
func (s *Server) closeUnlisted() {
	for _, k := range s.sockets.list() {
		if !s.rules().lists(k.origin) {
			k.close()
		}
	}
}

func (k *socket) ended() {
	defer k.listener.turnstile().Enter().Leave()
	k.silence()
	k.flush() // the refusal of a token may be its last word
	_ = k.Close()
	k.endMessage()
	k.listener.noteIdle(k.clientConn, false)
	k.listener.noteLookout(k.clientConn, false)
	k.server.sockets.remove(k)
	if k.who != nil {
		k.who.giveShare(playerSocketBytes)
	}
	k.server.idle.give(socketBytes)
}

func (k *socket) close() {
	k.silence()
	_ = k.Close()
}

// silence ends the socket's watches, and drops all later answers.
func (k *socket) silence() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	for tag := range k.watches {
		k.dropWatch(tag)
	}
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
