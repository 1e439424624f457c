package groups

import (
	"encoding/json"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

func (s *Server) inspect(g *group, c *route.Call) {
	h := &g.Header
	info := service.GroupInfo{
		Consistency: h.Level, Owner: s.Links.Name(s.Self), Moves: uint64(h.Moves), Bytes: h.Bytes,
		Epoch: h.Epoch, Version: h.Version, Records: int64(h.Requests.Count), RecentMoves: []service.Move{},
		Waiting: s.outbox.Describe(g.Group, state.WaitingMessages(h, g.Keys())),
	}
	voters := h.Config.AllVoters()
	if slices.Contains(h.Config.Next(), g.ID) {
		voters = h.Config.Next()
	} else if slices.Contains(h.Config.Voters, g.ID) {
		voters = h.Config.Voters
	}
	// A voter whose disk is gone is no replica.
	info.Replicas, info.Copies = s.names(state.Nodes(slices.DeleteFunc(slices.Clone(voters), g.Gone))), s.names(g.Copies())
	if b := h.Config.Backstop; b.Node != 0 && !g.Gone(b) {
		info.Backstop = s.Links.Name(b.Node)
	}
	for _, m := range state.Moves(h, g.Keys()) {
		info.RecentMoves = append(info.RecentMoves, s.Moves.Describe(g.Group, m))
	}
	slices.SortStableFunc(info.RecentMoves, func(a, b service.Move) int { return a.At.Compare(b.At) })
	a := s.answer(g)
	a.Result, _ = json.Marshal(info) // has nothing that could fail
	s.replyAfterRead(g, c, core.Linearizable, a)
}

func (s *Server) names(nodes []member.ID) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = s.Links.Name(node)
	}
	return names
}

// delete marks the group as ended. Its voters delete themselves once the directory knows.
func (s *Server) delete(g *group, c *route.Call) {
	if v := s.admit(g, c, changeKeys); v == stop {
		return
	}
	owes, stuck := state.OwesMessages(g.Keys())
	if owes {
		s.Router.Answer(c, route.NotNow(call.Conflict, "%q has messages that are yet to be delivered, or requests yet to be tried; `tagalong failed` lists any that have failed", g.Group))
		return
	}
	buried := state.BarrierOf(g.Keys()) == state.Barrier{Version: c.Began, Imported: true} // a restore's counts have been in a directory before
	if !buried && !state.RemainsFit(g.Keys()) {
		s.beginShedding(g)
		s.Router.Answer(c, route.Refusal(call.Conflict, "%q has over %d MiB of message counts, which is too much to leave in the directory. It forgets the idle ones within minutes: try again then", g.Group, state.MaxRemainsBytes>>20))
		return
	}
	s.Failures.ReportDropped(g.Group, stuck)
	s.markDeleted(g)
	c.Tainted = true
	s.publish(g, func(ok bool) { s.settle(g, c, ok, route.Ended(c.Group)) })
}

func (s *Server) markDeleted(g *group) {
	d := g.admitted(changeKeys)
	d.Header.Deleted, d.Header.Wake, d.Cause.Method = true, 0, state.DeleteMethod
	s.write(g, d, nil)
	s.Moves.TellSites(g.Replica, parts.RouteOf(g.Replica))
}

func (s *Server) holdMessages(g *group, c *route.Call, hold *route.Holding) {
	if v := s.admitOnce(g, c); v == stop {
		return
	}
	d := g.admitted(changeKeys)
	if hold.Millis == 0 {
		d.HoldMessages(0, c.Restores)
	} else if until := s.Time.Now().UnixMilli() + hold.Millis; !hold.AtLeast || !state.MessagesHeld(d, until) {
		d.HoldMessages(until, c.Restores)
	}
	if life, found := state.LifeOf(d); found && c.Restores && hold.Millis == 0 && state.BarrierOf(d).Imported {
		life.Began = 0 // so it counts from now, however long the restore has taken
		d.SetLife(life)
	}
	if c.Restores {
		s.raiseBarrier(d.Draft, state.Barrier{Version: c.Began})
	}
	var result []byte
	if c.Restores && g.Header.WrittenAt != 0 {
		result = wire.Encode(&route.Held{WrittenAt: g.Header.WrittenAt})
	}
	// Recorded, or a late copy of this call could undo the release that followed it.
	d.Record(c.ID, state.Record{Digest: state.Digest("", nil), Result: result})
	s.commit(g, c, d, func(a *route.Answer) { a.Result = result })
}

// move serves an operator's request. The call follows the group, and the target answers it.
func (s *Server) move(g *group, c *route.Call, destination *route.Destination) {
	to := destination.Node
	switch {
	case g.Reconfiguring() || !g.Header.Config.Has(g.ID):
		g.Read(core.Committed, func(bool) {}) // somebody waits now, so the change must not go on lazily
		s.wait(g, c, forVoters)
	case to == s.Self:
		g.moves.Pin(s.Now())
		s.replyAfterRead(g, c, core.Linearizable, s.answer(g))
	case c.Tainted && s.Moves.JustArrived(&g.moves):
		// Another move has overtaken this one. It is answered first, or the two would chase each other.
		s.wait(g, c, forOtherMove)
	case !g.QuorumInReach():
		s.Router.Answer(c, s.noQuorum(g))
	case !s.Health.Up(to) || s.Catalog.Member(to) == nil:
		s.Router.Answer(c, route.NotNow(call.NoQuorum, "%s is out of reach of the owner, %s", s.Links.Name(to), s.Links.Name(s.Self)))
	case s.askDirectly(c):
	default:
		voters := s.Moves.VotersLedBy(&g.moves, to)
		if voters == nil {
			s.Router.Answer(c, route.NotNow(call.Conflict, "%s can't become a voter of %q now", s.Links.Name(to), g.Group))
			return
		}
		g.moves.Pin(s.Now())
		s.hold(c, min(c.Timeout, call.DefaultTimeout))
		g.Reconfigure(voters, "asked for", true, func(ok bool) {
			if c.Tainted = true; ok {
				c.Timeout, c.Arrived = c.Timeout-(s.Now()-c.Arrived), s.Now()
				s.serveAgain(c)
			} else {
				s.Router.Answer(c, route.NotNow(call.NoQuorum, "%s did not take the group over", s.Links.Name(to)))
			}
		})
	}
}

// recall tells a receiver whether it may forget this group.
func (s *Server) recall(g *group, c *route.Call, r *route.Recalling) {
	a := s.answer(g)
	if !state.HasHeard(g.Keys(), state.Group(c.Caller.ID), r.Through) {
		a.Err = call.Errorf(call.Conflict, "%q may send that message again", g.Group)
	}
	s.replyFromRecords(g, c, a)
}
