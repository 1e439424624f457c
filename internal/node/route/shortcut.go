package route

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// maxVotes bounds what a pending call keeps. Its later attempts do without a short cut.
const maxVotes = 16

// Offer is an answer that an owner sends ahead of its quorum's, once its own disk holds the state.
// It is final once Needed of the Followers have voted for Position.
type Offer struct {
	Answer    Answer
	Position  state.Position
	Followers []state.VoterID
	Needed    uint8
	Update    []byte // for the entry's copy of a causal group
}

// Kind implements wire.Message.
func (*Offer) Kind() wire.Kind { return wire.Offer }

// Code implements wire.Value.
func (m *Offer) Code(c *wire.Coder) {
	m.Answer.codeUntimed(c)
	m.Position.Code(c)
	wire.Slice(c, &m.Followers)
	wire.Uint(c, &m.Needed)
	wire.Bytes(c, &m.Update)
	codeTiming(c, &m.Answer.Timing)
}

// count is what an entry has heard of a call's short cut, in any order.
type count struct {
	offer *Offer
	votes []vote
}

type vote struct {
	voter    state.VoterID
	position state.Position
}

func (r *Router) onOffer(from frames.Sender, o *Offer) {
	if e := r.pendingCalls[o.Answer.Number]; e != nil && (r.hears(from.ID, e.call.Group) || mutant.On("an edge offers the root's answer")) {
		if e.count.offer = o; len(o.Update) > 0 && mutant.On("a copy takes an offered update before its votes") {
			r.OnOffered(o.Update)
		}
		e.recount()
	}
}

// OnVote hears that a voter's disk holds a position of the group that a call went to. Only its own node can say so.
func (r *Router) OnVote(from member.ID, number uint64, voter state.VoterID, position state.Position) {
	if from != voter.Node && !mutant.On("a vote is believed from anyone") {
		return
	}
	if e := r.pendingCalls[number]; e != nil && r.hears(from, e.call.Group) && len(e.count.votes) < maxVotes {
		e.count.votes = append(e.count.votes, vote{voter, position})
		e.recount()
	}
}

func (e *pendingCall) recount() {
	o := e.count.offer
	if o == nil {
		return
	}
	var held uint8
	for _, voter := range o.Followers {
		if slices.Contains(e.count.votes, vote{voter, o.Position}) {
			held++
		}
	}
	if held < mutant.Zero("offer needs no votes", o.Needed) {
		return
	}
	if len(o.Update) > 0 {
		e.router.OnOffered(o.Update)
	}
	e.onAnswer(&o.Answer)
}
