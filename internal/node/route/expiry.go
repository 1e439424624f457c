package route

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A causal site that loses its owner takes back the calls that it has forwarded, and runs them itself. A write that it had sent
// could still arrive when the cut heals, and a delete would then take adds that were made after it had been answered.
// So such a write carries an Expiry, by the owner's own clock, and the site waits that out.

const (
	// writeLasts is enough for a write that is sent on a reading of four seconds ago.
	writeLasts = 700 * time.Millisecond
	// ExpiresWithin is when a write that has just been sent has surely expired.
	ExpiresWithin = writeLasts * 8 / 7
)

// Expiry is the age of a group, in one epoch, past which a write may not run. The zero Expiry is none.
type Expiry struct {
	Epoch uint64
	Age   int64 // as in state.Requests
}

// Code implements wire.Value.
func (x *Expiry) Code(c *wire.Coder) {
	if wire.Int(c, &x.Age); x.Age != 0 {
		wire.Uint(c, &x.Epoch)
	}
}

// Passed reports whether a write has expired for an owner. No other epoch's age says anything of it.
func (x *Expiry) Passed(epoch uint64, age int64) bool {
	return x.Age != 0 && (epoch != x.Epoch || age > x.Age) && !mutant.On("a forwarded write never expires")
}

// AgeReading is an age that a group had reached by a moment of this node's clock.
type AgeReading struct {
	epoch uint64
	age   int64
	at    time.Duration
}

// Note takes a reading from an owner's answer.
func (r *AgeReading) Note(a *Answer, now time.Duration) { *r = AgeReading{a.Epoch, a.Age, now} }

// Expiry gives that of a write which is sent now. The owner's clock may run an eighth slower than this node's.
func (r *AgeReading) Expiry(now time.Duration) Expiry {
	return Expiry{r.epoch, r.age + ((now-r.at)*7/8 + writeLasts).Milliseconds()}
}

// prolong sends a write again that has come to its owner too late. If it was for the right epoch, it is given twice as long.
func (e *pendingCall) prolong(a *Answer) {
	x := &e.call.Expiry
	if !x.Passed(a.Epoch, a.Age) { // the answer is to an earlier attempt
		return
	}
	if a.Epoch == x.Epoch {
		e.prolonged = min(e.prolonged+1, 6)
	}
	*x, e.expiredAt = Expiry{a.Epoch, a.Age + (writeLasts << e.prolonged).Milliseconds()}, e.router.Now()+ExpiresWithin<<e.prolonged
	e.route, e.failures = a.Token.Route, 0
	e.attempt()
}

// recalled reports whether the call's sender wants it back, and no attempt can begin to write any more.
func (e *pendingCall) recalled(now time.Duration) bool {
	return e.options.Recalls != nil && e.options.Recalls() && (!e.options.Writes || e.call.Expiry.Age != 0 && (now >= e.expiredAt || mutant.On("a site takes a write back at once")))
}

// Awaits reports whether one of this node's own calls is still wanted. Such a call needs no Expiry here.
func (r *Router) Awaits(c *Call) bool { return r.pendingCalls[c.Number] != nil }
