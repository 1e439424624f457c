package groups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// hearSitesWithin is how long a refusal waits for sites that seem to be up.
const hearSitesWithin = 500 * time.Millisecond

// checkRefusal gives the error of a write that a site may have run and not yet brought, or nil if the call waits for the sites' word.
// Without that word the outcome is unknown.
func (s *Server) checkRefusal(g *group, c *route.Call, job *invoke.Job, err *call.Error) *call.Error {
	// One that was given up waits for the sites behind its fence.
	if g.Header.Level != call.Causal || !job.Write || !c.UsedID || c.Order.GivenUp || c.Order.ProgramsID() || err.MaybeApplied || !s.everSavedLocally(g) ||
		mutant.On("an owner denies a write that a site may hold") {
		return err
	}
	ga, now := s.gatheringFor(g, c), s.Now()
	unheard := slices.DeleteFunc(state.Streams(g.Keys()), func(stream state.Stream) bool {
		silent, _ := s.silentHolders(ga, &stream)
		return stream.ID > ga.seq || len(silent) == 0
	})
	absent := slices.ContainsFunc(unheard, func(stream state.Stream) bool { return s.Down(stream.Holders[0].Node) })
	if len(unheard) > 0 && !absent && g.Owns() && now-ga.began < min(c.Timeout/2, hearSitesWithin) { // a bid can't wait
		if now >= ga.askAt {
			ga.askAt = now + askEvery
			for i := range unheard {
				s.askHolders(g, &unheard[i], copies.Asking{Urgent: true, Round: c.Number})
			}
		}
		s.wait(g, c, forHolder.at(s.Links.Name(unheard[0].Holders[0].Node)))
		return nil
	}
	if delete(s.gatherings, c.Number); len(unheard) > 0 {
		err = new(*err) // others may hold the same error
		err.MaybeApplied = true
	}
	return err
}

func (s *Server) everSavedLocally(g *group) bool {
	return slices.ContainsFunc(s.Catalog.Versions(g.Group.Public().Function), func(d function.Deployment) bool { return d.Manifest.LocalWrites })
}
