package client

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"tagalong/internal/call"
)

const (
	// maxGivenUp is how many given-up calls a line may gather before a call that may be a read is sent only as one.
	maxGivenUp = 64
	// firstWindow is how many attempts follow a break at first. Each answer allows two more, so a line that keeps breaking wastes few.
	firstWindow = 8
)

// A line is a group's unanswered writes, in the order that they were started. The Client's lock guards it.
//
// Each is sent at once and names the one before, and the group refuses it unless that has run. It is then parked, and goes
// again when that one has. A write that ends with its outcome unknown keeps its place, given up, until the group has settled it.
type line struct {
	last      *operation
	wanted    int          // those not given up
	givenUp   []*operation // the others
	sendings  uint64       // counts attempts
	brokenAt  uint64       // attempts up to this one may be behind one that was refused as out of turn
	allowed   uint64       // the last attempt that a parked call may make; zero for no limit
	held      *operation   // the first to wait although the call before it was under way
	lastError *Error       // of any in the line
	latest    uint64       // the serial of the last to join
	stops     stops
}

// A place is an operation's in its line.
type place struct {
	before, behind *operation
	nonce          uint64     // zero if it is in no line
	sending        uint64     // of its last attempt
	lender         *operation // the later write whose method a call-off goes under
	parked         bool
	givenUp        bool
	callOff        bool // it is given up, and asks only to be fenced off
	borrows        bool // it is called off with no argument, under a later write's method
	sentInLine     bool // an attempt has gone with its place, and so could write
	sentAsWrite    bool // an attempt has said that the client knows it for one
	asRead         bool // it has none, and so must not run as a write
}

// join puts a call that may write at the end of its line.
func (op *operation) join() { op.takePlace(op.client.pool.methods.writes(&op.request)) }

func (op *operation) takePlace(writes, known bool) {
	l := &op.group.line
	if op.asRead = known && !writes; op.asRead || op.request.Unordered || op.flushes() {
		return
	}
	l.latest = op.serial
	if op.nonce = 1; op.mintedAt == 0 {
		op.nonce += rand.Uint64N(1 << 48)
	}
	if op.before = l.last; l.last != nil {
		l.last.behind = op
		// A read must not wait for writes, which may be out of service while it is not.
		op.parked = known
	}
	l.last = op
	l.wanted++
	op.client.settle(l)
}

// order gives what the next attempt says of its place. A call with its caller's ID may be a repeat, whose record says
// nothing of the calls before it, so those are named too.
func (op *operation) order() (order call.Order, complete bool) {
	order = call.Order{Read: op.asRead, Nonce: op.nonce, GivenUp: op.givenUp, CallOff: op.callOff}
	order.Firm = op.givenUp || op.before != nil || op.behind != nil
	if writes, _ := op.client.pool.methods.writes(&op.request); op.nonce != 0 {
		order.Unsure, order.Stops = !writes, op.group.line.stops.ids(op.mayBeAtCutOffSite())
		order.NeverSure = op.givenUp && !writes && !op.sentAsWrite && !op.reused && !op.borrows
	}
	complete = true
	for earlier := op.before; earlier != nil; earlier = earlier.before {
		if complete = len(order.After) < call.MaxAfter; !complete {
			break
		}
		if order.After = append(order.After, call.Earlier{ID: earlier.request.ID, Nonce: earlier.nonce}); earlier.mintedAt != 0 {
			break
		}
	}
	// Only a known write may wait, or have given-up calls settled. Sent as a read, this one is answered or found to be a write.
	if order.Unsure && !op.givenUp && (!complete || len(op.group.line.givenUp) >= maxGivenUp) {
		return call.Order{Read: true}, true
	}
	return order, complete
}

// awaitsTurn reports whether an attempt must wait, because it would only be refused.
func (op *operation) awaitsTurn() bool {
	l, before := &op.group.line, op.before
	if before == nil {
		op.parked = false
		return false
	}
	if op.parked && (before.parked || len(before.open) == 0 || before.sending <= l.brokenAt) {
		return true
	}
	// If calls went on behind given-up ones, an outage would pile those up.
	op.parked = op.parked && (len(l.givenUp) > 0 && !op.givenUp || l.allowed != 0 && l.sendings >= l.allowed)
	if !op.parked && before.mintedAt == 0 {
		_, complete := op.order()
		op.parked = !complete
	}
	if op.parked && (l.held == nil || !l.held.parked || op.serial < l.held.serial) {
		l.held = op
	}
	return op.parked
}

