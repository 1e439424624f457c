package outbox

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// MarkUnposted marks a draft's new messages whose receivers may be forgotten before they leave.
func (o *Outbox) MarkUnposted(d *state.Draft) {
	d.MarkUnposted(func(to state.Group) bool {
		if mutant.On("no message comes back from a forgotten group") {
			return false
		}
		name, shaped := minted.Parse(to)
		held := shaped && name.Ends != 0 && state.MessagesHeld(d, o.Time.Now().UnixMilli())
		return held && !mutant.On("a held message counts as posted") || o.Catalog.Spent(to)
	})
}

// lookUp takes the place of post for a batch with unposted messages. They come back if their receiver is forgotten, and are otherwise cleared to leave.
func (o *Outbox) lookUp(p *posting) {
	if p.cleared = !o.Catalog.Horizon().Covers(p.to); p.cleared {
		p.finish(nil)
		return
	}
	o.Router.ListedRemains(p.to, func(_ []byte, err *call.Error) {
		switch {
		case err == nil || err.Code == call.Conflict || err.Code == call.NotFound:
			p.cleared = true
			p.finish(nil)
		case err.Code == call.RequestExpired:
			o.meetForgotten(p, err)
		case mutant.On("only the directory clears a message"):
			p.finish(nil)
		default:
			o.askReceiver(p)
		}
	})
}

// askReceiver does without the directory: a group that answers is not forgotten.
func (o *Outbox) askReceiver(p *posting) {
	o.Router.Send(&route.Call{Group: p.to, Op: route.Touch}, route.Options{}, func(answer *route.Answer) {
		p.cleared = answer.Err == nil && !answer.Absent
		p.finish(nil)
	})
}

// meetForgotten ends a posting whose receiver has left nothing behind.
func (o *Outbox) meetForgotten(p *posting, err *call.Error) {
	unposted := p.batch
	if left := slices.IndexFunc(unposted, func(a state.Attempt) bool { return !a.Unposted() }); left >= 0 && !mutant.On("any message comes back from a forgotten group") {
		unposted = unposted[:left]
	}
	p.giveBack(unposted, state.Bounce{Cause: "it may have run: " + err.Detail, Version: o.VersionOf(p.to), Missing: true})
}
