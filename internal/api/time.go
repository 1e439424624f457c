package api

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
)

// clock is what the node knew of the time at the Server's last turn.
type clock struct {
	awaitsTime atomic.Bool  // so skew is about to change
	sureOfTime atomic.Bool  // or else skew is a guess
	skew       atomic.Int64 // the cluster's time less this machine's, had its date never stepped since started
	lag        atomic.Int64 // see service.Times
	lead       atomic.Int64 // how late it may be, less this machine's date. So a step of that counts before any turn has seen it
	endedBy    atomic.Int64 // the latest time by which a token has been refused, in Unix nanoseconds
	lastSure   atomic.Int64 // the cluster's time, likewise
}

// unbounded is a lead that no token outlasts.
const unbounded = math.MaxInt64

// now is the cluster's time.
func (s *Server) now() time.Time { return s.onClusterClock(time.Now()) }

// onClusterClock goes by the monotonic clock, so that a step of the date between two turns ends no token.
func (s *Server) onClusterClock(t time.Time) time.Time {
	return s.started.Round(0).Add(t.Sub(s.started) + time.Duration(s.skew.Load()))
}

// withLag gives what a time of the cluster's is by the clocks, which login services and plain HTTP callers go by.
func (s *Server) withLag(t time.Time) time.Time { return t.Add(time.Duration(s.lag.Load())) }

// maxReadingGap is how far apart the node's time and the machine's may be read. A pause between them would count as skew.
const maxReadingGap = 100 * time.Millisecond

func (s *Server) learnTime(n service.Node) (now time.Time) {
	began := time.Since(s.started)
	cluster, latest := n.TimeByClocks()
	lag := n.Lag()
	if latest.IsZero() && s.cfg.TimeByUptime != nil {
		if byUptime := s.cfg.TimeByUptime(); !byUptime.IsZero() {
			latest = slices.MaxFunc([]time.Time{byUptime.Add(lag), cluster}, time.Time.Compare) // the uptime may have stood still
		}
	}
	now, sure := time.Now(), n.SureOfTime()
	if now.Sub(s.started)-began > maxReadingGap {
		return s.learnTime(n)
	}
	if !sure {
		s.sureOfTime.Store(false)
		lag = 0
	} else if cluster.UnixNano() < s.lastSure.Swap(cluster.UnixNano()) { // an operator has put the time back
		s.endedBy.Store(0)
	}
	s.lag.Store(int64(lag))
	s.skew.Store(cluster.UnixNano() - s.started.UnixNano() - int64(now.Sub(s.started)))
	if latest.IsZero() {
		s.lead.Store(unbounded)
	} else {
		s.lead.Store(latest.UnixNano() - now.UnixNano())
	}
	s.sureOfTime.Store(sure)
	s.awaitsTime.Store(!sure && n.AwaitsTime())
	return now
}

// tokenTime is now with the lag, which may fall a little at a turn, but never takes back a refusal.
func (s *Server) tokenTime() time.Time {
	return time.Unix(0, max(s.withLag(s.now()).UnixNano(), s.endedBy.Load()))
}

func (s *Server) noteEnded(by time.Time) {
	for old := s.endedBy.Load(); old < by.UnixNano() && !s.endedBy.CompareAndSwap(old, by.UnixNano()); {
		old = s.endedBy.Load()
	}
}

// mayHaveEnded reports whether clocks that the cluster's time has yet to follow have passed a token's end.
func (s *Server) mayHaveEnded(expires time.Time) bool {
	const sameTime = 500 * time.Millisecond
	lead, now := s.lead.Load(), time.Now()
	if lead == unbounded {
		return true
	}
	latest := now.Round(0).Add(time.Duration(lead))
	return !latest.Before(expires) && latest.Sub(s.withLag(s.onClusterClock(now))) > sameTime
}

// awaitTime blocks while the node asks its peers for the time, since its own clock might end a good token, or refuse a good request ID.
func (s *Server) awaitTime(ctx context.Context, deadline time.Time) *call.Error {
	const again = 10 * time.Millisecond
	for maxAge := catalogLasts; ; maxAge = again {
		if _, err := s.catalog(maxAge); err != nil || !s.awaitsTime.Load() {
			return err
		}
		if time.Until(deadline) < again || ctx.Err() != nil {
			return call.Errorf(call.NoQuorum, "this node has just started or woken, and has yet to check its clock")
		}
		time.Sleep(again)
	}
}

// acceptClocks does without the root only while the cluster waits for it, since the power cut may have stopped the root too.
func (s *Server) acceptClocks(x *exchange) *call.Error {
	err := s.readRoot(x)
	if err != nil && (err.Code == call.NoQuorum || err.Code == call.Timeout) {
		if awaited, _ := Look(x.Context(), s, service.Node.AwaitsOperator); awaited {
			err = s.lapsed(&x.who.grant)
		}
	}
	if err != nil {
		return err
	}
	return x.send(struct{}{}, s.Order(x.Context(), service.Node.AcceptClocks))
}
