package groups

import (
	"math"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// verification checks a state against its checksum as the state is exported. An archive of damaged keys would look sound.
type verification struct {
	state.Summing
	want state.Checksum
}

// verify reads about as much as the part did, and all that is left before the last part leaves. If that is damaged, it answers the call.
func (s *Server) verify(g *group, c *route.Call, v *verification, keys state.Keys, part *state.Archive) bool {
	bytes := 2 * state.Size(part.Keys)
	if part.Next == "" {
		bytes = math.MaxInt
	}
	if !v.Advance(keys, bytes) || v.Sum == v.want || mutant.On("export isn't checked") {
		return true
	}
	g.Recheck()
	s.Router.Answer(c, route.Refusal(call.Timeout, "the replica of %q at %s is damaged, and is being replaced", g.Group, s.Links.Name(s.Self)))
	return false
}
