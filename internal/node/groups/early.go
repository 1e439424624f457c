package groups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Blind runs are alike only under one version of the code. So after a deploy, the owner runs no request that a far site may have
// answered early under the earlier code, until that site has brought such writes. See journal/bugs/deploys/early-answer-across-deploy.md.
const (
	// leaseLasts spans a site's renewals, and the way back to its copy. It is also how long after its last word a site can hold up new IDs.
	leaseLasts = core.CopyLease/3 + 2*time.Second
	leaseStep  = 1000 // a lease is rewritten when it would gain this many milliseconds
)

// caughtUp says that no stream was behind a version, in one owner's term. It spares each write a look at the streams.
type caughtUp struct {
	ballot  state.Ballot
	version uint64
}

// renewLease gives a stream the lease that its site asks for, and reports whether that is worth a write.
func (s *Server) renewLease(g *group, stream *state.Stream, asked state.Lease) bool {
	had := stream.Lease
	if until := s.Health.Time().Add(leaseLasts).UnixMilli(); asked.Until != 0 && until >= had.Until+leaseStep {
		stream.Lease.Until = until
	}
	if stream.Lease.Until != 0 || s.unnotedSkip(g) != nil {
		stream.Lease.Floor = max(had.Floor, asked.Floor)
	}
	if stream.Lease.Floor < g.caughtUp.version && stream.Lease.Until != 0 {
		g.caughtUp = caughtUp{}
	}
	return stream.Lease != had
}

// earlyStreams lists the streams whose sites may have answered a write early, under an earlier version than the given one.
func (s *Server) earlyStreams(g *group, c *route.Call, version uint64) []state.Stream {
	now := caughtUp{g.Header.Position.Ballot, version}
	fresh := !c.Latest && !c.Order.GivenUp && !mutant.On("a fresh ID waits for early answers")
	if g.Header.Level != call.Causal || fresh || g.caughtUp == now || mutant.On("a repeat passes an early answer of earlier code") {
		return nil
	}
	streams := state.StreamsBehind(g.Keys(), version)
	if len(streams) == 0 && g.Owns() && now.ballot.Owner == s.Self {
		g.caughtUp = now
	}
	return slices.DeleteFunc(streams, func(s state.Stream) bool { return !s.Lease.Covers(c.ID) })
}

// awaitsEarlyAnswer reports whether a write that has no record must not run yet. It then waits for the sites, or is refused.
func (s *Server) awaitsEarlyAnswer(g *group, c *route.Call, version uint64) bool {
	streams := s.earlyStreams(g, c, version)
	if len(streams) == 0 {
		return false
	}
	s.urgeSites(g, streams)
	site := streams[0].Holders[0].Node
	if s.Now()-c.Arrived < min(c.Timeout/2, maxWait/2) {
		s.wait(g, c, forHolder.at(s.Links.Name(site)))
		return true
	}
	a := route.Refusal(call.NoQuorum, "%s may have answered this request to %q under the code before a deploy, and has yet to say so: send it again",
		s.Links.Name(site), g.Group)
	a.Err.MaybeApplied = true
	s.Router.Answer(c, a)
	return true
}

// urgeSites asks some streams' holders for their writes, and their sites to renew.
func (s *Server) urgeSites(g *group, streams []state.Stream) {
	if now := s.Now(); now >= g.flushAt {
		g.flushAt = now + askEvery
		for i := range streams {
			s.flush(g, &streams[i], true)
			s.Links.Send(streams[i].Holders[0].Node, copies.NewRenewal(g.Group, &streams[i]))
		}
	}
}
