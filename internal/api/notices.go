package api

import (
	"slices"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// Health passes a verdict on to the clients that it concerns: all of them if it is about this node.
// It is called within a turn, so the telling is left to another goroutine.
func (s *Server) Health(node string, up bool) {
	if up {
		s.silent.Delete(node)
	} else {
		s.silent.Store(node, true)
	}
	go s.notify(func(k *socket) {
		if node == s.cfg.Self.Name || slices.Contains(k.observed, node) {
			k.tell(node)
		}
	})
}

// Divert asks a share of the clients to use their next entry. It is called within a turn.
func (s *Server) Divert(d call.Diversion) {
	s.diverted.Store(&d)
	go s.notify((*socket).tellDiversion)
}

// notify calls tell under the lock of each socket that has been welcomed.
func (s *Server) notify(tell func(*socket)) {
	for _, k := range s.sockets.list() {
		k.mu.Lock()
		if k.who != nil {
			tell(k)
		}
		k.mu.Unlock()
		k.flush()
	}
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
	if _, silent := k.server.silent.Load(node); silent {
		k.sendLocked(&record.Record{Type: record.Health, Node: node})
	}
}

// tell needs the socket's lock, so that the last notice is the true one in whatever order the goroutines run.
func (k *socket) tell(node string) {
	_, silent := k.server.silent.Load(node)
	k.sendLocked(&record.Record{Type: record.Health, Node: node, Up: !silent})
}
