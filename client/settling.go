package client

import (
	"slices"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// standIn gives the call that keeps this one's place, if an attempt could yet land behind a later write.
//
// In a causal group it is the same write again, so that a cut-off site can settle it too: a stamped write is applied, and the owner
// fences any other. Otherwise it is a call-off, which never runs, and is answered once no attempt of the write can.
// So is a write whose session has lost what it had seen. Only that keeps its argument, by which a site can tell that it is stamped.
func (op *operation) standIn(end *call.Reply) *operation {
	if op.client.closing || end.Saved != 0 {
		return nil
	}
	stub := &operation{request: op.request, mintedAt: op.mintedAt, raise: op.raise, reused: op.reused, serial: op.serial, losses: op.losses, done: func(Reply, error) {}, maybe: true, finished: true}
	stub.place = place{nonce: op.nonce, givenUp: true, callOff: op.callOff, sentAsWrite: op.sentAsWrite, borrows: op.borrows || op.group.ownerRunsWrites()}
	switch writes, known := op.client.pool.methods.writes(&op.request); {
	case op.givenUp && barred(end.Err):
		stub.borrows = true
	case op.givenUp && end.Err != nil && end.Err.Code == SessionLost:
		stub.callOff = true
	case op.givenUp:
		if end.Err == nil || !op.curable(end.Err) {
			return nil
		}
	case op.group.ownerRunsWrites() && end.Err != nil && end.Err.Code == RequestExpired:
		return nil
	case known && !writes && !op.sentAsWrite:
		return nil
	case !op.unsettled(end.Err):
		return nil
	case known && !writes: // one attempt has met code that reads, and another may have met code that writes
		stub.borrows = true
	}
	if stub.borrows {
		stub.callOff, stub.request.Argument = true, nil
	}
	stub.request.Timeout, stub.request.Once = withTimeToCarry(call.DefaultTimeout, &stub.request), false
	return stub
}

// unsettled reports whether a run under the call's ID may still take effect.
func (op *operation) unsettled(err *Error) bool {
	switch {
	case op.doubtful() && op.sentInLine:
		return true
	case err == nil || err.Code == Conflict || err.Code == FunctionError:
		return false
	}
	return op.reused && err.Code == StaleID || op.mayRepeatLocalWrite()
}

// mayRepeatLocalWrite reports whether a site may hold an earlier Client's run under this call's ID, which no stop would reach.
func (op *operation) mayRepeatLocalWrite() bool {
	if !op.reused || !op.group.causal || op.group.ownerRunsWrites() {
		return false
	}
	made, dated := schema.TimeOfID(op.request.ID)
	return dated && made.UnixMilli() <= op.group.takenOverMs
}

// barred reports whether a call's method is gone, or is no longer the caller's to call.
func barred(err *Error) bool { return err != nil && (err.Code == Forbidden || err.Code == NotFound) }

// calledOff reports whether an answer is about the settling of a write, and not about its method.
func (op *operation) calledOff(reply *call.Reply) bool {
	return op.callOff || op.givenUp && reply.Err == nil && reply.Saved == 0
}

// share ends a write whose method was barred to the call-off before it.
func (op *operation) share(err *Error) {
	if op != nil && !op.finished && barred(err) {
		op.fail(err)
	}
}

// settle sends the given-up calls again, marked so, if any call waits behind them.
func (c *Client) settle(l *line) {
	if l.wanted == 0 || c.closing {
		return
	}
	for _, op := range slices.Clone(l.givenUp) {
		if op.client == nil && (!op.borrows || op.borrowMethod(&c.pool.methods)) {
			if op.finished = false; c.enlist(op) {
				op.try()
			}
		}
	}
}

// borrowMethod gives a call-off the method of a write that waits for it, since a deploy may have taken its own away.
func (op *operation) borrowMethod(all *methods) bool {
	for later := op.behind; later != nil; later = later.behind {
		if writes, _ := all.writes(&later.request); writes && !later.givenUp {
			op.lender, op.request.Method = later, later.request.Method
			return true
		}
	}
	return false
}
