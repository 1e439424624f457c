package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tagalong/internal/call"
)

const (
	maxEntriesAsked = 3
	firstBackoff    = 4 * time.Millisecond
	longestBackoff  = time.Second
)

// An operation is one call, across its attempts. The Client's lock guards it.
type operation struct {
	client  *Client
	index   int // in the Client's calls
	group   *group
	request Request
	done    func(Reply, error)
	push    func(Reply) // set for a watch, which has no deadline
	serial  uint64      // rises with each call that the Client starts
	place

	began     time.Time
	deadline  time.Time
	halfway   time.Time // to the deadline
	timer     *time.Timer
	wakesAt   time.Time  // when a watch's pause ends
	open      []*attempt // not yet answered
	attempts  int
	failures  int
	retryDue  bool
	hedged    bool
	redialled bool
	failedAt  *link
	fullAt    *link // had no room for a watch, which therefore doesn't go back by itself
	lastError *Error
	mintedAt  int64  // the clock's setting when the ID was made; zero for the caller's own ID
	losses    uint32 // of its group's, those that a watch has told or that were told before it began
	maybe     bool   // an attempt that has ended may have changed state
	reused    bool   // so may an earlier call under the caller's own ID, here or through another Client
	raise     bool   // it asks the owner for a stamp above its keys'
	resumed   bool   // a watch has had a result
	chasing   bool   // the session has outrun a watch's last result
	queued    bool   // a watch is in the watchQueue
	hadQueued bool   // it has been since its last result
	finished  bool
}

// An attempt is one sending of an operation.
type attempt struct {
	op       *operation
	link     *link
	request  call.Request
	sent     time.Time
	watching bool
	blamed   bool
	outrun   bool   // the session has grown elsewhere while a watch awaited its first result
	session  string // the last that this attempt carried or, for a watch, brought
	sending  uint64 // in its line
	losses   uint32 // the group's, when it was sent
	giveUps  uint32 // the same
	leavings uint32 // the same
	pushed   uint64 // of the results that the link has passed on, the last to arrive

	// The link's:
	tag       uint64
	bytes     int // of its record
	results   uint64
	cancelled bool
	abort     context.CancelFunc

	// A watch's last result, if a Delta may follow it.
	based       bool
	base        []byte
	baseSession string
}

func (c *Client) start(op *operation) {
	op.request.Argument = slices.Clone(op.request.Argument) // an attempt may outlive its call
	op.reused = op.request.ID != ""
	c.mu.Lock()
	defer c.unlock()
	if c.heed(); !c.enlist(op) {
		return
	}
	op.group.used = c.elapsed()
	if op.push == nil {
		if op.reused {
			op.group.ids.passID(op.request.ID, c.pool.web.clock.now())
		}
		if op.failsUnsent() {
			op.noteFailure(op.lastError)
			return
		}
		if !op.reused {
			op.mintID()
		}
		c.started++
		op.serial, op.losses = c.started, op.group.losses
		op.join()
	} else {
		if op.group.watches = append(op.group.watches, op); !op.resumed {
			op.losses = op.group.told
		}
	}
	op.try()
}

// enlist makes an operation one of the Client's calls, or fails it.
func (c *Client) enlist(op *operation) bool {
	op.client, op.group, op.index = c, c.group(op.request.group()), len(c.calls)
	now, timeout := time.Now(), cmp.Or(op.request.Timeout, call.DefaultTimeout)
	op.began, op.deadline, op.halfway = now, now.Add(timeout), now.Add(timeout/2)
	c.calls = append(c.calls, op)
	req := &op.request
	switch {
	case c.closed, c.closing && !op.flushes():
		op.fail(errClosed())
	case len(c.routes) == 0:
		op.fail(call.Errorf(Unavailable, "the client has no entry"))
	// An oversized call would cost everyone on the socket their connection.
	case len(req.Argument) > call.MaxArgumentBytes:
		op.fail(call.Errorf(TooLarge, "the argument is larger than %d bytes", call.MaxArgumentBytes))
	case len(req.ID) > call.MaxRequestIDBytes:
		op.fail(call.Errorf(TooLarge, "the request ID is larger than %d bytes", call.MaxRequestIDBytes))
	case max(len(req.Function), len(req.Group), len(req.Method)) > call.MaxNameBytes:
		op.fail(call.Errorf(BadRequest, "a name is longer than %d bytes", call.MaxNameBytes))
	}
	return !op.finished
}

