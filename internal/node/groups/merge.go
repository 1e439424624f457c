package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// rerunsAtOnce bounds the calls that one commit of a push runs, so that other groups' calls needn't wait long.
const rerunsAtOnce = 64

// merge is one commit's worth of a push.
type merge struct {
	*state.Draft
	stream state.Stream
	began  uint64 // the stream's position
	now    int64
	reruns int
	labour int
}

func (s *Server) beginMerge(g *group, id uint64) (m merge, open bool) {
	m = merge{Draft: g.Draft(), now: s.Health.Time().UnixMilli()}
	if !mutant.On("a new owner merges by its own clock") {
		m.now = g.Header.Now(m.now)
	}
	m.stream, open = state.StreamByID(m.Draft, id)
	m.began, m.KeepsSteps = m.stream.Position, s.feeder.Feeds(g.Replica)
	return m, open
}

// push commits a site's writes in order.
func (s *Server) push(g *group, c *route.Call, p *copies.Push) {
	if !s.mayWrite(g, c) {
		return
	}
	m, open := s.beginMerge(g, p.Stream)
	if !open || m.stream.Nonce != p.Nonce && !mutant.On("stream is known by its number alone") {
		s.pushToSealed(g, c, p)
		return
	}
	for i := range p.Writes {
		w := &p.Writes[i]
		if w.Position != m.stream.Position+1 && (!mutant.On("owner commits past a gap") || w.Position <= m.stream.Position) {
			continue
		}
		if m.labour += m.Labour(&m.stream, w); m.labour > state.MaxLabour && m.stream.Position > m.began {
			s.commitPart(g, c, &m)
			return
		}
		m.stop(w)
		if alone := s.mergeNext(g, c, &m, p, i); alone != nil && m.stream.Position == m.began {
			alone()
			return
		} else if alone != nil {
			s.commitPart(g, c, &m)
			return
		}
	}
	s.endPush(g, c, &m, p)
}

// mergeNext merges a push's i-th write, which is its stream's next. If that needs a commit of its own, it gives the work instead.
func (s *Server) mergeNext(g *group, c *route.Call, m *merge, p *copies.Push, i int) (alone func()) {
	w := &p.Writes[i]
	w.From = p.Stream
	outlived, doubted := m.Outlived(&m.stream, w), m.stream.Doubts(w)
	if (outlived || doubted) && m.Repeats(w) {
		outlived, doubted = false, false
	}
	switch s.oweSkipped(g, m, w); {
	case outlived:
		return func() {
			s.cutShort(g, g.Draft(), &m.stream, p, "its site was out for so long that the group had to forget requests which the site had not seen")
			s.serveNext(c)
		}
	case m.Conflicts(w):
		s.logKept(g, w, m.MergeRefusal(&m.stream, w, "its site was cut off, and another call has used its request ID", m.now))
		return nil
	case m.LacksValuesFor(&m.stream, w):
		s.logKept(g, w, m.MergeRefusal(&m.stream, w, "its site was cut off, and more values have expired since than the group can retain", m.now))
		return nil
	case s.Invoker.Crosses(g.Group, &m.Header, m.Draft, w):
		return func() { s.mergeLate(g, c, p, p.Writes[i:]) }
	case s.Invoker.Overtaken(g.Group, &m.Header, w) && !m.Repeats(w):
		return s.rerunAsPresent(g, c, m, w)
	case doubted:
		return s.rerun(g, c, m, w)
	}
	if m.Header.FunctionVersion == 0 {
		m.KeepFormer(w.Record.FunctionVersion)
	}
	s.feeder.Leap(g.Replica, m.Draft)
	m.stream.Pass(w, m.Merge(w, m.now) || m.RanAlike(w))
	return nil
}

