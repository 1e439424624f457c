package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const (
	recallsAtOnce = 256
	recallTimeout = 2 * time.Second
	// A backup compares the counts that change while it runs, so none is forgotten then. A count that is forgotten
	// last changed before the node's latest read of the root began, and that read showed no backup.
	rootReadLasts = state.CountsLast * time.Millisecond / 2
)

// Tidy does one step of a pass that forgets a group's idle counts. The group's next wake goes on with a pass that stops.
func (o *Outbox) Tidy(g *Group) {
	now := o.Time.Now().UnixMilli()
	if g.tidying || !state.TidyIsDue(g.Keys(), now) || !o.rootIsFresh() {
		return
	}
	if o.Catalog.KeepsCounts() && !mutant.On("counts are forgotten during a backup") || state.MessagesHeld(g.Keys(), now) {
		o.owner.ChangeCounts(g.Replica, func(d *state.Draft) { d.PutOffTidy(now) }, nil)
		return
	}
	step, epoch, deleted := g.Draft().NextTidying(o.Throttled(recallsAtOnce)), g.Header.Epoch, g.Header.Deleted
	g.tidying = true
	g.Pins++
	awaited := len(step.Senders) + 1
	answered := func() {
		if awaited--; awaited > 0 {
			return
		}
		o.owner.WhenIdle(g.Replica, func() {
			g.Pins--
			if g.tidying = false; g.Owns() && g.Header.Epoch == epoch && g.Header.Deleted == deleted {
				o.concludeTidying(g, step)
			}
		})
	}
	for i := range step.Senders {
		idle := &step.Senders[i]
		o.Router.Send(recalling(idle.From, g.Group, idle.Number), route.Options{Timeout: recallTimeout}, func(a *route.Answer) {
			// A sender that doesn't exist may yet be imported, with its messages.
			idle.Heard, idle.Unknown = a.Deleted || a.Err == nil || mutant.On("receiver forgets a sender unasked"), a.Absent
			answered()
		})
	}
	answered()
}

// recalling asks a sender whether it has heard the outcomes of its attempts at a receiver, up to a number.
func recalling(sender, receiver state.Group, through uint64) *route.Call {
	return &route.Call{Group: sender, Op: route.Recall, Caller: call.Caller{Kind: call.FromGroup, ID: string(receiver)}, Argument: wire.Encode(&route.Recalling{Through: through})}
}

func (o *Outbox) concludeTidying(g *Group, step *state.Tidying) {
	deleted := g.Header.Deleted
	o.owner.ChangeCounts(g.Replica, func(d *state.Draft) { d.Tidy(step, o.Time.Now().UnixMilli()) }, func(ok bool) {
		if ok && !o.owner.Busy(g.Replica) && g.Header.Deleted == deleted {
			o.Tidy(g)
		}
	})
}

// rootIsFresh reports whether this node has read the root lately. It begins a read in good time.
func (o *Outbox) rootIsFresh() bool {
	now := o.Now()
	if now+rootReadLasts/2 >= o.rootFreshUntil && !o.readingRoot {
		o.readingRoot = true
		o.Catalog.Refresh(func(err *call.Error) {
			if o.readingRoot = false; err == nil {
				o.rootFreshUntil = now + rootReadLasts
			}
		})
	}
	return now < o.rootFreshUntil
}
