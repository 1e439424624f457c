package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/leftover"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The owner's part in draining the streams that earlier releases have opened. It opens none, runs no code for one, and waits for none.
// It merges a stream's writes in order. From the first that may not fit the group as it is now, it keeps them for an operator.

const (
	flushEvery = 10 * time.Second
	urgeEvery  = 100 * time.Millisecond // while a call waits
	// noNewStream is the answer to a site of the fifth release that asks for one.
	noNewStream = "closed"
)

// push merges or keeps some of a stream's writes.
func (s *Server) push(g *group, c *route.Call, p *leftover.Push) {
	if v := s.admit(g, c, changeKeys); v == stop {
		return
	}
	d, now := g.admitted(changeKeys), g.Header.Now(s.Time.Now().UnixMilli())
	stream, open := state.StreamByID(d, p.Stream)
	if open = open && stream.Nonce == p.Nonce; open {
		open = s.merge(g, d.Draft, &stream, p, now)
	}
	result := leftover.Pushed{Position: stream.Position}
	if !open {
		result.Position, result.Sealed = d.KeepPastEnd(p.Stream, p.Nonce, p.Writes, now, func(w *state.Write, f *state.Failure) { s.logKept(g, w, f) }), true
	} else if p.Final && stream.Position >= p.Through {
		d.NoteDrained(&stream, c.Entry, p.Lineage)
	}
	s.write(g, d, nil)
	a := s.answer(g)
	a.Result = wire.Encode(&result)
	s.replyAfterRead(g, c, core.Linearizable, a) // an owner that has been deposed may not know of a stream at all
	if stream, open := state.StreamByID(g.Keys(), p.Stream); open && p.Final && stream.Drained&1 != 0 {
		s.flush(g, &stream)
	}
	s.resume(g)
}

// merge applies those of a push's writes that come next, and reports whether their stream is still open.
func (s *Server) merge(g *group, d *state.Draft, stream *state.Stream, p *leftover.Push, now int64) (open bool) {
	d.KeepsSteps = s.feeder.Feeds(g.Replica)
	for i := range p.Writes {
		w := &p.Writes[i]
		if w.Position != stream.Position+1 {
			continue
		}
		obstacle := d.Obstacle(stream, w, now)
		if s.Invoker.MigratedSince(g.Group, &d.Header, w) && !d.Repeats(w) {
			obstacle = "a migration lies between the code that ran it and the group's"
		}
		if obstacle != "" && !mutant.On("every leftover write is merged") {
			d.CutShort(stream, "it or a write before it ran at a site under an earlier release, and "+obstacle)
			return false
		}
		s.feeder.Leap(g.Replica, d)
		d.MergeNext(stream, w, now)
	}
	d.SetStream(stream)
	return true
}

// flushStreams has a group's streams end, now and then. It follows a site's renewal, so an idle group costs nothing.
func (s *Server) flushStreams(g *group, urgent bool) {
	if now := s.Now(); g.flushedAt == 0 || now-g.flushedAt >= flushEvery || urgent && now-g.flushedAt >= urgeEvery {
		g.flushedAt = now
		for _, stream := range state.Streams(g.Keys()) {
			s.flush(g, &stream)
		}
	}
}

// flush asks a stream's holders for what they have, or seals it if none can have more. A timeout never seals:
// a holder counts as drained only on its own word, or when its disk is retired.
func (s *Server) flush(g *group, stream *state.Stream) {
	open := false
	for i, holder := range stream.Holders {
		if stream.Drained&(1<<i) == 0 && !s.Table.Retired(holder) {
			open = true
			s.Links.Send(holder.Node, leftover.NewFlush(g.Group, stream, i))
		}
	}
	if open || !g.QuorumInReach() {
		return
	}
	if d, why := g.begin(changeKeys); why == nil {
		d.CutShort(stream, "")
		s.write(g, d, nil)
	}
}

// awaitLeftovers has an export wait a while for the leftover writes that were answered as saved. It names a node that has yet to bring its own.
func (s *Server) awaitLeftovers(g *group, c *route.Call) (unheard string, _ verdict) {
	if g.Header.Level != call.Causal || mutant.On("an export passes over leftover writes") {
		return "", goOn
	}
	unheard, holder := state.UnheardHolder(g.Keys(), s.Links.Name, s.Table.Retired)
	if unheard == "" {
		return "", goOn
	}
	if s.flushStreams(g, true); !s.Health.Up(holder) || s.Now()-c.Arrived > min(c.Timeout, maxWait)/2 {
		return unheard, goOn
	}
	s.wait(g, c, forLeftovers)
	return "", stop
}

// awaitStream lets a call go on if the owner holds the writes that a site of the fifth release had answered before it forwarded the call.
func (s *Server) awaitStream(g *group, c *route.Call) verdict {
	if c.Causal.Follows.At == 0 {
		return goOn
	}
	stream, open := state.StreamByID(g.Keys(), c.Causal.Follows.Stream)
	if !open || stream.Position >= c.Causal.Follows.At {
		return goOn
	}
	s.flushStreams(g, true)
	s.wait(g, c, forSession)
	return stop
}

// checkExpiry turns away a write that such a site may have taken back and run itself.
func (s *Server) checkExpiry(g *group, c *route.Call) verdict {
	if !c.Causal.Expiry.Passed(g.Header.Epoch, g.Age()) {
		return goOn
	}
	// A bid runs on the last owner's state, and that may hold nothing from after the expiry.
	if !g.Owns() && !c.Causal.Expiry.Passed(g.Header.Epoch-1, g.Header.Requests.Age) {
		return goOn
	}
	a := s.answer(g)
	a.Outcome = route.Expired
	s.replyAfterRead(g, c, core.Committed, a)
	return stop
}