// rerun is mergeNext for a write that may have read what doesn't count.
func (s *Server) rerun(g *group, c *route.Call, m *merge, w *state.Write) (alone func()) {
	job, refusal := s.Invoker.PrepareRerun(g.Group, w)
	if refusal != nil || m.reruns == rerunsAtOnce {
		return func() { s.Router.Answer(c, refusal) }
	}
	m.reruns++
	outcome, finished := s.Invoker.Try(job, m.ViewFor(w))
	switch {
	case !finished:
		job.Then = func(outcome function.Outcome) {
			if s.answerIfSwamped(c, &outcome) {
				return
			}
			m, _ := s.beginMerge(g, m.stream.ID) // no write has come between
			m.stop(w)
			s.mergeRerun(g, &m, w, job, &outcome)
			s.commitPart(g, c, &m)
		}
		return func() { s.runSlowly(g, c, job) }
	case swamped(&outcome):
		return func() { s.answerIfSwamped(c, &outcome) }
	}
	s.mergeRerun(g, m, w, job, &outcome)
	return nil
}

// swamped is true of a run that failed for the node's own trouble, and says nothing of the call.
func swamped(outcome *function.Outcome) bool {
	return outcome.Err != nil && outcome.Err.Code == call.Overloaded && !outcome.Overran
}

func (s *Server) answerIfSwamped(c *route.Call, outcome *function.Outcome) bool {
	if swamped(outcome) {
		s.Router.Answer(c, &route.Answer{Err: outcome.Err})
	}
	return swamped(outcome)
}

func (s *Server) mergeRerun(g *group, m *merge, w *state.Write, job *invoke.Job, outcome *function.Outcome) {
	if outcome.Err != nil {
		cause := "its site ran it after a write whose run there doesn't count, and it is now refused: " + failures.Cause(outcome.Err)
		s.logKept(g, w, m.MergeRefusal(&m.stream, w, cause, m.now))
		return
	}
	if w.Run.Leapt > 0 {
		outcome.Effects = copies.MoveEndsOfRerun(outcome.Effects, m.ViewFor(w), w.Run.Leapt)
	}
	m.MergeRerun(&m.stream, w, s.asRun(g, w, job, outcome), m.now)
}

// asRun gives a site's write as this node has just run it.
func (s *Server) asRun(g *group, w *state.Write, job *invoke.Job, outcome *function.Outcome) *state.Write {
	return &state.Write{ID: w.ID, Effects: outcome.Effects, Run: state.Run{Method: w.Run.Method, Caller: w.Run.Caller}, Record: state.Record{
		Digest: w.Record.Digest, Player: w.Record.Player, Node: s.Self, Epoch: g.Header.Epoch, FunctionVersion: job.Version, Result: outcome.Result,
	}}
}

// commitPart commits the first of a push's writes, and then serves it again.
func (s *Server) commitPart(g *group, c *route.Call, m *merge) {
	m.SetStream(&m.stream)
	s.hold(c, maxWait)
	s.write(g, m.Draft, func(bool) { s.serveNext(c) })
}

// endPush commits the last of a push's writes, and answers it.
func (s *Server) endPush(g *group, c *route.Call, m *merge, p *copies.Push) {
	stream := &m.stream
	drained := p.Final && stream.Position >= p.Through
	for i, holder := range stream.Holders {
		if drained && holder.Node == c.Entry {
			stream.Drained |= 1 << i
		}
	}
	// A site syncs each write before it answers. So it knows the last that counts, unless it may have started since from an old copy of its disk.
	sealed := drained && (stream.Lineage != 0 && p.Lineage == stream.Lineage || mutant.On("a restarted site knows its last write") && stream.Holders[0].Node == c.Entry)
	if sealed {
		m.Seal(stream.ID)
	} else {
		m.SetStream(stream)
	}
	m.Forget(m.now)
	pushed := func(a *route.Answer) { a.Result = wire.Encode(&copies.Pushed{Position: stream.Position}) }
	if c.Lazy && !g.watched() && len(g.waiting)+len(g.released) == 0 {
		s.write(g, m.Draft, nil)
		a := s.answer(g)
		pushed(a)
		g.ReadLazily(core.Committed, func(ok bool) { s.settle(g, c, ok, a) })
	} else {
		s.commit(g, c, m.Draft, pushed)
	}
	if p.Final && !sealed {
		s.flush(g, stream, false)
	}
	if merged := stream.Position > m.began; sealed || merged {
		s.pursueMigration(g, merged)
	}
	// A call that waited for these writes can share their commit.
	if stream.Position > m.began || sealed {
		s.resume(g)
	}
	if len(p.Writes) > 0 && g.Owns() {
		s.Moves.NoteCall(&g.moves, c)
	}
}
