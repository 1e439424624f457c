package lane

import (
	"cmp"
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// passage is what an entry needs to finish a call.
type passage struct {
	lane      *Lane
	group     state.Group
	done      func(call.Reply)
	deadline  time.Duration
	options   route.Options
	watch     bool
	noStandby bool
	noCreate  bool
	inPassing bool
	latest    bool
	flushes   bool
	unsure    bool         // its client doesn't know that its method writes, or once did
	behind    call.Code    // why a copy couldn't answer
	endsSeen  session.Date // by its session. The owner may answer a write or a flush before it has removed those keys
}

// answered puts an owner's answer, or the lack of one, in the caller's terms.
func (p *passage) answered(a *route.Answer) {
	p.options.Writes = p.options.Writes || a.Saved != 0 // the owner's version of the function decides
	needsSite := a.Level == call.Causal && (a.Err == nil || a.Err.Code == call.FunctionError || a.Err.Code == call.SessionLost) && !p.inPassing
	if needsSite || a.Err == nil && !p.options.Writes && !p.latest && !p.watch {
		p.lane.Copies.Consider(p.group, a, false)
	}
	if p.behind != "" || a.Level == call.Causal && !p.options.Writes {
		a.Path |= call.CaughtUp
	}
	switch {
	case a.Err == nil:
	case p.behind != "" && (a.Err.Code == call.NoQuorum || a.Err.Code == call.Timeout):
		a.Err.Code, a.Err.Detail = p.behind, "the copy at this node is behind, and "+a.Err.Detail
	case p.noCreate && a.Absent:
		a.Err.Code, a.Err.Detail = call.Overloaded, fmt.Sprintf("%q doesn't exist, and this caller may create no more groups just now", p.group)
	}
	if p.noStandby && needsSite {
		reply, done := p.reply(a), p.done
		p.lane.Copies.AwaitSite(p.group, p.deadline, func() { done(reply) })
		return
	}
	p.finish(a)
}

// askOwner sends a call that no copy can answer, and begins no site for a caller that has a standby. The answer may be mended on its way.
func (l *Lane) askOwner(req *call.Request, c *route.Call, options route.Options, mend func(*route.Answer), done func(call.Reply)) {
	p := &passage{lane: l, group: c.Group, done: done, deadline: l.Now() + options.Timeout, options: options, noStandby: req.NoStandby, flushes: c.Op == route.Flush, endsSeen: c.Causal.Past.EndsSeen()}
	c.Causal.Copied = l.Copies.Copied(c.Group)
	l.Router.Send(c, options, func(a *route.Answer) {
		mend(a)
		p.inPassing = !p.noStandby && !l.Copies.Has(p.group)
		p.answered(a)
	})
}

func (p *passage) finish(a *route.Answer) { p.done(p.reply(a)) }

func (p *passage) reply(a *route.Answer) call.Reply {
	// Another attempt may meet code that writes. The client settles that only if it has sent the call as a write.
	if p.unsure && a.Err == nil && a.Saved == 0 {
		return call.Reply{Err: call.Errorf(call.OutOfTurn, "another version has this method as a write, so send it as one")}
	}
	if p.endsSeen.Milli != 0 && !p.watch && (p.options.Writes || p.flushes || a.Err != nil) {
		p.keepEnds(&a.Token.Past)
	}
	return p.lane.reply(a)
}

func (p *passage) keepEnds(in *state.Past) {
	matter := state.EndsMatter(p.endsSeen, p.lane.Date()) || !p.lane.Time.Known()
	if matter && in.EndsSeen().Milli == 0 && !mutant.On("a write's answer forgets the ends that its session has seen") {
		in.SeeEnds(p.endsSeen)
	}
}

func (l *Lane) reply(a *route.Answer) call.Reply {
	reply := call.Reply{
		Err: a.Err, Result: a.Result, Node: l.Links.Name(a.Node), Level: a.Level, Epoch: a.Epoch, Version: a.Version,
		Saved: a.Saved, FunctionVersion: a.FunctionVersion, Created: a.Created, MayHaveCreated: a.MayHaveCreated, Absent: a.Absent, Path: a.Path,
		Timing: a.Timing,
	}
	if a.Token.Route.Known() {
		reply.Session = l.tokens.Format(&a.Token)
	}
	return reply
}

// A trip is one call at its entry: first to this node's copy of the group, if it has one, and then to the owner.
type trip struct {
	passage
	call      route.Call
	request   copies.Request
	room      route.Room
	place     intake.Claim
	displaced bool // it has given its place up

	// These methods are bound once, since trips are used again.
	onCopy, onOwner func(*route.Answer)
	onForward       func(call.Code)
	recalls, evicts func() bool
}

func (l *Lane) newTrip() *trip {
	t := l.trips.Take()
	if t.onOwner == nil {
		t.onCopy, t.onOwner, t.onForward = t.copyAnswered, t.ownerAnswered, t.forward
		t.recalls = func() bool { return l.Copies.Recalls(&t.request) }
		t.evicts = t.mustEnd
	}
	return t
}

func (t *trip) start() {
	t.call.Began = cmp.Or(t.call.Began, t.lane.Health.CatalogAtArrival()) // it may wait for a copy before it is sent
	if !t.lane.Copies.Has(t.group) {
		t.toOwner()
		return
	}
	t.request = copies.Request{Writes: t.options.Writes, Latest: t.latest, Timeout: t.options.Timeout, Eviction: t.options.Eviction}
	t.toCopy()
}

func (t *trip) toCopy() {
	t.call.Timeout, t.request.Call, t.request.Done, t.request.Forward = t.options.Timeout, &t.call, t.onCopy, t.onForward
	t.lane.Copies.Serve(&t.request)
}

func (t *trip) forward(why call.Code) {
	if t.behind, t.options.Timeout, t.options.Recalls = why, t.timeLeft(), nil; t.request.Recallable {
		t.options.Recalls = t.recalls
	}
	t.toOwner()
}

func (t *trip) timeLeft() time.Duration { return max(t.deadline-t.lane.Now(), 1) }

func (t *trip) toOwner() {
	var full *call.Error
	if t.place, full = t.lane.takePlace(t.group.Public(), t.call.Player()); full != nil {
		t.copyAnswered(&route.Answer{Err: full})
		return
	}
	options := t.options
	options.Eviction, t.displaced = t.evicts, false
	t.lane.Router.SendIn(&t.room, &t.call, options, t.onOwner)
}

// mustEnd frees the call's place at once, so that no more calls end than need to.
func (t *trip) mustEnd() bool {
	if places := &t.lane.places; !t.displaced && places.MustGiveWay(t.place) {
		places.Give(t.place)
		t.place, t.displaced = intake.Claim{}, true
	}
	return t.displaced || t.options.Eviction.Due()
}

func (t *trip) copyAnswered(a *route.Answer) {
	if a.Err != nil && t.call.Tainted { // it had been forwarded, and may have run there
		a.Err = new(*a.Err)
		a.Err.MaybeApplied = true
	}
	a.Timing = t.call.Timing(t.lane.Clock)
	t.finish(a)
	t.end()
}

func (t *trip) ownerAnswered(a *route.Answer) {
	t.lane.places.Give(t.place)
	if a.Outcome == route.Recalled {
		t.startAgain(a.Err.MaybeApplied)
	} else {
		t.inPassing = !t.noStandby && t.lane.Copies.InPassing(&t.call, a)
		t.answered(a)
	}
	if t.room.Vacate() {
		t.end()
	}
}

// startAgain gives a recalled call back to its site. That takes another trip, since a lookup may still hold this one's room.
func (t *trip) startAgain(mayHaveRun bool) {
	next := t.lane.newTrip()
	next.passage, next.call, next.request = t.passage, t.call, t.request
	next.call.Tainted, next.options.Timeout = mayHaveRun, t.timeLeft()
	next.toCopy()
}

func (t *trip) end() {
	l := t.lane
	t.passage, t.call, t.request = passage{}, route.Call{}, copies.Request{}
	l.trips.Put(t)
}
