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

func (s *Server) acceptClocks(x *exchange) *call.Error {
	return x.send(struct{}{}, s.Order(x.Context(), service.Node.AcceptClocks))
}
