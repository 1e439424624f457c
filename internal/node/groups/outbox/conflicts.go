package outbox

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
)

// A service answers 409 to the repeat of a request that it still works on. That says nothing of the outcome, and looks like any other 409.
// So one ends a request only if it answers what is surely the first attempt, or once it has lasted.

const conflictLasts = time.Minute

// NoteRequests is told of each draft that an owner writes.
func (g *Group) NoteRequests(d *state.Draft) {
	for key := range d.AwaitedRequests() {
		if g.untried == nil {
			g.untried = map[string]bool{}
		}
		g.untried[key] = true
	}
}

func (g *Group) takeUntried(a state.Attempt) (untried bool) {
	if len(g.untried) > 0 {
		untried = g.untried[a.Key()]
		delete(g.untried, a.Key())
	}
	return untried
}

// mayMeetItself reports whether a 409 may be due to an earlier attempt.
func (p *posting) mayMeetItself(a *route.Answer) bool {
	failure := p.batch[0].OutboxMessage.Failure
	lasted := failure != nil && failure.Cause == outbound.Answered(statusConflict) && failure.Backoff() >= conflictLasts.Milliseconds()
	return (!p.first || a.Unanswered) && !lasted && !mutant.On("a conflict with an earlier attempt ends a request")
}

const statusConflict = 409 // the node may not import net/http
