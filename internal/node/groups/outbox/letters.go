package outbox

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const maxLooks = 256 // at receivers, in one search for letters to send

// Deliver sends each receiver the group's next letter for it. It goes round them, so that none can starve the others.
func (o *Outbox) Deliver(g *Group) {
	g.laps = 2 // the rest of this one, and then a whole one
	o.search(g)
}

// Tick lets one group go on that has more receivers than it could look at.
func (o *Outbox) Tick() {
	if len(o.searches) == 0 {
		return
	}
	g := o.searches[0]
	o.searches, g.searching = o.searches[1:], false
	if g.Pins--; g.Owns() {
		o.search(g)
	}
}

func (o *Outbox) search(g *Group) {
	if g.Header.Importing || g.Header.Deleted {
		return
	}
	var first state.Group
	for looks := range maxLooks {
		if !o.deliveries.roomFor(g.delivering, o.Now()) {
			return
		}
		to := state.NextReceiver(g.Keys(), g.lastReceiver)
		if to == "" && g.lastReceiver != "" {
			to, g.laps = state.NextReceiver(g.Keys(), ""), g.laps-1
		}
		if to == "" {
			g.lastReceiver = ""
		}
		if to == first || looks == 0 && state.LettersHeld(g.Keys(), o.Health.Time().UnixMilli()) {
			return
		}
		if g.lastReceiver = to; looks == 0 {
			first = to
		}
		if !slices.Contains(g.delivering, to) && o.deliveries.roomAt(to, o.Now()) {
			if attempt := state.NextAttempt(g.Keys(), to); attempt != nil {
				o.attempt(g, attempt)
			}
		}
	}
	if g.laps > 0 && !g.searching && !mutant.On("a search for letters waits for the next wake") {
		g.searching, o.searches = true, append(o.searches, g)
		g.Pins++
	}
}

// attempt posts a letter once it is committed. If no outcome comes, the group's next wake makes the same attempt again.
func (o *Outbox) attempt(g *Group, a *state.Attempt) {
	to, epoch, barrier := a.Letter.To, g.Header.Epoch, state.BarrierOf(g.Keys())
	began := o.Links.CatalogVersion() // before the read, which shows that no restore has held the group since
	g.delivering = append(g.delivering, to)
	g.Pins++
	end := o.deliveries.begin(to, len(a.Letter.Argument), o.Now())
	finish := func(bounce *state.Bounce, heard bool) {
		end()
		o.owner.WhenIdle(g.Replica, func() {
			g.Pins--
			g.delivering = slices.DeleteFunc(g.delivering, func(other state.Group) bool { return other == to })
			switch {
			case !heard || !g.Owns() || g.Header.Epoch != epoch:
			case state.BarrierOf(g.Keys()) != barrier && !mutant.On("sender drops a letter under a restore's hold"):
				o.Deliver(g) // that restore may turn the receiver back, and counts on the sender to keep the letter
			default:
				o.concludeAttempt(g, a, bounce)
			}
		})
	}
	// An owner may bounce a letter itself, for want of a function. One that it has replaced must not post that attempt
	// once the function is there. So an owner first sees the function, and then that it is still the owner.
	deployed := o.Catalog.Current(to.Public().Function) != nil || mutant.On("deposed owner posts to a new function")
	post := func(ok bool) {
		if !ok {
			finish(nil, false)
			return
		}
		o.Invoker.Resolve(to.Public(), "", call.Caller{}, call.DefaultTimeout, func(err *call.Error) {
			switch {
			case err == nil && deployed:
				o.post(g.Group, a, began, finish)
			case err != nil && (err.Code == call.NotFound || err.Code == call.BadRequest || err.Code == call.TooLarge):
				finish(&state.Bounce{Cause: err.Detail, Version: o.VersionOf(to), Missing: true}, true)
			default:
				finish(nil, false)
			}
		})
	}
	if mutant.On("send an uncommitted letter") {
		o.Later(func() { post(true) })
	} else {
		g.Read(core.Linearizable, post)
	}
}

// post calls a letter's receiver.
func (o *Outbox) post(from state.Group, a *state.Attempt, began uint64, done func(bounce *state.Bounce, heard bool)) {
	d := o.Catalog.Current(a.Letter.To.Public().Function)
	c := &route.Call{
		Group: a.Letter.To, Op: route.Deliver, Method: a.Letter.Method, Argument: a.Letter.Argument,
		Caller: call.Caller{Kind: call.FromGroup, ID: string(from)}, FunctionVersion: d.Version, Began: began,
		Letter: route.Letter{Number: a.Number, Imported: a.Letter.Imported},
	}
	if a.Passes && !mutant.On("letter passes those that a deploy has mended") {
		c.FunctionVersion, c.Letter.OnlyThatVersion = min(a.Version, d.Version), true
	}
	o.Router.Send(c, route.Options{Create: d.Manifest.Level, AtDefault: true}, func(answer *route.Answer) {
		o.deliveries.note(a.Letter.To, answer.Err == nil || answer.Deleted || answer.Level != 0, o.Now())
		switch {
		case answer.Deleted:
			o.askRemains(from, a, &state.Bounce{Cause: answer.Err.Detail, Version: d.Version, Missing: true}, done)
		case answer.Err != nil || len(answer.Result) == 0:
			done(nil, answer.Err == nil)
		default:
			bounce := new(state.Bounce)
			done(bounce, wire.Decode(answer.Result, bounce) == nil)
		}
	})
}

// askRemains bounces an attempt whose receiver has been deleted, unless it had run by then.
func (o *Outbox) askRemains(from state.Group, a *state.Attempt, bounce *state.Bounce, done func(bounce *state.Bounce, heard bool)) {
	o.Router.Remains(a.Letter.To, func(data []byte, err *call.Error) {
		remains, unreadable := state.ParseArchive(data)
		switch {
		case err != nil && err.Code != call.NotFound:
			done(nil, false)
		case unreadable == nil && remains != nil && remains.Took(from, a) && !mutant.On("a deleted receiver forgets what it took"):
			done(nil, true)
		default:
			done(bounce, true)
		}
	})
}

func (o *Outbox) concludeAttempt(g *Group, a *state.Attempt, bounce *state.Bounce) {
	d, now := g.Draft(), o.Health.Time().UnixMilli()
	if failure := d.Conclude(a, bounce, now); failure != nil {
		o.failures.ReportLetter(g.Group, a.Letter, failure)
		if failure.Version < o.VersionOf(a.Letter.To) { // a deploy has overtaken the answer
			o.failures.Check(g.Group)
		}
	}
	o.owner.Change(g.Replica, d, nil)
	o.Deliver(g)
}
