package groups

import (
	"encoding/json"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

func (s *Server) inspect(g *group, c *route.Call) {
	h := &g.Header
	info := service.GroupInfo{
		Consistency: h.Level, Owner: s.Links.Name(s.Self), Moves: uint64(h.Moves), Bytes: h.Bytes,
		Epoch: h.Epoch, Version: h.Version, Records: int64(h.Requests.Count), RecentMoves: []service.Move{},
	}
	voters := h.Config.Voters()
	if slices.Contains(h.Config.Next, g.ID) {
		voters = h.Config.Next
	} else if slices.Contains(h.Config.Seats, g.ID) {
		voters = h.Config.Seats
	}
	// A seat whose disk is gone is no replica.
	info.Replicas, info.Copies = s.names(state.Nodes(slices.DeleteFunc(slices.Clone(voters), g.Gone))), s.names(g.Copies())
	for _, m := range state.Moves(h, g.Keys()) {
		info.RecentMoves = append(info.RecentMoves, s.describe(g, m))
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

// delete marks the group as ended. Its seats delete themselves once the directory knows.
func (s *Server) delete(g *group, c *route.Call) {
	if !s.mayWrite(g, c) {
		return
	}
	if state.HasLetters(g.Keys()) {
		s.router.Answer(c, route.NotNow(call.Conflict, "%q has messages that are yet to be delivered; `tagalong failed` lists any that have failed", g.Group))
		return
	}
	if !s.closedFor(g, c) {
		return
	}
	d := g.Draft()
	d.Header.Deleted, d.Header.Wake = true, 0
	s.write(g, d, nil)
	s.tellSites(g, routeOf(g.Replica))
	c.Tainted = true
	s.publish(g, func(ok bool) { s.settle(g, c, ok, route.Ended(c.Group)) })
}

func (s *Server) holdLetters(g *group, c *route.Call, hold *route.Holding) {
	if !s.mayWrite(g, c) || s.answerRepeat(g, c, "", nil) {
		return
	}
	d := g.Draft()
	if hold.Millis == 0 {
		d.HoldLetters(0, c.Restores)
	} else {
		d.HoldLetters(s.Health.Time().UnixMilli()+hold.Millis, c.Restores)
	}
	if c.Restores {
		d.Raise(state.Barrier{Version: c.Began})
	}
	// Recorded, or a late copy of this call could undo the release that followed it.
	d.Record(c.ID, state.Record{Digest: state.Digest("", nil)})
	s.commit(g, c, d, nil)
}
