package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The messages of a batch run one by one, each as a call of its own. So they take turns with the node's other work, and share only their commit.

// batchFor is how long a batch may go on before its sender is told how far it has come.
const batchFor = 250 * time.Millisecond

func (s *Server) deliverBatch(g *group, c *route.Call, messages *route.OutboxMessages) {
	s.hold(c, 2*batchFor)
	s.deliverNext(c, &route.Batch{OutboxMessages: *messages, Under: g.Header.Position.Ballot, Bytes: len(c.Argument)})
}

func (s *Server) deliverNext(previous *route.Call, b *route.Batch) {
	c, next := *previous, &b.OutboxMessages[b.At]
	c.Op, c.Batch, c.OutboxMessage, c.Method, c.Argument = route.Deliver, b, next.OutboxMessage, next.Method, next.Argument
	s.Later(func() { s.Router.Groups.Serve(&c) })
}

// answerIfBrokenOff has a batch sent again if the runs that its next message follows may be lost, and reports whether it did.
func (s *Server) answerIfBrokenOff(g *group, c *route.Call) bool {
	if g.Owns() && g.Header.Position.Ballot == c.Batch.Under || mutant.On("a batch outlives its owner") {
		return false
	}
	s.Router.Answer(c, route.NotNow(call.NoQuorum, "%q has changed its owner", c.Group))
	return true
}

// commitMessage is commit for a message that has run.
func (s *Server) commitMessage(g *group, c *route.Call, d draft) {
	s.Moves.NoteCall(&g.moves, c)
	b := c.Batch
	if b == nil || int(b.At) == len(b.OutboxMessages)-1 || s.Now()-c.Arrived > batchFor {
		s.commit(g, c, d, func(a *route.Answer) { a.Result = outcomeOf(c, nil) })
		return
	}
	s.write(g, d, nil)
	b.At++
	s.deliverNext(c, b)
}

// fixedOutcome reports whether an attempt has an outcome already. In a batch, it goes on to the last that has.
// Nothing may run after that: this may be a late copy, whose other numbers have since been given to other messages.
func fixedOutcome(keys state.Keys, c *route.Call) (bounce *state.Bounce, fixed bool) {
	from := state.Group(c.Caller.ID)
	bounce, fixed = state.Outcome(keys, from, c.OutboxMessage.Number, c.OutboxMessage.Imported)
	for b := c.Batch; b != nil && fixed && bounce == nil && int(b.At) < len(b.OutboxMessages)-1; b.At++ {
		next, known := &b.OutboxMessages[b.At+1], false
		if bounce, known = state.Outcome(keys, from, next.Number, next.Imported); !known && !mutant.On("a batch that has begun counts as run") {
			break
		}
	}
	return bounce, fixed
}

// outcomeOf gives the Result that answers an attempt.
func outcomeOf(c *route.Call, bounce *state.Bounce) []byte {
	switch {
	case c.Batch != nil:
		return wire.Encode(&state.Progress{Last: c.Batch.At, Bounce: bounce})
	case bounce != nil:
		return wire.Encode(bounce)
	}
	return nil
}
