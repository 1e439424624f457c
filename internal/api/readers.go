package api

import (
	"sync/atomic"

	"tagalong/internal/crew"
	"tagalong/internal/eager"
)

// readers decides who reads the clients' connections that have news: the loop itself, or the crew.
type readers struct {
	server  *Server
	ready   []eager.Ready // the loop's
	crowded atomic.Bool   // the last poll found so many that the next is worth handing over too
	polling atomic.Bool   // the crew is, and owns theirs
	theirs  []eager.Ready
}

// watchClients has the host's loop read clients' connections, if it can.
func (s *Server) watchClients() {
	poller, err := eager.NewPoller()
	if err != nil {
		return
	}
	if s.poller = poller; s.cfg.Host.WatchClients(poller.Descriptor(), (&readers{server: s}).onReady) != nil {
		poller.Close()
		s.poller = nil
	}
}

func (r *readers) onReady() {
	s := r.server
	if s.cfg.Crew.Needed() && r.crowded.Load() && r.polling.CompareAndSwap(false, true) {
		s.cfg.Crew.Add(r.pollBeside)
		return
	}
	r.ready = r.poll(r.ready)
	if s.fewEnough(len(r.ready), fewReads) {
		tellAll(r.ready)
	} else {
		crew.Spread(s.cfg.Crew.Add, r.ready, r.readBeside)
	}
	clear(r.ready)
}

func (r *readers) poll(ready []eager.Ready) []eager.Ready {
	ready = r.server.poller.Poll(ready[:0])
	r.crowded.Store(len(ready) > crew.Share)
	return ready
}

func (r *readers) pollBeside() {
	r.theirs = r.poll(r.theirs)
	crew.Spread(r.server.cfg.Crew.Add, r.theirs, r.readBeside)
	clear(r.theirs)
	r.polling.Store(false)
}

func (r *readers) readBeside(ready []eager.Ready) {
	tellAll(ready)
	r.server.cfg.Host.Wake()
}

func tellAll(ready []eager.Ready) {
	for _, r := range ready {
		r.Tell()
	}
}

const (
	// fewReads take less time than a hand-over adds to their calls, however busy the loop is.
	fewReads = 4
	// manyConnections would keep the loop from its turns for milliseconds, so even a node with one core leaves them to a goroutine.
	manyConnections = 256
)

// fewEnough reports whether the loop should serve so many connections itself. A busy one serves only the given few.
func (s *Server) fewEnough(connections, few int) bool {
	switch c := s.cfg.Crew; {
	case c.Needed():
		return connections <= few
	case c.HasCores():
		return connections <= crew.Share
	}
	return connections <= manyConnections
}