func (op *operation) waitsOn(l *link) bool {
	return slices.ContainsFunc(op.open, func(a *attempt) bool { return a.link == l })
}

// try makes the next attempt, at the best entry that hasn't one open.
func (op *operation) try() {
	op.retryDue = false
	op.client.openDetour(op.group)
	if r, _ := op.client.pick(op.group, cmp.Or(op.failedAt, op.fullAt), op.waitsOn); r != nil {
		op.tryAt(r)
	} else if op.push != nil {
		op.setback(nil, call.Errorf(Unavailable, "the client has no entry"))
	} else {
		op.wakeIn(latestHedge)
	}
}

func (op *operation) tryAt(r *route) {
	if op.awaitsTurn() {
		op.wakeIn(time.Until(op.deadline))
	} else if !op.failsForLoss() {
		op.send(r)
	}
}

func (op *operation) send(r *route) {
	c, g, req, now := op.client, op.group, &op.request, time.Now()
	a := &attempt{op: op, link: r.link, sent: now, watching: op.push != nil, session: g.session, losses: g.losses, giveUps: g.giveUps, leavings: g.leavings, request: call.Request{
		Group: req.group(), Method: req.Method, Argument: req.Argument, ID: req.ID, FreshID: op.fresh(), Session: g.session,
		Sent: c.sentAt(r), Resumed: op.resumed, Bulk: req.Bulk, Timed: req.Timed, Raise: op.raise,
	}}
	if a.request.Order, _ = op.order(); op.callOff && !g.ownerRunsWrites() {
		a.session, a.request.Session = "", "" // it changes nothing, so no past need hold it up
	}
	if !a.watching {
		a.request.Timeout = min(max(op.deadline.Sub(now), g.leastTimeout()), call.MaxTimeout)
	}
	if order := &a.request.Order; order.Nonce != 0 {
		op.sentInLine, op.sentAsWrite = true, op.sentAsWrite || !order.Unsure
	}
	op.open = append(op.open, a)
	if op.attempts++; c.onSend != nil && !op.callOff {
		c.onSend(a.describe())
	}
	if c.carry != nil {
		c.transmit(a.link, func() {
			a.refuse(a.link.send(a))
			c.mu.Lock()
			defer c.unlock()
			c.awaitNews()
		})
	} else if refusal := a.link.send(a); refusal != nil { // under the lock, so that calls leave in their order
		c.later(func() { a.refuse(refusal) })
	} else {
		c.awaitNews()
	}
	if a.watching {
		op.setTimer(firstResultWithin)
	} else {
		op.wakeIn(c.timeout())
	}
	op.noteSent(a)
}

// describe gives all but the attempt's end.
func (a *attempt) describe() Attempt {
	op := a.op
	sent := Attempt{Request: op.request, Session: a.request.Session, Entry: a.link.label(), Began: op.began, Sent: a.sent, Resend: op.givenUp, Raise: a.request.Raise, GiveUps: int(a.giveUps)}
	sent.Request.ID = a.request.ID
	return sent
}

func (a *attempt) refuse(refusal *Error) {
	if refusal != nil {
		a.answer(call.Reply{Err: refusal}, nil)
	}
}

// wakeIn sets the operation's one timer, for no later than its end.
func (op *operation) wakeIn(d time.Duration) {
	if op.push == nil {
		op.setTimer(min(d, time.Until(op.end())))
	} else if op.retryDue {
		op.wakesAt = time.Now().Add(d)
		op.setTimer(d)
	}
}

func (op *operation) setTimer(d time.Duration) {
	if op.timer == nil {
		op.timer = time.AfterFunc(d, op.wake)
	} else {
		op.timer.Reset(d)
	}
}

func (op *operation) end() time.Time {
	if len(op.open) > 0 {
		return op.deadline.Add(grace)
	}
	return op.deadline
}

func (op *operation) wake() {
	c := op.client
	c.mu.Lock()
	defer c.unlock()
	switch now := time.Now(); {
	case op.finished, op.queued:
	case op.push == nil && !now.Before(op.end()):
		for _, a := range op.open {
			c.blame(a)
		}
		op.fail(op.whyLate())
	case op.push == nil && !now.Before(op.deadline):
		op.wakeIn(grace)
	case op.parked:
		op.wakeIn(time.Until(op.deadline))
	case op.retryDue:
		c.catchUp() // with no attempt open, it was told nothing
		op.try()
		c.heed()
	case op.push == nil:
		op.hedge()
	default:
		op.leaveIfMute()
	}
}

