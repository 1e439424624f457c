package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
)

// ownerTrust is how long an owner goes by a quorum's word that it still is one, for causal reads and for those that it holds.
// Nobody need tell it that it has been deposed. See journal/decisions/bounded-and-causal/answers-without-a-quorum.md.
const ownerTrust = core.Freshness(4 * time.Second)

// freshnessFor says what an answer needs if its run has committed nothing.
func (s *Server) freshnessFor(g *group, c *route.Call, job *invoke.Job) core.Freshness {
	boundedRead := g.Header.Level == call.Bounded && !job.Write
	behind := s.Catalog.Shown() > s.Links.CatalogVersion() // what this node lacks may have lowered the bound
	switch {
	case g.ConfirmedBy(&c.ReadAck) || boundedRead && mutant.On("bounded owner reads unconfirmed"):
		return core.Committed
	case g.Header.Level == call.Causal:
		return s.causalFreshness(g, c, job)
	case boundedRead && !job.MeetsEnds && (!c.Latest && !behind || mutant.On("a deposed owner refuses a repeat")):
		return core.Freshness(s.Time.MaxAge(job.Bound, c.Sent))
	}
	return core.Linearizable
}

func (s *Server) causalFreshness(g *group, c *route.Call, job *invoke.Job) core.Freshness {
	switch {
	case job.Write && mutant.On("a causal owner refuses a write unconfirmed"):
		return core.Committed
	case job.Write || c.UsedID && s.Invoker.MayHaveWritten(job):
		return core.Linearizable // the answer says that the request has no record
	}
	return ownerFreshness(g)
}

// ownerFreshness is that of a causal read.
func ownerFreshness(g *group) core.Freshness {
	if !g.QuorumInReach() || mutant.On("a causal owner reads unconfirmed") {
		return core.Committed // as at any site that is cut off
	}
	return ownerTrust
}

// replyFromRecords sends an answer that rests on what the group has recorded of a request or a message.
// A later owner may have a record that this one lacks, or have lost one to a restore.
func (s *Server) replyFromRecords(g *group, c *route.Call, a *route.Answer) {
	freshness := core.Linearizable
	if mutant.On("a deposed owner answers from its records") {
		freshness = core.Committed
	}
	s.replyAfterRead(g, c, freshness, a)
}
