package state

import (
	"strings"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A message or a timer that fails is kept, and tried again until it runs or an operator discards it.
//
// A failed message leaves the outbox, and goes back for each retry. At first it holds up the messages behind it, so that
// a short trouble changes no order. After that they pass it, and a receiver's failed messages are tried in rounds,
// from the first to the last. journal/decisions/messages-and-backups/failed-messages.md has the reasons. Times are in milliseconds.
const (
	firstBackoff, longestBackoff = 125, 5 * 60_000
	holdFor, heldAttempts        = 30_000, 8 // whose backoffs add up to about that
	heldOverruns                 = 3         // as do these runs, of 10 s each

	// Causes are kept whether or not the group has room, so one with many failures keeps short ones.
	maxCauseBytes, shortCauseBytes, manyFailures = 1 << 10, 64, 100
	// MaxFailedBytes bounds the failed messages for one receiver, which would otherwise leave their sender no room.
	MaxFailedBytes = 2 << 20
	// JamCause begins the error of a run that sends past that.
	JamCause = "jammed: "
)

// Failure is the history of a message or a timer that has failed.
type Failure struct {
	Cause    string // the last
	Version  uint64 // of the function that failed last, or zero if there was no such function
	Attempts uint64
	Since    int64
}

// Code implements wire.Value.
func (f *Failure) Code(c *wire.Coder) {
	wire.String(c, &f.Cause)
	wire.Uint(c, &f.Version)
	wire.Uint(c, &f.Attempts)
	wire.Int(c, &f.Since)
}

// again gives the history with one more failure. The receiver may be nil.
func (f *Failure) again(cause string, version uint64, now int64) *Failure {
	next := &Failure{strings.Clone(clip(cause, maxCauseBytes)), version, 1, now}
	if f != nil {
		next.Attempts, next.Since = f.Attempts+1, f.Since
	}
	return next
}

func clip(cause string, bytes int) string {
	return strings.ToValidUTF8(cause[:min(len(cause), bytes)], "")
}

// causeBytes is how much of a message's or a timer's cause a state has room for.
func causeBytes(keys Keys) int {
	if FailedCount(keys) > manyFailures {
		return shortCauseBytes
	}
	return maxCauseBytes
}

// Backoff is how long the next attempt waits.
func (f *Failure) Backoff() int64 {
	return min(int64(firstBackoff)<<min(f.Attempts-1, 16), longestBackoff)
}

// FailedCount is how many of a group's messages and timers have failed.
func FailedCount(keys Keys) int64 { return ledgerOf(keys).Failed }

func (d *Draft) countFailed(n int64) {
	l := ledgerOf(d)
	l.Failed += n
	d.setLedger(l)
}

// planRetry has a channel or a timer looked at after a wait, and gives the time.
func (d *Draft) planRetry(key string, now, wait int64) int64 {
	l := ledgerOf(d)
	l.Planned, d.Header.Time = max(l.Planned, now), max(d.Header.Time, now)
	d.setLedger(l)
	d.schedule(now+wait, key)
	return now + wait
}

// ClockSlack is how far a clock may go back before retries are planned anew.
const ClockSlack = 2000

// RetriesArePutOff reports whether a clock that was ahead has planned a retry.
func RetriesArePutOff(keys Keys, now int64) bool { return ledgerOf(keys).Planned > now+ClockSlack }

// Jammed reports whether a receiver has so many failed messages that it may be sent no more.
// Once a second one holds up the others, those that wait count too, since each may take as long.
func Jammed(keys Keys, to Group) bool {
	if to.Ticket() != "" {
		return jammedAlone(keys, to)
	}
	ch, _ := channelTo(keys, to)
	return ch.FailedBytes > MaxFailedBytes ||
		ch.Young != 0 && ch.FailedBytes+ch.Waiting > MaxFailedBytes && passesFailed(keys, &OutboxMessage{To: to, Number: ch.Young})
}

// StillFails reports whether a receiver's first failed messages have failed under a version, and by their own fault.
// If not, they may be waiting for nothing but this group, which the receiver is jammed toward in its turn.
func StillFails(keys Keys, to Group, version uint64) (fails bool) {
	queue, looks := queuesOf(failedKeys, to), 64
	keys.Scan(queue, after(queue), func(_, value []byte) bool {
		var l OutboxMessage
		wire.MustDecode(value, &l)
		fails, looks = l.Failure.Version >= version && !strings.HasPrefix(l.Failure.Cause, JamCause), looks-1
		return fails && looks > 0
	})
	return fails
}

func (l *OutboxMessage) bytes() int64 {
	return int64(len(l.key(failedKeys)) + len(l.To) + len(l.Method) + len(l.Argument))
}

func (l *OutboxMessage) failedBytes() int64 { return l.bytes() + int64(len(l.Failure.Cause)) }

func passesFailed(keys Keys, l *OutboxMessage) bool {
	passes := false
	keys.Scan(queueOf(failedKeys, l.To), l.key(failedKeys), func(_, _ []byte) bool {
		passes = true
		return false
	})
	return passes
}

func (d *Draft) removeMessage(ch *channel, kind string, l *OutboxMessage) {
	if d.remove(l.key(kind)); l.Failure != nil {
		ch.FailedBytes -= l.failedBytes()
		d.countFailed(-1)
	} else if ch.Waiting > 0 {
		ch.Waiting = max(ch.Waiting-l.bytes(), 0)
	}
	if ch.Young == l.Number {
		ch.Young = 0
	}
}

// failMessage moves a message from the outbox to the failed ones.
func (d *Draft) failMessage(ch *channel, l *OutboxMessage, bounce *Bounce, now int64) *Failure {
	d.removeMessage(ch, outboxKeys, l)
	l.Failure = l.Failure.again(clip(bounce.Cause, causeBytes(d)), bounce.Version, now)
	if mutant.On("failed message is dropped") {
		return l.Failure
	}
	wait := l.Failure.hold(bounce.Overran, now)
	if bounce.Missing && missingForLong(d, l, now) { // so this message has been bound to fail ever since it was sent
		wait = min(wait, int64(l.Number/numbersPerMilli)+holdFor-now)
	}
	if wait = max(wait, min(bounce.Wait, longestBackoff)); l.To.Ticket() != "" {
		wait = l.holdAlone(bounce.Wait, now)
	}
	if wait > 0 && !mutant.On("failed message holds up nothing") {
		ch.Held, ch.Young, ch.HeldUntil = l.Number, max(ch.Young, l.Number), d.planRetry(sentKeys+string(l.To), now, wait)
	}
	if bounce.Wait > 0 { // or an earlier message's round would end the hold
		ch.RetryAt = max(ch.RetryAt, ch.HeldUntil)
	}
	d.store(l.key(failedKeys), wire.Encode(l))
	ch.FailedBytes += l.failedBytes()
	d.countFailed(1)
	return l.Failure
}

// missingForLong reports whether an earlier message has outlasted its hold with the failure that this one has just had.
func missingForLong(keys Keys, l *OutboxMessage, now int64) (found bool) {
	keys.Scan(queueOf(failedKeys, l.To), l.key(failedKeys), func(_, value []byte) bool {
		var earlier OutboxMessage
		wire.MustDecode(value, &earlier)
		f := earlier.Failure
		found = (strings.HasPrefix(f.Cause, l.Failure.Cause) || strings.HasPrefix(l.Failure.Cause, f.Cause)) && // either may be short
			f.Version == l.Failure.Version && f.Attempts > heldAttempts && f.Since <= now-holdFor
		return !found
	})
	return found
}

// hold is how long a message that has just failed holds up those behind it, if at all.
func (f *Failure) hold(overran bool, now int64) int64 {
	switch {
	case f.Attempts <= heldAttempts && (!overran || f.Attempts <= heldOverruns): // which an outage or a wrong clock can't use up
		return f.Backoff()
	case f.Since > now+holdFor:
		return 0
	}
	return min(f.Backoff(), f.Since+holdFor-now)
}

// retryFrom ends a hold, and puts the first failed message from a number on back in the outbox. No attempt may be open.
func (d *Draft) retryFrom(ch *channel, to Group, from uint64, now int64) {
	ch.Held, ch.HeldUntil, ch.Resume = 0, 0, 0
	if l := firstMessage(d, failedKeys, to, from); l != nil {
		d.remove(l.key(failedKeys))
		d.store(l.key(outboxKeys), wire.Encode(l))
	}
	d.Header.recheck(now)
}

// continueRound follows a message's run, or its failure. While nothing has changed, retries take turns with new messages,
// which a long round would otherwise hold up.
func (d *Draft) continueRound(ch *channel, l *OutboxMessage, failure *Failure, now int64) {
	if l.Failure == nil {
		if ch.Resume != 0 {
			d.retryFrom(ch, l.To, ch.Resume, now)
		}
		return
	}
	if next := firstMessage(d, outboxKeys, l.To, 0); ch.Young == 0 && next != nil && next.Failure == nil && failure != nil && unmended(d, l, failure.Version) {
		ch.Resume = l.Number + 1
	} else {
		d.retryFrom(ch, l.To, l.Number+1, now)
	}
}

// unmended reports whether a message, and the next in its round, had both failed under a version before.
// The first alone doesn't tell: it may have been tried many times since a deploy, while it held up the others.
func unmended(keys Keys, l *OutboxMessage, version uint64) bool {
	next := firstMessage(keys, failedKeys, l.To, l.Number+1)
	return l.Failure.Version == version && (next == nil || next.Failure.Version == version)
}

// advance begins the retries that are due, or sets a time for them, and stores the channel. No attempt may be open.
func (d *Draft) advance(ch *channel, to Group, now int64) {
	defer d.setChannel(to, ch)
	if ch.FailedBytes == 0 {
		ch.RetryAt, ch.Version, ch.Resume, ch.Young, ch.Waiting = 0, 0, 0, 0, 0
		return
	}
	if first := firstMessage(d, outboxKeys, to, 0); ch.Held == 0 && first != nil && (first.Failure != nil || ch.Resume != 0) {
		return // a round is under way
	}
	first := firstMessage(d, failedKeys, to, 0)
	switch {
	case ch.RetryAt != 0 && ch.RetryAt <= now:
		ch.RetryAt = 0
		d.retryFrom(ch, to, 0, now)
	case ch.Held != 0 && ch.HeldUntil <= now:
		d.retryFrom(ch, to, ch.Held, now)
	case ch.RetryAt == 0 && first != nil && first.Number != ch.Held:
		ch.RetryAt = d.planRetry(sentKeys+string(to), now, first.Failure.Backoff())
	}
}

// retryIfDue is advance at any moment. An attempt that may be open is left to Conclude.
func (d *Draft) retryIfDue(to Group, now int64) {
	ch, _ := channelTo(d, to)
	due := ch.Held != 0 && ch.HeldUntil <= now || ch.RetryAt != 0 && ch.RetryAt <= now
	if due && (NextAttempt(d, to) == nil || mutant.On("retry takes the number of an open attempt")) {
		d.advance(&ch, to, now)
	}
}

// FailTimer keeps a timer whose call has failed, and sets a time for the next attempt.
func (d *Draft) FailTimer(t Timer, cause string, version uint64, now int64) *Failure {
	t.Failure = t.Failure.again(clip(cause, causeBytes(d)), version, now)
	wait := t.Failure.Backoff()
	if t.Every > 0 {
		wait = min(wait, t.Every)
	}
	t.RetryAt = d.planRetry(timerKeys+t.Name, now, wait)
	if d.setTimer(t); mutant.On("failed timer is dropped") {
		d.cancelTimer(t.Name)
	}
	return t.Failure
}