// overtaken reports whether a later write may have been refused for want of this one.
func (op *operation) overtaken() bool {
	return op.behind != nil && op.sending <= op.group.line.brokenAt
}

// noteSent lets the next in line follow an attempt.
func (op *operation) noteSent(a *attempt) {
	if l := &op.group.line; op.nonce != 0 {
		l.sendings++
		op.sending, a.sending = l.sendings, l.sendings
		op.behind.release()
	}
}

func (op *operation) release() {
	if op == nil || op.finished || op.client.closing {
		return
	}
	if op.parked && !op.awaitsTurn() {
		op.try()
	}
}

// rejoin takes in that a deploy has turned the call into a write. None of its attempts can run.
func (op *operation) rejoin() {
	op.client.pool.methods.learn(&op.request, true)
	if op.open, op.maybe = nil, false; op.group.line.latest > op.serial && !op.request.Unordered {
		op.fail(call.Errorf(OutOfTurn, "a deploy has turned %q into a write, and a later write has been started meanwhile", op.request.Method))
		return
	}
	op.takePlace(true, true)
	op.try()
}

// fresh reports whether no write can have the call's ID, so that a copy may answer it as a read.
func (op *operation) fresh() bool {
	return op.mintedAt != 0 && (op.asRead || !op.doubtful())
}

// park takes in that an attempt was out of turn.
func (op *operation) park(a *attempt) {
	op.breakLine(a)
	op.parked = true
	op.client.settle(&op.group.line)
	op.release()
}

// breakLine notes that an attempt was a write and has not run, so that those sent behind it will be refused.
func (op *operation) breakLine(a *attempt) {
	if l := &op.group.line; a.sending > l.brokenAt {
		l.brokenAt, l.allowed = l.sendings, l.sendings+firstWindow
	}
	op.client.pool.methods.learn(&op.request, true)
}

// leave takes a call that has ended out of its line, unless it may still take effect.
func (op *operation) leave(end *call.Reply) {
	c, l := op.client, &op.group.line
	if op.nonce == 0 {
		return
	}
	if op.givenUp {
		l.givenUp = slices.DeleteFunc(l.givenUp, func(other *operation) bool { return other == op })
	} else {
		l.wanted--
	}
	stub := op.standIn(end)
	if end.Err != nil && (stub == nil || stub.callOff) {
		op.noteFailure(end.Err)
	}
	before, behind := op.before, op.behind
	op.before, op.behind = nil, nil
	if stub != nil {
		l.link(before, stub)
		l.link(stub, behind)
		l.givenUp = append(l.givenUp, stub)
		op.lender.share(end.Err)
		c.settle(l)
		return
	}
	if l.link(before, behind); l.last == nil {
		l.lastError, l.allowed = nil, 0
	} else if l.allowed != 0 {
		l.allowed += 2
	}
	held := l.held
	l.held = nil
	behind.release()
	held.release()
}

func (l *line) link(before, behind *operation) {
	if before != nil {
		before.behind = behind
	}
	if behind != nil {
		behind.before = before
	} else {
		l.last = before
	}
}

func bySerial(a, b *operation) int { return cmp.Compare(a.serial, b.serial) }

// methods remembers which of the methods that have answered are writes. The Clients of a Pool read it without a lock.
type methods struct {
	known atomic.Pointer[map[method]bool]
}

type method struct{ function, name string }

func (m *methods) writes(req *Request) (writes, known bool) {
	if all := m.known.Load(); all != nil {
		writes, known = (*all)[method{req.Function, req.Method}]
	}
	return writes, known
}

// learn may lose one of two updates made at once, which the next answer makes good.
func (m *methods) learn(req *Request, writes bool) {
	if was, known := m.writes(req); known && was == writes {
		return
	}
	all := map[method]bool{}
	if old := m.known.Load(); old != nil {
		all = maps.Clone(*old)
	}
	all[method{req.Function, req.Method}] = writes
	m.known.Store(&all)
}
