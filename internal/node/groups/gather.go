package groups

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// gatherWithin is how long an export waits for holders that seem to be up. It outlasts an attempt, and is well within the call's time.
const gatherWithin = 10 * time.Second

// A gathering has all the saved writes that a group's streams hold committed, before an export. The streams stay open.
type gathering struct {
	group        state.Group
	entry        member.ID
	seq          uint64 // later streams hold no write from before the call
	began, askAt time.Duration
	heard        map[holderOf]copies.Holding
}

type holderOf struct {
	stream uint64
	node   member.ID
}

// gatherings are known by the numbers of their calls, which all attempts share.
type gatherings map[uint64]*gathering

func (open gatherings) expire(now time.Duration) {
	maps.DeleteFunc(open, func(_ uint64, ga *gathering) bool { return now-ga.began > 2*gatherWithin })
}

func (s *Server) gatheringFor(g *group, c *route.Call) *gathering {
	ga := s.gatherings[c.Number]
	if ga == nil || ga.group != g.Group || ga.entry != c.Entry {
		ga = &gathering{group: g.Group, entry: c.Entry, seq: g.Header.Position.Seq, began: s.Now(), heard: map[holderOf]copies.Holding{}}
		s.gatherings[c.Number] = ga
	}
	return ga
}

func (s *Server) onHolding(from frames.Sender, h *copies.Holding) {
	if ga := s.gatherings[h.Round]; ga != nil && ga.group == h.Group {
		if _, known := ga.heard[holderOf{h.Stream, from.ID}]; !known { // a later answer would only ask for more
			ga.heard[holderOf{h.Stream, from.ID}] = *h
		}
	}
}

// gather reports whether an export may go on, and otherwise keeps its call. If it gives up on a node's writes, it names the node.
func (s *Server) gather(g *group, c *route.Call) (unheard member.ID, over bool) {
	streams := state.Streams(g.Keys())
	if len(streams) == 0 || mutant.On("export overlooks the sites' writes") {
		return 0, true
	}
	ga, now := s.gatheringFor(g, c), s.Now()
	var awaited member.ID
	asks, waited := now >= ga.askAt, now-ga.began
	for i := range streams {
		stream := &streams[i]
		if stream.ID > ga.seq {
			continue
		}
		silent, saved := s.silentHolders(ga, stream)
		// An absent site's writes that are on its own disk alone are worth a short wait, and so is any holder's return.
		inReach := slices.IndexFunc(silent, s.Health.Up)
		switch {
		case len(silent) == 0, saved && (inReach < 0 || waited > absentAfter):
			continue
		case waited > gatherWithin, waited > absentAfter && inReach < 0:
			unheard = silent[0]
			continue
		}
		if awaited = silent[max(inReach, 0)]; asks {
			s.askHolders(g, stream, copies.Asking{Urgent: true, Round: c.Number})
			for _, node := range silent {
				s.Health.Probe(node)
			}
		}
	}
	if awaited == 0 {
		delete(s.gatherings, c.Number)
		return unheard, true
	}
	if asks {
		ga.askAt = now + askEvery
	}
	s.wait(g, c, forHolder.at(s.Links.Name(awaited)))
	return 0, false
}

// silentHolders lists the nodes that may hold a write which has yet to commit, and reports whether no such write can have been saved.
// A saved write is at the site and at a buddy. So the site's word is enough, and so is that of all its buddies.
func (s *Server) silentHolders(ga *gathering, stream *state.Stream) (silent []member.ID, saved bool) {
	saved = true
	for i, holder := range stream.Holders {
		h, heard := ga.heard[holderOf{stream.ID, holder.Node}]
		brought := heard && h.Nonce == stream.Nonce && h.Through <= stream.Position
		switch {
		case brought && h.Last:
			return nil, true
		case brought, stream.Drained&(1<<i) != 0, s.handedOver(holder):
			continue
		case !s.Table.Retired(holder):
			silent = append(silent, holder.Node)
		}
		saved = saved && i == 0
	}
	return silent, saved
}

// handedOver reports whether a disk was removed after a drain, which ends only once all the writes on it have committed.
func (s *Server) handedOver(holder state.VoterID) bool {
	m := s.Catalog.Member(holder.Node)
	return m != nil && m.HandedOver != 0 && m.HandedOver == holder.Incarnation && !mutant.On("drained buddy counts as a lost disk")
}
