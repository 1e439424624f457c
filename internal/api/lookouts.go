package api

import (
	"container/list"
	"slices"

	"tagalong/internal/openfiles"
)

// A client's entry and standby share a domain, so nobody would be left to tell it when that fails. It therefore keeps a lookout socket
// to a third entry. Lookouts are a third of a node's sockets and are seldom used, so they must cost no more than room that nobody
// else wants: they hear of no single outage, and a node that fills up closes them (journal/decisions/outages/whole-domains.md).

// Alarm tells the lookout sockets too of a node that is out, since its standby is as well. It is called within a turn.
func (s *Server) Alarm(node string) {
	if o := s.outageOf(node); o != nil && !o.alarming.Swap(true) {
		callers := s.activityAt(node)
		go func() {
			active, idle := s.audience(node, callers)
			notify(append(active, idle...), (*socket).warn)
		}()
	}
}

// hearsOf reports whether a socket is told of an outage, which may be nil. It needs the socket's lock.
func (k *socket) hearsOf(o *outage) bool { return o != nil && (!k.lookout || o.alarming.Load()) }

func (k *socket) setLookout(lookout bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.lookout == lookout || k.closed {
		return
	}
	k.lookout = lookout
	k.listener.noteLookout(k.clientConn, lookout)
	k.warn()
}

// warn gives a socket all the bad news that it lacks, in one message. It needs the socket's lock.
func (k *socket) warn() {
	for _, node := range append(slices.Clip(k.observed), k.server.cfg.Self.Name) {
		if k.who != nil && !slices.Contains(k.warnedOf, node) {
			k.tellIfSilent(node)
		}
	}
}

func (l *listener) noteLookout(c *clientConn, lookout bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if enlist(&l.lookouts, &c.lookout, c, lookout); lookout {
		l.dropLookout()
	}
}

// dropLookout closes the newest if three quarters of the places are taken, which leaves the rest for a burst. Its client waits twice as long each time,
// whereas the oldest would always be another that is soon back. It needs the lock.
func (l *listener) dropLookout() {
	if l.lookouts.Len() == 0 {
		return
	}
	filling := func(used, limit int64) bool { return used > limit/4*3 }
	s := l.greeter.Load()
	if filling(l.open.used.Load(), min(l.open.limit, int64(openfiles.Shares().Clients))) || s != nil && filling(s.idle.used.Load(), s.idle.limit) {
		newest := l.lookouts.Back().Value.(*clientConn)
		enlist(&l.lookouts, &newest.lookout, newest, false)
		go newest.tcp.Abort()
	}
}

// enlist puts a connection at the end of a queue, or takes it out.
func enlist(queue *list.List, place **list.Element, c *clientConn, in bool) {
	if *place != nil {
		queue.Remove(*place)
	}
	if *place = nil; in {
		*place = queue.PushBack(c)
	}
}
