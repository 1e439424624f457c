package groups

import (
	"fmt"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Every write of an owner passes one gate. Server.write takes only a draft, and only this file makes one.
//
// The gate has two parts. obstacle says what is never allowed, whoever asks: a write by a voter that doesn't own the group, to a group
// that is deleted or half imported, or beneath a slow write that has read the keys. A new rule of that kind is one more case there.
// admit adds what is merely unwise for a call: to pass earlier calls, or to pile up writes that can't commit.
//
// Work that no call waits for asks begin, and is left for the group's next wake if there is an obstacle.
// A call asks admit, does its checks and its run, and then takes its draft from admitted.

// A draft is a write that the gate has let begin.
type draft struct{ *state.Draft }

// A purpose says which of the usual obstacles a write may pass.
type purpose struct{ besideSlowWrite, duringImport, afterDelete bool }

var (
	changeKeys    = purpose{}
	changeHeader  = purpose{besideSlowWrite: true, duringImport: true, afterDelete: true}
	installImport = purpose{duringImport: true}
	tidyCounts    = purpose{afterDelete: true} // which a deleted group leaves in the directory
)

// obstacle says why a write can't begin now, or gives nil.
func (g *group) obstacle(p purpose) *reason {
	switch {
	case !g.MayWrite():
		return forOwner
	case g.Header.Deleted && !p.afterDelete:
		return forDeletion
	case g.Header.Importing && !p.duringImport:
		return forImport
	case g.running && !p.besideSlowWrite:
		return forSlowWrite
	}
	return nil
}

// begin gives a draft on the group's newest state, or the reason why there can be none now.
func (g *group) begin(p purpose) (draft, *reason) {
	if why := g.obstacle(p); why != nil {
		return draft{}, why
	}
	return draft{g.Draft()}, nil
}

// admit lets a call go on to write, or else answers it or has it wait.
func (s *Server) admit(g *group, c *route.Call, p purpose) verdict {
	why := g.obstacle(p)
	passesOthers := !p.besideSlowWrite && len(g.released) > 0 && c != s.resumed && c.Op == route.Invoke
	switch {
	case why != nil:
		s.wait(g, c, why)
	case passesOthers:
		s.wait(g, c, forEarlierCalls)
	case s.lacksTenure(g):
		s.Router.Answer(c, s.noQuorum(g))
	case !g.QuorumInReach():
		g.Yield()
		s.Router.Answer(c, s.noQuorum(g))
	case g.Congested():
		s.wait(g, c, forReplicas)
	default:
		return goOn
	}
	return stop
}

// admitted gives the draft of a call that admit has let in. Nothing can have come in its way: it has not left the turn since,
// or only as the slow write, which holds the others back and starts again if the group has changed.
func (g *group) admitted(p purpose) draft {
	if why := g.obstacle(p); why != nil && !mutant.Any() {
		panic(fmt.Sprintf("a write to %q has not waited for %s", g.Group, why.what))
	}
	return draft{g.Draft()}
}
