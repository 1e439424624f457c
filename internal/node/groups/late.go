package groups

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// mergeLate commits a stream's next writes, which are of another version than the group, and then serves their push again.
// Other writes go on meanwhile. Only an earlier release can have left such writes.
func (s *Server) mergeLate(g *group, c *route.Call, p *copies.Push, writes []state.Write) {
	id, from := p.Stream, writes[0].Position
	job, refusal := s.Invoker.PrepareLate(g.Group, &g.Header, g.Keys(), &writes[0])
	if refusal != nil {
		s.Router.Answer(c, refusal)
		return
	}
	if job.Outdated {
		if !slices.Contains(g.late, id) { // or the stream and the migration would each wait for the other
			g.late = append(g.late, id)
		}
		s.migrate(g, c, job)
		return
	}
	version := s.VersionOf(g.Group)
	if stall, resting := state.Resting(g.Keys(), id, version, s.Health.Time().UnixMilli()); resting {
		s.Router.Answer(c, route.Refusal(call.FunctionError, "%s", stall.Cause))
		return
	}
	s.translate(g, c, job, writes, func(t *translation) {
		d := g.Draft()
		stream, open := state.StreamByID(d, id)
		switch {
		case !open || stream.Position+1 != from:
		case t.err != nil: // the writes stay with their holders, which push them again
			s.stall(g, d, &stream, version, t.err)
			s.Router.Answer(c, &route.Answer{Err: t.err})
			return
		case t.doubt != "":
			s.cutShort(g, d, &stream, p, t.doubt)
		default:
			stream.Position = t.merge(d)
			d.SetStream(&stream)
			s.write(g, d, nil)
		}
		s.serveNext(c)
	})
}

// translation is what a migration makes of some late writes: its own failure, a reason why they can't be merged, or their merge.
type translation struct {
	err   *call.Error
	doubt string
	merge func(*state.Draft) (through uint64)
}

// translate runs a migration's job for the first of some late writes. If they still fit the group once the owner is free to write,
// it calls done, and otherwise it serves the call again.
func (s *Server) translate(g *group, c *route.Call, job *invoke.Job, writes []state.Write, done func(*translation)) {
	const cause = "it or a write before it ran under the code from before a migration, and "
	late := state.NewLate(g.Draft(), writes, s.Health.Time().UnixMilli())
	if late.Overwrites {
		done(&translation{doubt: cause + "changes a number other than by adding to it"})
		return
	}
	s.hold(c, maxWait)
	g.Pins++
	s.Invoker.Translate(job, late, func(before, after *function.Outcome, err *call.Error) {
		g.Pins--
		s.betweenRuns(g, func() {
			switch {
			case !g.Owns() || !late.Fits(g.Draft()):
				s.serveAgain(c)
			case err != nil:
				done(&translation{err: err})
			case late.Doubt(before, after) != "":
				done(&translation{doubt: cause + late.Doubt(before, after)})
			default:
				done(&translation{merge: func(d *state.Draft) uint64 {
					return late.Merge(d, before.Effects, after.Effects, s.Health.Time().UnixMilli())
				}})
			}
		})
	})
}

// stall lists a stream among the group's failures, unless the cause is the node's.
func (s *Server) stall(g *group, d *state.Draft, stream *state.Stream, version uint64, err *call.Error) {
	if err.Code == call.Overloaded || mutant.On("stalled stream goes unlisted") {
		return
	}
	what := "the migration of earlier code's writes at " + s.Links.Name(stream.Holders[0].Node)
	s.Failures.Report(g.Group, function.MigrateMethod, what, d.Stall(stream, failures.Cause(err), version, s.Health.Time().UnixMilli()))
	s.write(g, d, nil)
}