func (op *operation) whyLate() *Error {
	cause := op.lastObstacle()
	if cause.Code == Unauthenticated && op.doubtful() { // a refused token says nothing of the attempts that had another
		return call.Errorf(Timeout, "no answer came in time, and one attempt was told: %s", cause.Detail)
	}
	return cause
}

func (op *operation) lastObstacle() *Error {
	if op.lastError != nil {
		return op.lastError
	}
	if earlier := op.group.line.lastError; op.parked && earlier != nil {
		return call.Errorf(earlier.Code, "it waited for an earlier write: %s", earlier.Detail)
	}
	return call.Errorf(Timeout, "no answer came in time")
}

// reconsider tries elsewhere at once if every entry that has the operation is out, and a better one is at hand.
func (op *operation) reconsider() {
	c := op.client
	if op.finished || len(op.open) == 0 {
		return
	}
	if op.push != nil {
		op.followHome()
		return
	}
	state := unreached
	for _, a := range op.open {
		r := c.routeTo(a.link)
		if r == nil { // left behind at a change of cell, and as good as ever
			return
		}
		state = min(state, c.condition(r))
	}
	if state < cutOff || state == cutOff && op.group.causal {
		return
	}
	if next, its := c.pick(op.group, op.failedAt, op.waitsOn); next != nil && its < state && !op.request.Once {
		op.retryDue = false
		op.tryAt(next)
	}
}

// answer takes a reply from the link to the Client. No lock is held.
func (a *attempt) answer(reply call.Reply, from *connection) {
	c := a.op.client
	var serial uint64
	if a.watching && reply.Err == nil { // these come from one goroutine, and may overtake each other on the way
		a.results++
		serial = a.results
	}
	c.travel(a.link, false, func() {
		c.mu.Lock()
		defer c.unlock()
		if serial == 0 || serial > a.pushed {
			a.pushed = serial
			a.op.receive(a, reply, from)
		}
	})
}

func (op *operation) receive(a *attempt, got call.Reply, from *connection) {
	c, now := op.client, time.Now()
	reply := Reply{Reply: got, ID: a.request.ID, Entry: a.link.label(), Attempts: op.attempts}
	strands := op.group.strands(a, &got)
	if strands && op.callOff { // it has no session, so it could be stranded for good. Its answer settles it all the same
		strands, reply.Session = false, ""
	}
	if c.onAttempt != nil && !op.calledOff(&got) {
		report := a.describe()
		report.Received, report.Late, report.Reply, report.Err = now, op.finished || strands, reply, got.Err
		c.later(func() { c.onAttempt(report) })
	}
	c.judge(a, &reply, from != nil, now)
	switch {
	case op.finished || !slices.Contains(op.open, a):
	case strands:
		op.dropAnswer(a, &got)
	default:
		op.take(a, reply)
	}
}

// take acts on an attempt's answer.
func (op *operation) take(a *attempt, reply Reply) {
	c, got, now := op.client, &reply.Reply, time.Now()
	held := op.group.session
	if c.absorb(op.group, a, got); !a.watching && got.Level == Causal && op.group.session != held {
		defer op.group.renewWatches(a.link)
	}
	op.group.line.stops.noteAnswer(a, got)
	if a.watching && got.Err == nil {
		op.takeResult(a, reply)
		return
	}
	op.close(a)
	if got.Err != nil {
		op.refused(a, &reply)
		return
	}
	if !op.calledOff(got) {
		c.pool.methods.learn(&op.request, got.Saved != 0)
	}
	for _, loser := range op.open {
		if r := c.routeTo(loser.link); r != nil && loser.sent.Before(a.sent) && (c.elapsed()-r.heard >= now.Sub(loser.sent) || now.Sub(loser.sent) >= overdueAfter) {
			c.suspect(r)
		}
	}
	op.finish(reply, nil)
}

func (op *operation) close(a *attempt) {
	op.open = slices.DeleteFunc(op.open, func(other *attempt) bool { return other == a })
}

// dropAnswer has the call made again where the rest of its session is. A write counts once, however often it has run.
func (op *operation) dropAnswer(a *attempt, got *call.Reply) {
	if a.watching {
		op.unsubscribe()
	}
	op.close(a)
	op.maybe = op.maybe || got.Saved != 0 || got.Err != nil && got.Err.MaybeApplied
	op.failedAt = a.link
	op.setback(nil, call.Errorf(SessionBehind, "%s has answered from the other side of a cut", a.link.label()))
}

