package outbox

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// MayBeForgotten reports whether a message to a group is worth marking as unposted.
func (o *Outbox) MayBeForgotten(to state.Group) bool {
	return o.Catalog.Version() >= version.Third && o.Catalog.Spent(to) && !mutant.On("no message comes back from a forgotten group")
}

// lookUp takes the place of post for a batch with unposted messages. They come back if their receiver is forgotten, and are otherwise cleared to leave.
func (o *Outbox) lookUp(p *posting) {
	o.Router.Remains(p.to, func(_ []byte, err *call.Error) {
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
