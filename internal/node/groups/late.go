package groups

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// mergeLate commits a stream's next writes, which are of another version than the group, and then serves their push again.
// Other writes go on meanwhile. Only an earlier release can have left such writes.
func (s *Server) mergeLate(g *group, c *route.Call, id uint64, writes []state.Write) {
	job, refusal := s.invoker.PrepareLate(g.Group, &g.Header, g.Keys(), &writes[0])
	if refusal != nil {
		s.router.Answer(c, refusal)
		return
	}
	if job.Outdated {
		if !slices.Contains(g.late, id) { // or the stream and the migration would each wait for the other
			g.late = append(g.late, id)
		}
		s.migrate(g, c, job)
		return
	}
	version := s.versionOf(g.Group)
	if stall, resting := state.Resting(g.Keys(), id, version, s.Health.Time().UnixMilli()); resting {
		s.router.Answer(c, route.Refusal(call.FunctionError, "%s", stall.Cause))
		return
	}
	late := state.NewLate(g.Draft(), writes, s.Health.Time().UnixMilli())
	s.hold(c, maxWait)
	g.Pins++
	s.invoker.Translate(job, late, func(before, after []function.Effect, err *call.Error) {
		g.Pins--
		if err != nil { // the writes stay with their holders, which push them again
			s.betweenRuns(g, func() { s.stall(g, id, late, version, err) })
			s.router.Answer(c, &route.Answer{Err: err})
			return
		}
		if g.Owns() {
			d := g.Draft()
			if stream, open := state.StreamByID(d, id); open && late.Fits(d, &stream) {
				late.Merge(d, &stream, before, after, s.Health.Time().UnixMilli())
				g.Write(d.Header, d.Changes(), nil)
				if slices.ContainsFunc(after, isSend) || slices.ContainsFunc(writes, sends) {
					s.deliver(g)
				}
			}
		}
		s.Serve(c)
	})
}

// stall lists a stream among the group's failures, unless the cause is the node's or has passed.
func (s *Server) stall(g *group, id uint64, late *state.Late, version uint64, err *call.Error) {
	if !g.Owns() || err.Code == call.Overloaded || mutant.On("stalled stream goes unlisted") {
		return
	}
	d := g.Draft()
	if stream, open := state.StreamByID(d, id); open && late.Fits(d, &stream) {
		what := "the migration of earlier code's writes at " + s.Links.Name(stream.Holders[0].Node)
		s.logFailure(g.Group, function.MigrateMethod, what, d.Stall(&stream, cmp.Or(err.Detail, string(err.Code)), version, s.Health.Time().UnixMilli()))
		g.Write(d.Header, d.Changes(), nil)
	}
}

func sends(w state.Write) bool { return slices.ContainsFunc(w.Effects, isSend) }