// refused goes on after an attempt has ended in an error.
func (op *operation) refused(a *attempt, reply *Reply) {
	err := reply.Err
	if err.Code == RequestExpired && op.mintedAt != 0 && time.Since(op.began) < time.Minute {
		err = call.Errorf(err.Code, "%s", err.Detail) // no other call has had its ID, and a run of this one would be remembered
	} else {
		op.maybe = op.maybe || err.MaybeApplied || err.Code == RequestExpired
	}
	if op.push != nil && err.Code == Overloaded {
		if op.client.queueWatch(op); err.RetryAfter == 0 {
			op.fullAt = a.link
		}
	}
	switch {
	case err.Code == OutOfTurn && op.asRead:
		op.rejoin()
	case err.Code == OutOfTurn:
		op.park(a)
	case err.Code == SessionLost && op.recoverSession(a, reply.Session), op.leavesIfBehind(err), err.Code == BadRequest && op.dropsStamp():
		op.try()
	case err.Code == StaleID && op.outbids(err.StampMs):
		op.lastError = err
		op.breakLine(a)
		op.tryAboveStamp(a.link, err.StampMs)
	case err.RetryAfter > 0:
		op.comeBack(reply, err)
	default:
		op.setback(reply, err)
		op.failedAt = a.link
	}
}

// setback plans another attempt after an error, or ends the operation with it.
func (op *operation) setback(reply *Reply, err *Error) {
	if op.lastError = err; op.request.Once || !op.curable(err) {
		op.failWith(reply, err)
		return
	}
	if op.nonce != 0 {
		op.group.line.lastError = err
	}
	first := firstBackoff
	if err.Code == Overloaded {
		first *= 8
	}
	longest := longestBackoff
	if op.push == nil { // a pause must leave time for the attempt that follows it
		longest = min(longest, max(time.Until(op.deadline)/2, first))
	}
	op.retryDue = true
	op.wakeIn(backoff(op.failures, first, longest))
	op.failures++
}

// curable reports whether another attempt may fare better.
func (op *operation) curable(err *Error) bool {
	web := op.client.pool.web
	switch err.Code {
	case Unauthenticated:
		return web.tokens.source != nil
	case BadRequest, RequestExpired:
		// The ID may have come from a clock that has since been found wrong. While it has had no effect, another can replace it.
		drift := time.Duration(web.clock.startMs.Load()-op.mintedAt) * time.Millisecond
		if op.mintedAt != 0 && drift.Abs() > 10*time.Second && !op.doubtful() {
			op.mintID()
			return true
		}
	}
	return passing(err.Code)
}

// passing reports whether the same request may fare better later or elsewhere.
func passing(code Code) bool {
	return slices.Contains([]Code{Overloaded, NoQuorum, Stale, SessionBehind, Timeout, Unavailable}, code)
}

func (op *operation) abandon() {
	op.client.mu.Lock()
	defer op.client.unlock()
	if !op.finished {
		op.fail(op.whyLate())
	}
}

// doubtful reports whether an attempt may have run, or yet may: one that is still open, whatever the others were told.
func (op *operation) doubtful() bool { return op.maybe || len(op.open) > 0 }

func (op *operation) fail(err *Error) { op.failWith(nil, err) }

func (op *operation) failWith(last *Reply, cause *Error) {
	reply := Reply{ID: op.request.ID, Attempts: op.attempts}
	if last != nil {
		reply = *last
	}
	maybe := op.doubtful() || op.reused && cause.Code != Conflict
	reply.Err = &Error{Code: cause.Code, Detail: cause.Detail, RetryAfter: cause.RetryAfter, StampMs: cause.StampMs, MaybeApplied: op.push == nil && maybe}
	op.finish(reply, reply.Err)
}

func (op *operation) finish(reply Reply, err error) {
	c := op.client
	if op.finished = true; reply.Err == nil || reply.Err.Code != Overloaded {
		c.budget.earn()
	}
	if op.timer != nil {
		op.timer.Stop()
	}
	if op.push != nil {
		op.unsubscribe()
		op.group.watches = slices.DeleteFunc(op.group.watches, func(other *operation) bool { return other == op })
	}
	last := c.calls[len(c.calls)-1]
	c.calls[op.index], last.index = last, op.index
	c.calls = slices.Delete(c.calls, len(c.calls)-1, len(c.calls))
	c.later(func() { op.done(reply, err) })
	op.leave(&reply.Reply)
}
