package groups

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const maxDeliveries = 32 // to different groups at once, from one

// deliver sends each receiver the group's next letter for it, once that is committed.
func (s *Server) deliver(g *group) {
	receivers := state.Receivers(g.Keys(), maxDeliveries)
	if len(receivers) == 0 || state.LettersHeld(g.Keys(), s.Time().UnixMilli()) {
		return
	}
	for _, to := range receivers {
		if len(g.delivering) >= maxDeliveries || slices.Contains(g.delivering, to) {
			continue
		}
		letter := &state.Letters(g.Keys(), to, 1)[0]
		g.delivering = append(g.delivering, to)
		g.Pins++
		finish := func(delivered bool) {
			g.Pins--
			g.delivering = slices.DeleteFunc(g.delivering, func(other state.Group) bool { return other == to })
			// Otherwise the group's next wake sends it again, and the receiver knows it by its number.
			if delivered && g.Owns() && !g.running {
				d := g.Draft()
				d.Delivered(letter)
				g.Write(d.Header, d.Changes(), nil)
				s.deliver(g)
			}
		}
		s.whenCommitted(g, mutant.On("send an uncommitted letter"), func(ok bool) {
			if ok {
				s.post(g.Group, letter, finish)
			} else {
				finish(false)
			}
		})
	}
}

// post calls a letter's receiver. A letter that no method can take is dropped, or it would block those behind it.
func (s *Server) post(from state.Group, letter *state.Letter, done func(delivered bool)) {
	drop := func(cause *call.Error) {
		s.Log.Warn("dropping a message", "from", string(from), "to", string(letter.To), "cause", cause.Detail)
		done(true)
	}
	to, caller := letter.To.Public(), call.Caller{Kind: call.FromGroup, ID: string(from)}
	send := func() {
		d := s.catalog.Current(to.Function)
		c := &route.Call{
			Group: letter.To, Op: route.Deliver, Method: letter.Method, Argument: letter.Argument,
			Caller: caller, Count: letter.Number, FunctionVersion: d.Version,
		}
		s.router.Send(c, route.Options{Create: d.Manifest.Level}, func(a *route.Answer) {
			if a.Err != nil && a.Err.Code == call.NotFound {
				drop(a.Err)
			} else {
				done(a.Err == nil)
			}
		})
	}
	s.invoker.Resolve(to, letter.Method, caller, call.DefaultTimeout, func(err *call.Error) {
		switch {
		case err == nil:
			send()
		case err.Code == call.NotFound || err.Code == call.BadRequest || err.Code == call.TooLarge:
			drop(err)
		default:
			done(false)
		}
	})
}
