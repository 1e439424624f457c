package api

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// A notice costs a write for each of thousands of sockets, and each client's work in turn (journal/telling-clients.md).
const (
	longestReturn = time.Second // over which clients hear that a node is back
	noticeBeat    = 4 * time.Millisecond
	leastInABeat  = 8
)

// Health passes a verdict on to the clients that it concerns: all of them if it is about this node.
// It is called within a turn, so the telling is left to other goroutines.
func (s *Server) Health(node string, up bool) {
	if !up {
		s.silent.Store(node, time.Now())
		go s.notify(s.teller(node, up))
		return
	}
	var out time.Duration
	if since, ok := s.silent.LoadAndDelete(node); ok {
		out = time.Since(since.(time.Time))
	}
	go s.notifyOver(min(out, longestReturn), s.teller(node, up))
}

// Resumed has clients keep away while this node learns what it missed in a pause. Their standbys have long since told them.
func (s *Server) Resumed() {
	s.silent.Store(s.cfg.Self.Name, time.Now())
	go s.notifyOver(longestReturn, s.teller(s.cfg.Self.Name, false))
}

func (s *Server) teller(node string, up bool) func(*socket) {
	return func(k *socket) {
		concerned := node == s.cfg.Self.Name || slices.Contains(k.observed, node)
		if concerned && s.isSilent(node) != up { // or a later verdict is being told
			k.tell(node)
		}
	}
}

// Divert asks a share of the clients to use their next entry. It is called within a turn.
func (s *Server) Divert(d call.Diversion) {
	s.diverted.Store(&d)
	go s.notify((*socket).tellDiversion)
}

// notify tells every socket as soon as it can, and leaves the loop a core.
func (s *Server) notify(tell func(*socket)) {
	queue := s.sockets.list()
	var all sync.WaitGroup
	tellers := max(runtime.GOMAXPROCS(0)-1, 1)
	for first := range tellers {
		all.Go(func() {
			for i := first; i < len(queue); i += tellers {
				queue[i].notify(tell)
			}
		})
	}
	all.Wait()
}

// notifyOver spreads news that no call waits for, so that a cell's clients and their groups don't all come back at once.
func (s *Server) notifyOver(period time.Duration, tell func(*socket)) {
	sockets := s.sockets.list()
	for some := range slices.Chunk(sockets, max(len(sockets)/int(1+period/noticeBeat)+1, leastInABeat)) {
		for _, k := range some {
			k.notify(tell)
		}
		time.Sleep(noticeBeat)
	}
}

// notify calls tell under the socket's lock, if it has been welcomed.
func (k *socket) notify(tell func(*socket)) {
	k.mu.Lock()
	if k.who != nil {
		tell(k)
	}
	k.mu.Unlock()
	k.flush()
}

// tellDiversion needs the socket's lock.
func (k *socket) tellDiversion() {
	if d := k.server.diverted.Load(); d != nil {
		k.sendLocked(&record.Record{Type: record.Divert, Diverted: *d})
	}
}

func (k *socket) observe(node string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(node) > call.MaxNameBytes {
		return
	}
	k.observed = append(slices.DeleteFunc(k.observed, func(n string) bool { return n == node }), node)
	if len(k.observed) > record.MaxObserved {
		// Withdraw the verdict on the node that makes room, since no later notice will.
		k.sendLocked(&record.Record{Type: record.Health, Node: k.observed[0], Up: true})
		k.observed = slices.Delete(k.observed, 0, 1)
	}
	if k.who != nil {
		k.tellIfSilent(node)
	}
}

// tellIfSilent needs the socket's lock.
func (k *socket) tellIfSilent(node string) {
	if k.server.isSilent(node) {
		k.sendLocked(&record.Record{Type: record.Health, Node: node})
	}
}

// tell needs the socket's lock, so that the last notice is the true one in whatever order the goroutines run.
func (k *socket) tell(node string) {
	k.sendLocked(&record.Record{Type: record.Health, Node: node, Up: !k.server.isSilent(node)})
}

func (s *Server) isSilent(node string) bool {
	_, silent := s.silent.Load(node)
	return silent
}
