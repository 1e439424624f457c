package api

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

// now is the cluster's time.
func (s *Server) now() time.Time { return s.onClusterClock(time.Now()) }

// onClusterClock goes by the monotonic clock, so that a step of the date between two turns ends no token.
func (s *Server) onClusterClock(t time.Time) time.Time {
	return s.started.Round(0).Add(t.Sub(s.started) + time.Duration(s.skew.Load()))
}

func (s *Server) learnTime(cluster, now time.Time) {
	s.skew.Store(cluster.UnixNano() - s.started.UnixNano() - int64(now.Sub(s.started)))
}

// awaitTime blocks while the node asks its peers for the time, since its own clock might end a good token, or refuse a good request ID.
func (s *Server) awaitTime(deadline time.Time) *call.Error {
	const again = 10 * time.Millisecond
	for maxAge := catalogLasts; ; maxAge = again {
		if _, err := s.catalog(maxAge); err != nil || !s.awaitsTime.Load() {
			return err
		}
		if time.Until(deadline) < again {
			return call.Errorf(call.NoQuorum, "this node has just started or woken, and has yet to check its clock")
		}
		time.Sleep(again)
	}
}

func (s *Server) acceptClocks(x *exchange) *call.Error {
	return x.send(struct{}{}, s.Order(x.Context(), service.Node.AcceptClocks))
}
