package outbox

import (
	"math"
	"slices"

	"tagalong/guest/entry/outward"
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const maxLooks = 256 // at receivers, in one search for messages to send

// Deliver sends each receiver the group's next messages for it. It goes round them, so that none can starve the others.
func (o *Outbox) Deliver(g *Group) {
	g.laps = 2 // the rest of this one, and then a whole one
	o.search(g)
}

// RoleChanged has a new owner go on with the messages whose wake the last one had put off.
func (o *Outbox) RoleChanged(g *Group) {
	if g.untried = nil; g.Owns() && g.Header.Wake != 0 && !g.Header.Busy {
		o.Deliver(g)
	}
}

// Tick sees to the lines, and lets one group go on that has more receivers than it could look at.
func (o *Outbox) Tick() {
	if len(o.waiting) > 0 {
		o.forgetCounts()
	}
	o.tickLines()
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
	for looks := 0; looks < maxLooks; looks++ {
		to := state.NextReceiver(g.Keys(), g.lastReceiver)
		if to == "" && g.lastReceiver != "" {
			to, g.laps = state.NextReceiver(g.Keys(), ""), g.laps-1
		}
		if to == "" {
			g.lastReceiver = ""
		}
		if to == first || g.laps <= 0 || looks == 0 && state.MessagesHeld(g.Keys(), o.Time.Now().UnixMilli()) {
			return
		}
		if !o.deliveries.roomFor(g.delivering, o.Now()) {
			if len(g.delivering) == 0 { // or its own outcomes go on with the search
				o.join(want{to: to.Common()}, g)
			}
			return
		}
		if g.lastReceiver = to.LastTicket(); looks == 0 {
			first = to
		}
		if to.Ticket() != "" {
			looks += o.requestAlone(g, to, maxLooks-looks)
		} else if !slices.Contains(g.delivering, to) && o.placeFor(g, want{to: to}) {
			if batch := state.NextBatch(g.Keys(), to); batch != nil && !awaitsResponses(g, batch[0].OutboxMessage) {
				o.attempt(g, batch)
			}
		}
	}
	if g.laps > 0 && !g.searching && !mutant.On("a search for messages waits for the next wake") {
		g.searching, o.searches = true, append(o.searches, g)
		g.Pins++
	}
}

// A posting is a batch on its way, or a single attempt.
type posting struct {
	from, to  state.Group
	batch     []state.Attempt
	began     uint64                // the version of the catalog, by which a restore's barrier knows it
	barrier   state.Barrier         // the sender's
	senderMiB uint8                 // as route.OutboxMessage has it
	replies   []state.OutboxMessage // that the sender sends itself as it takes in the outcome
	givenUp   string                // why a request has met its deadline
	first     bool                  // no earlier attempt at its request can have left
	retry     bool                  // as its want has it
	cleared   bool                  // its unposted messages may leave, once that has committed
	finish    func(*state.Progress) // with nil if no outcome has come
}

// bounce ends the posting with that outcome of its first attempt.
func (p *posting) bounce(b state.Bounce) { p.finish(&state.Progress{Bounce: &b}) }

func (p *posting) reply(method string, argument []byte) {
	p.replies = append(p.replies, state.OutboxMessage{To: p.from, Method: method, Argument: argument})
}

// giveBack ends a posting whose receiver is gone. Those of its first messages that have not run come back if they ask for that. If none does, the first bounces.
func (p *posting) giveBack(unrun []state.Attempt, bounce state.Bounce) {
	to := p.to.Public()
	for _, a := range unrun {
		if a.OutboxMessage.Reply == "" {
			break
		}
		p.reply(a.OutboxMessage.Reply, outward.Returned(to.Function, to.Name, a.OutboxMessage.Method, a.OutboxMessage.Argument))
	}
	if len(p.replies) == 0 {
		p.bounce(bounce)
	} else {
		p.finish(&state.Progress{Last: uint64(len(p.replies) - 1), Returned: true})
	}
}

// attempt posts a batch once it is committed. If no outcome comes, the group waits in line to make the same attempts again.
func (o *Outbox) attempt(g *Group, batch []state.Attempt) {
	to, epoch, bytes := batch[0].OutboxMessage.To, g.Header.Epoch, 0
	// It begins before the read, which shows that no restore has held the group since.
	p := &posting{from: g.Group, to: to, batch: batch, began: o.Links.CatalogVersion(), barrier: state.BarrierOf(g.Keys())}
	if g.Header.Bytes > call.MaxGroupBytes {
		p.senderMiB = uint8(min(g.Header.Bytes>>20, math.MaxUint8))
	}
	g.delivering = append(g.delivering, to)
	g.Pins++
	for _, a := range batch {
		bytes += len(a.OutboxMessage.Argument)
	}
	place := want{to.Common(), to.Ticket() != "" && batch[0].Repeats()}
	end := o.deliveries.begin(place, bytes, o.Now())
	p.first, p.retry = g.takeUntried(batch[0]), place.retry
	p.finish = func(progress *state.Progress) {
		if end(); progress != nil {
			o.passOn(place.to)
		}
		o.owner.WhenIdle(g.Replica, func() {
			g.Pins--
			g.delivering = slices.DeleteFunc(g.delivering, func(other state.Group) bool { return other == to })
			switch {
			case !g.Owns():
			case progress == nil && !p.cleared || g.Header.Epoch != epoch:
				o.join(place, g).restUntil = o.Now() + restAfterSilence
			case state.BarrierOf(g.Keys()) != p.barrier && !mutant.On("sender drops a message under a restore's hold"):
				o.Deliver(g) // that restore may turn the receiver back, and counts on the sender to keep the message
			case p.cleared:
				o.owner.Change(g.Replica, func(d *state.Draft) { d.MarkPosted(batch) })
				o.join(place, g) // in case it couldn't be written
			default:
				o.conclude(g, p, *progress)
			}
		})
	}
	// An owner may bounce a message itself, for want of a function. One that it has replaced must not post that attempt
	// once the function is there. So an owner first sees the function, and then that it is still the owner.
	deployed := o.Catalog.Current(to.Public().Function) != nil || mutant.On("deposed owner posts to a new function")
	post := func(ok bool) {
		if !ok || !o.owner.MaySend(g.Replica) {
			p.finish(nil)
			return
		}
		if to.Endpoint() {
			o.request(p)
			return
		}
		o.Invoker.Resolve(to.Public(), "", call.Caller{}, call.DefaultTimeout, func(err *call.Error) {
			switch {
			case err == nil && deployed && slices.ContainsFunc(batch, state.Attempt.Unposted) && !mutant.On("a message leaves while it counts as unposted"):
				o.lookUp(p)
			case err == nil && deployed:
				o.post(g, p)
			case err != nil && (err.Code == call.NotFound || err.Code == call.BadRequest || err.Code == call.TooLarge):
				p.bounce(state.Bounce{Cause: err.Detail, Version: o.VersionOf(to), Missing: true})
			default:
				p.finish(nil)
			}
		})
	}
	if mutant.On("send an uncommitted message") || to.Endpoint() && mutant.On("a request leaves before its commit") {
		o.Later(func() { post(true) })
	} else {
		g.Read(core.Linearizable, post)
	}
}

// call gives what is sent to a receiver whose function has a version.
func (o *Outbox) call(p *posting, version uint64) *route.Call {
	c := &route.Call{Group: p.to, Caller: call.Caller{Kind: call.FromGroup, ID: string(p.from)}, FunctionVersion: version, Began: p.began}
	passes := p.batch[0].Passes && !mutant.On("message passes those that a deploy has mended")
	if passes {
		c.FunctionVersion = min(p.batch[0].Version, version)
	}
	messages := make(route.OutboxMessages, len(p.batch))
	for i, a := range p.batch {
		messages[i] = route.Enclosed{OutboxMessage: route.OutboxMessage{Number: a.Number, OnlyThatVersion: passes, Imported: a.OutboxMessage.Imported, SenderMiB: p.senderMiB}, Method: a.OutboxMessage.Method, Argument: a.OutboxMessage.Argument}
		messages[i].Sponsor = o.sponsorOfMessage(p.from, a.OutboxMessage)
	}
	if first := messages[0]; len(messages) == 1 {
		c.Op, c.OutboxMessage, c.Method, c.Argument = route.Deliver, first.OutboxMessage, first.Method, first.Argument
	} else {
		c.Op, c.Argument = route.DeliverBatch, wire.Encode(&messages)
	}
	return c
}

// progressIn reads the Result of that call's answer. It gives nil if it can't.
func (p *posting) progressIn(result []byte) *state.Progress {
	var progress state.Progress
	var err error
	if len(p.batch) > 1 {
		err = wire.Decode(result, &progress)
	} else if len(result) > 0 {
		progress.Bounce = new(state.Bounce)
		err = wire.Decode(result, progress.Bounce)
	}
	if err != nil || progress.Last >= uint64(len(p.batch)) {
		return nil
	}
	return &progress
}

// post calls the receiver.
func (o *Outbox) post(g *Group, p *posting) {
	d := o.Catalog.Current(p.to.Public().Function)
	c := o.call(p, d.Version)
	o.Router.Send(c, route.Options{Create: d.Manifest.Level, AtDefault: true, Yields: true, Timeout: route.TimeoutFor(len(c.Argument))}, func(answer *route.Answer) {
		if g.settleCharge(p.to, answer); answer.Created || answer.MayHaveCreated {
			o.billBirth(p.from, p.batch[0].OutboxMessage)
		}
		o.deliveries.note(p.to, answer.Err == nil || answer.Deleted || answer.Level != 0, o.Now())
		switch {
		case answer.Deleted:
			o.askRemains(p, state.Bounce{Cause: answer.Err.Detail, Version: d.Version, Missing: true})
		case answer.Err != nil:
			p.finish(nil)
		default:
			p.finish(p.progressIn(answer.Result))
		}
	})
}

// askRemains bounces an attempt whose receiver has been deleted, unless it had run by then.
func (o *Outbox) askRemains(p *posting, bounce state.Bounce) {
	o.Router.Remains(p.to, func(data []byte, err *call.Error) {
		if err != nil && err.Code == call.RequestExpired {
			o.meetForgotten(p, err)
			return
		}
		if err != nil && mutant.On("a miss in the directory means that nothing ran") {
			p.giveBack(p.batch, bounce)
			return
		}
		remains, unreadable := state.ParseArchive(data)
		if err != nil || unreadable != nil { // a miss too: the directory has yet to hear of the group's birth
			p.finish(nil)
			return
		}
		switch took, known := remains.Took(p.from, p.batch); {
		case !known:
			p.bounce(state.Bounce{Unsure: true})
		case took > 0 && !mutant.On("a deleted receiver forgets what it took"):
			p.finish(&state.Progress{Last: uint64(took - 1)})
		default:
			p.giveBack(p.batch, bounce)
		}
	})
}

func (o *Outbox) conclude(g *Group, p *posting, progress state.Progress) {
	o.owner.Change(g.Replica, func(d *state.Draft) { o.noteOutcomes(g, d, p, progress) })
	o.uncount(g)
	o.Deliver(g)
}

func (o *Outbox) noteOutcomes(g *Group, d *state.Draft, p *posting, progress state.Progress) {
	now, last := o.Time.Now().UnixMilli(), p.batch[progress.Last].OutboxMessage
	if failure := d.ConcludeBatch(p.batch, progress, now); failure != nil {
		o.failures.ReportMessage(g.Group, last, failure)
		if failure.Version < o.VersionOf(last.To) { // a deploy has overtaken the answer
			o.failures.Check(g.Group)
		}
	}
	if p.givenUp != "" {
		o.failures.ReportGivenUp(g.Group, last, p.givenUp)
	}
	for _, reply := range mutant.Zero("a reply is not sent", p.replies) {
		d.Send(reply, now)
	}
	d.Gather(last.To)
}
