package api

import (
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/api/turnstile"
	"tagalong/internal/call"
	"tagalong/internal/openfiles"
)

// Endpoints lists the routes as "METHOD /path".
func (s *Server) Endpoints() (all []string) {
	for _, r := range s.routes {
		all = append(all, r.method+" "+strings.Join(r.segments, "/"))
	}
	return all
}

// BytesHeld is the memory that requests and sockets have claimed.
func (s *Server) BytesHeld() (requests, sockets int64) {
	for _, b := range s.requestBudgets() {
		requests += b.used.Load()
	}
	return requests, s.idle.used.Load()
}

// NextPlainCall is how a kept connection reads a stream: the call at its start, its names, and the length of its head.
func NextPlainCall(stream []byte) (*http.Request, []string, int) {
	head := headOf(stream)
	p := plainCalls.New().(*plainCall)
	if !p.parse(head) {
		return nil, nil, 0
	}
	return &p.request, p.names[:], len(head)
}

// KnownHeaders are those that a kept connection doesn't skip.
var KnownHeaders = knownHeaders

// DropPoller has later connections read as on a system that has none.
func (s *Server) DropPoller() { s.poller = nil }

// DivertNow is Divert, and returns once the sockets have been told.
func (s *Server) DivertNow(d call.Diversion) {
	s.diverted.Store(&d)
	notify(s.sockets.list(), (*socket).tellDiversion)
}

// SocketDeadline is when the only socket would end in silence.
func (s *Server) SocketDeadline() time.Time {
	k := s.sockets.list()[0]
	for !k.claim(0) {
		runtime.Gosched()
	}
	defer k.begin()
	return s.started.Add(k.deadline)
}

// Hold fills a player's share as an unread answer does.
func (s *Server) Hold(player string, bytes int64) (free func()) {
	held := &s.rules().limits.Of(player).Held
	held.Add(bytes)
	return func() { held.Add(-bytes) }
}

// AdmitArrivedAt admits and ends a call that has waited in its connection.
func (s *Server) AdmitArrivedAt(token string, arrived time.Time) *call.Error {
	who, err := s.identify(nil, token, time.Now().Add(call.DefaultTimeout))
	if err != nil {
		return err
	}
	t := ticket{Request: call.Request{Group: call.Group{Function: "f", Name: "g"}, Method: "get"}, arrived: arrived}
	defer s.finish(&t, &call.Reply{})
	return s.admit(&t, &who, 0)
}

const ToldOnSuspicion, WatchesPerTurn = toldOnSuspicion, watchesPerTurn

// TellAll returns once every socket has been sent a notice about a node.
func (s *Server) TellAll(node string) { notify(s.sockets.list(), func(k *socket) { k.tell(node) }) }

// FillTurnstile takes every place for work on connections.
func FillTurnstile() (free func()) {
	var passes []turnstile.Pass
	for range connectionPlaces() {
		passes = append(passes, connectionWork().Enter())
	}
	return sync.OnceFunc(func() {
		for _, pass := range passes {
			pass.Leave()
		}
	})
}

// AtTurnstile counts the goroutines that wait for one.
func AtTurnstile() int { return connectionWork().Waiting() }

// WriteUnasked writes on the only socket as TLS does when it answers a KeyUpdate.
func (s *Server) WriteUnasked() func([]byte) (int, error) { return s.sockets.list()[0].tcp.Write }

// HeldByStrangers is the memory that a Listener's connections with no token have claimed.
func HeldByStrangers(clients net.Listener) int64 { return clients.(*listener).strangers.used.Load() }

// FillAnswers takes all the room for answers, in a way that no close frees.
func (s *Server) FillAnswers() (free func()) {
	s.answers.used.Add(s.answers.limit)
	return func() { s.answers.used.Add(-s.answers.limit) }
}

// Lent is the room that evictions have yet to free, with one for each payer that a budget remembers.
func (s *Server) Lent() (sum int) {
	for _, b := range s.requestBudgets() {
		b.mu.Lock()
		sum += b.evicted + int(b.owed.Load()) + len(b.held) + len(b.stakes) + len(b.tenures)
		b.mu.Unlock()
	}
	return sum
}

// Overdrawn names a budget that holds more than its limit and its loans.
func (s *Server) Overdrawn(clients net.Listener) string {
	all := s.requestBudgets()
	all["strangers"] = &clients.(*listener).strangers
	for _, b := range all {
		if b.used.Load() > b.limit+b.limit/4 {
			return b.what
		}
	}
	return ""
}

// ShareOf is how much of its share a player is using.
func (s *Server) ShareOf(player string) int64 { return s.rules().limits.Of(player).Held.Load() }

// Connections counts those that a Listener has open.
func Connections(clients net.Listener) int64 { return clients.(*listener).open.used.Load() }

// Crowd takes places, so that a Listener drops its lookouts beyond so many more connections.
func Crowd(clients net.Listener, left int64) (taken int64) {
	open := &clients.(*listener).open
	taken = min(open.limit, int64(openfiles.Shares().Clients))/4*3 - left
	open.used.Add(taken)
	return taken
}

// Bases gives the bytes that watches keep for their deltas.
func (s *Server) Bases() *atomic.Int64 { return &s.bases.used }

// SocketHeardAt is when the only socket last showed that its player is present.
func (s *Server) SocketHeardAt() int64 { return s.sockets.list()[0].heardAt.Load() }
