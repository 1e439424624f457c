package groups

import (
	"tagalong/internal/node/route"
	"tagalong/internal/wire"
)

// operation serves one kind of call at a group's owner.
type operation func(*Server, *group, *route.Call)

// operations is filled at start, since its handlers refer back to it when they serve a call again.
var operations []operation

func init() {
	operations = []operation{
		route.Invoke:    (*Server).invoke,
		route.Deliver:   (*Server).invoke,
		route.Fire:      (*Server).invoke,
		route.Migrate:   (*Server).invoke,
		route.Seat:      (*Server).invoke,
		route.Attend:    withBody((*Server).hearRoll),
		route.Approach:  (*Server).approach,
		route.Touch:     (*Server).touch,
		route.Renumber:  withBody((*Server).renumber),
		route.Subscribe: withBody((*Server).subscribe),
		route.Push:      besideEnds(withBody((*Server).push)),
		route.HandIn:    withBody((*Server).handIn),
		route.Flush:     (*Server).flushSession,
		route.Inspect:   (*Server).inspect,
		route.Move:      withBody((*Server).move),
		route.Delete:    (*Server).delete,
		route.Remains:   (*Server).touch,
		route.End:       (*Server).end,
		route.Export:    withBody((*Server).export),
		route.Import:    dated((*Server).importArchive),
		route.Patch:     dated(withBody((*Server).patch)),
		route.Hold:      dated(withBody((*Server).holdMessages)),
		route.Recall:    withBody((*Server).recall),
		route.Review:    (*Server).review,

		route.DeliverBatch: withBody((*Server).deliverBatch),
		route.Charge:       withBody((*Server).charge),
		route.Request:      withBody(func(s *Server, g *group, c *route.Call, e *route.Errand) { s.outbox.SendOut(g.Replica, c, e) }),
	}
}

// withBody decodes a call's argument for its handler. No sound node sends one that is malformed, so that gets no answer.
func withBody[B any, P wire.Pointer[B]](serve func(*Server, *group, *route.Call, P)) operation {
	return func(s *Server, g *group, c *route.Call) {
		if body := P(new(B)); wire.Decode(c.Argument, body) == nil {
			serve(s, g, c, body)
		}
	}
}
