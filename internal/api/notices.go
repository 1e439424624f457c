package api

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// A notice costs a write for each of thousands of sockets, and each client's work in turn (journal/decisions/outages/telling-clients.md).
const (
	longestReturn   = time.Second            // over which clients hear that a node is back
	idleNotice      = 200 * time.Millisecond // and those who make no calls there, that it is out
	toldOnSuspicion = 128
	toldOnAllCores  = 512
	noticeBeat      = 4 * time.Millisecond
	leastInABeat    = 8
)

// An outage is that of a node which clients are told to avoid.
type outage struct {
	since    time.Time
	verdict  chan bool   // while it is only suspected; turns own the field
	alarming atomic.Bool // lookout sockets are told too
}

// Suspect tells a node's busiest callers that it is silent, ahead of a verdict, or takes that back. It is called within a turn.
func (s *Server) Suspect(node string, silent bool) {
	switch o := s.outageOf(node); {
	case silent && o == nil:
		s.beginOutage(node)
	case !silent && o != nil && o.verdict != nil:
		s.endOutage(node)
	}
}

// Health passes a verdict on to the clients that it concerns: all of them if it is about this node.
// It is called within a turn, so the telling is left to other goroutines.
func (s *Server) Health(node string, up bool) {
	if up {
		s.endOutage(node)
		return
	}
	o := s.outageOf(node)
	if o == nil || o.verdict == nil {
		o = s.beginOutage(node)
	}
	o.decide(true)
}

func (o *outage) decide(out bool) {
	if o.verdict != nil {
		o.verdict <- out
		o.verdict = nil
	}
}

func (s *Server) beginOutage(node string) *outage {
	verdict, callers, tell := make(chan bool, 1), s.activityAt(node), s.teller(node, false)
	o := &outage{since: time.Now(), verdict: verdict}
	s.silent.Store(node, o)
	go func() {
		active, idle := s.audience(node, callers)
		busiest := min(len(active), toldOnSuspicion)
		if notify(active[:busiest], tell); <-verdict {
			notify(active[busiest:], tell)
			if node == s.cfg.Self.Name { // nobody else may be left to tell them
				notify(idle, tell)
			} else {
				notifyOver(idleNotice, idle, tell)
			}
		}
	}()
	return o
}

func (s *Server) endOutage(node string) {
	var lasted time.Duration
	if o := s.outageOf(node); o != nil {
		s.silent.Delete(node)
		o.decide(false)
		lasted = time.Since(o.since)
	}
	go func() {
		rest := s.sockets.list()
		if node == s.cfg.Self.Name {
			rest = s.callBack(rest)
		}
		notifyOver(min(lasted, longestReturn), rest, s.teller(node, true))
	}()
}

// callBack tells of this node's return, at once, the sockets whose other entry is out. It gives the rest.
func (s *Server) callBack(sockets []*socket) (rest []*socket) {
	var stranded []*socket
	for _, k := range sockets {
		k.mu.Lock()
		if !k.lookout && slices.ContainsFunc(k.observed, s.isSilent) {
			stranded = append(stranded, k)
		} else {
			rest = append(rest, k)
		}
		k.mu.Unlock()
	}
	notify(stranded, func(k *socket) {
		k.tell(s.cfg.Self.Name)
		for _, node := range k.observed {
			k.tellIfSilent(node)
		}
	})
	return rest
}

// KeepAway tells clients to avoid this node while it is cut off, or learns what it missed in a pause. Their standbys have told them already.
func (s *Server) KeepAway() {
	s.silent.Store(s.cfg.Self.Name, &outage{since: time.Now()})
	go func() { notifyOver(longestReturn, s.sockets.list(), s.teller(s.cfg.Self.Name, false)) }()
}

func (s *Server) teller(node string, up bool) func(*socket) {
	return func(k *socket) {
		// A node's own return is news to all, since it ends what others have said of it.
		news := !up || node == s.cfg.Self.Name && !k.lookout || slices.Contains(k.warnedOf, node)
		if news && k.follows(node) && k.hearsOf(s.outageOf(node)) != up { // or a later verdict is being told
			k.tell(node)
		}
	}
}

// follows needs the socket's lock.
func (k *socket) follows(node string) bool {
	return node == k.server.cfg.Self.Name || slices.Contains(k.observed, node)
}

// Divert asks a share of the clients to use their next entry. It is called within a turn.
func (s *Server) Divert(d call.Diversion) {
	s.diverted.Store(&d)
	go func() { notify(s.sockets.list(), (*socket).tellDiversion) }()
}

// notify tells sockets in about their order. It leaves the loop a core, and soon all but one: those who have been told bring their calls.
func notify(queue []*socket, tell func(*socket)) {
	var all sync.WaitGroup
	var taken atomic.Int64
	for worker := range max(runtime.GOMAXPROCS(0)-1, 1) {
		all.Go(func() {
			for i := taken.Add(1); i <= int64(len(queue)); i = taken.Add(1) {
				if queue[i-1].notify(tell); worker > 0 && i >= toldOnAllCores {
					return
				}
			}
		})
	}
	all.Wait()
}

// notifyOver spreads news that no call waits for, so that a cell's clients and their groups don't all move at once.
func notifyOver(period time.Duration, queue []*socket, tell func(*socket)) {
	for some := range slices.Chunk(queue, max(len(queue)/int(1+period/noticeBeat)+1, leastInABeat)) {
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

// tellDiversion draws a player's lot for it, so that a step of a tenth is news to only a tenth of the sockets. It needs the socket's lock.
func (k *socket) tellDiversion() {
	d := k.server.diverted.Load()
	if d == nil {
		return
	}
	if k.who.Kind == call.Player {
		d = new(d.Drawn(k.lot))
	}
	if *d != k.diverted {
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
		k.sendHealth(k.observed[0], true)
		k.observed = slices.Delete(k.observed, 0, 1)
	}
	if k.who != nil {
		k.tellIfSilent(node)
	}
}

// tellIfSilent needs the socket's lock.
func (k *socket) tellIfSilent(node string) {
	if k.hearsOf(k.server.outageOf(node)) {
		k.sendHealth(node, false)
	}
}

// tell needs the socket's lock, so that the last notice is the true one in whatever order the goroutines run.
func (k *socket) tell(node string) { k.sendHealth(node, !k.hearsOf(k.server.outageOf(node))) }

func (k *socket) sendHealth(node string, up bool) {
	if k.warnedOf = slices.DeleteFunc(k.warnedOf, func(n string) bool { return n == node }); !up {
		k.warnedOf = append(k.warnedOf, node)
	}
	k.sendLocked(&record.Record{Type: record.Health, Node: node, Up: up})
}

func (s *Server) isSilent(node string) bool { return s.outageOf(node) != nil }

func (s *Server) outageOf(node string) *outage {
	found, _ := s.silent.Load(node)
	o, _ := found.(*outage)
	return o
}
