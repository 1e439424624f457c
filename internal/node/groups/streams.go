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

const (
	tidyEvery = 10 * time.Second // how often an owner asks whether each stream's site is still there
	seenStep  = 20_000           // a stream's Seen is rewritten when it has moved this many milliseconds
)

// subscribe feeds a copy, and proves to it how fresh the group's state is.
func (s *Server) subscribe(g *group, c *route.Call, sub *copies.Subscription) {
	if !s.meetsPast(g, c) {
		return
	}
	closed := false
	if g.Header.Level == call.Causal {
		opening := sub.Stream != nil && sub.Stream.ID == 0
		s.pursueMigration(g, opening)
		if closed = opening && !s.opensStreams(g); !closed && g.freeToWrite() {
			if s.noteSkipped(g); sub.Stream != nil {
				s.noteStream(g, sub.Stream)
			}
			s.tidyStreams(g)
		}
	}
	a := s.answer(g)
	if closed {
		a.Result = []byte(copies.Closed)
	}
	if mutant.On("proof without confirmation") {
		sub.Freshness = time.Duration(core.Committed)
	} else if g.Header.Level == call.Bounded {
		sub.Freshness = s.Health.MaxAge(sub.Freshness, c.Sent)
	}
	read := g.Read
	if c.Lazy {
		read = g.ReadLazily
	}
	read(core.Freshness(max(sub.Freshness, 1)), func(ok bool) {
		// An owner that has handed off can feed no copy, so it passes the call on. Only a wrong guess asks for a strict group's.
		if ok = ok && g.Owns(); ok && (g.Header.Level != call.Strict || mutant.On("a copy keeps the level that was guessed")) {
			g.Subscribe(c.Entry, sub.Position, sub.Base, g.Header.Level == call.Bounded)
		}
		s.settle(g, c, ok, a)
	})
}

// noteStream opens a site's stream, or records what the site has seen and renews its lease.
func (s *Server) noteStream(g *group, theirs *state.Stream) {
	d := g.Draft()
	if theirs.ID == 0 {
		if len(theirs.Holders) > 0 && !slices.ContainsFunc(state.Streams(d), func(open state.Stream) bool { return open.Nonce == theirs.Nonce }) {
			stream := state.Stream{ID: g.Header.Position.Seq + 1, Nonce: theirs.Nonce, Holders: theirs.Holders, Lineage: theirs.Lineage}
			s.renewLease(g, &stream, theirs.Lease)
			d.Open(&stream, s.VersionOf(g.Group))
		}
	} else if stream, open := state.StreamByID(d, theirs.ID); open {
		renewed, recruited := s.renewLease(g, &stream, theirs.Lease), stream.Recruit(theirs)
		if theirs.Seen > stream.Seen+seenStep || stream.Seen < g.mustBeSeen && theirs.Seen >= g.mustBeSeen {
			stream.Seen, stream.Heard = theirs.Seen, g.Header.Version
			d.SetStream(&stream)
			d.ForgetFormer()
		} else if renewed || recruited {
			d.SetStream(&stream)
		}
	}
	if len(d.Changes()) > 0 {
		s.write(g, d, nil)
	} else {
		s.Table.ReleaseDraft(d)
	}
}

func (s *Server) tidyStreams(g *group) {
	if now := s.Now(); now >= g.tidyAt {
		g.tidyAt = now + tidyEvery
		for _, stream := range state.Streams(g.Keys()) {
			s.flush(g, &stream, false)
		}
	}
}

func (s *Server) flush(g *group, stream *state.Stream, urgent bool) {
	s.askHolders(g, stream, copies.Asking{Urgent: urgent})
}

// askHolders asks a stream's holders for what they have, or seals it if none can have more. A timeout never seals:
// a holder counts as drained only on its own word, or when its disk is retired.
func (s *Server) askHolders(g *group, stream *state.Stream, asking copies.Asking) {
	drained := func(i int) bool { return s.drained(stream, i) }
	open := false
	for i, holder := range stream.Holders {
		if drained(i) {
			continue
		}
		if open = true; i == 0 || asking.Urgent || drained(0) {
			s.Links.Post(holder.Node, copies.NewFlush(g.Group, stream, i, asking), !asking.Urgent)
		}
	}
	if (!open || mutant.On("seal before the buddies are drained") && drained(0)) && !g.running {
		d := g.Draft()
		d.SealShort(stream)
		s.write(g, d, nil)
	}
}

// drained reports whether a stream's i-th holder will bring nothing more.
func (s *Server) drained(stream *state.Stream, i int) bool {
	return stream.Drained&(1<<i) != 0 || s.Table.Retired(stream.Holders[i])
}

// meetsPast reports whether the owner holds all that a causal call's client has seen. If not, the call waits for it, or is told that it is gone.
func (s *Server) meetsPast(g *group, c *route.Call) bool {
	standing, lagging := g.Header.Judge(&c.Past, g.Group, g.Keys(), state.StreamPosition{})
	if standing == state.Met {
		return c.Past.EndsSeen().Milli == 0 || s.meetsEnds(g, c)
	}
	if standing == state.Lost {
		a := s.answer(g)
		a.Token.Past = g.Header.Surviving(&c.Past, g.Keys())
		a.Err = call.Errorf(call.SessionLost, "this session has made or seen a write to %q that was lost with a disk, kept for an operator, or undone by a restore; "+
			"go on with the token of this reply, and send the writes that were saved only locally again", g.Group)
		s.replyAfterRead(g, c, core.Linearizable, a)
		return false
	}
	if now := s.Now(); now >= g.flushAt || !c.Held {
		g.flushAt = now + askEvery
		if lagging != nil {
			s.flush(g, lagging, true)
		}
		// If the client has seen a later state, this node is no longer the owner.
		g.Read(core.Linearizable, func(bool) {})
	}
	s.wait(g, c, forSession)
	return false
}

// meetsEnds is meetsPast for the keys that a session has seen end at a cut-off site. Once they are removed, the answer's token names that.
func (s *Server) meetsEnds(g *group, c *route.Call) bool {
	lacks := g.Header.LacksEnds(&c.Past, g.Keys(), s.Date())
	if lacks {
		s.wait(g, c, forEnds)
	}
	return !lacks
}
