package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"tagalong/internal/node/mutant"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// Messages from one group to another run one at a time, each attempt under a higher number than the last.
// The receiver gives a number one outcome for good: the message ran, or it bounced. So a sender that has heard
// a bounce may send the message again, keep it or discard it, and no late copy of the attempt can run.
//
// The sender's committed state fixes which message has the next number: the first in its outbox. That changes only with
// an outcome, or while no attempt can be under way. failed.go has the bounces, mail_batch.go sends many at once, and counts.go forgets idle peers.

// OutboxMessage is a message from one group to another.
type OutboxMessage struct {
	To Group
	// Number orders the messages to one receiver. It is about the time of sending in microseconds, but nothing rests on that.
	Number   uint64
	Method   string
	Argument []byte
	Failure  *Failure
	Imported bool // it came in an archive, so it may have run where that was made
	Unsure   bool // it may have run. See unsure.go
	Unposted bool // no attempt at it has left. See unposted.go
	// Reply, unless empty, is the sender's method that takes an endpoint's response, or the message if its receiver is gone.
	Reply string
}

// Code implements wire.Value.
func (l *OutboxMessage) Code(c *wire.Coder) {
	wire.String(c, &l.To)
	wire.Uint(c, &l.Number)
	wire.String(c, &l.Method)
	wire.Bytes(c, &l.Argument)
	if wire.More(c, l.Failure != nil || l.Imported || l.Reply != "") {
		if wire.Optional(c, &l.Failure); wire.More(c, l.Imported || l.Unsure || l.Reply != "") {
			if wire.Flags(c, &l.Imported, &l.Unsure, &l.Unposted); wire.More(c, l.Reply != "") {
				wire.String(c, &l.Reply)
			}
		}
	}
}

// Endpoint reports whether a receiver is outside the cluster, so that its messages are HTTP requests.
func (g Group) Endpoint() bool { return strings.HasPrefix(string(g), outbound.Function+"/") }

// takesMessages is false of the platform's own groups.
func (g Group) takesMessages() bool { return !g.System() || g.Endpoint() }

const numbersPerMilli = 1000

// queueOf is the prefix of a receiver's messages, among outboxKeys or failedKeys.
func queueOf(kind string, to Group) string { return kind + bigEndian(uint64(len(to))) + string(to) }

func receiverIn(key []byte) Group { return Group(key[len(outboxKeys)+8 : len(key)-8]) }

func (l *OutboxMessage) key(kind string) string {
	if l.Unsure {
		kind = unsureKeys
	}
	return queueOf(kind, l.To) + bigEndian(l.Number)
}

// firstMessage gives a queue's first message from a number on, or nil.
func firstMessage(keys Keys, kind string, to Group, from uint64) *OutboxMessage {
	queue := queueOf(kind, to)
	return firstMessageIn(keys, queue+bigEndian(from), after(queue))
}

func firstMessageIn(keys Keys, from, to string) (l *OutboxMessage) {
	keys.Scan(from, to, func(_, value []byte) bool {
		l = new(OutboxMessage)
		wire.MustDecode(append([]byte(nil), value...), l)
		return false
	})
	return l
}

// channel is what a sender knows of its messages to one receiver.
type channel struct {
	Sent uint64 // the last message's Number
	Used uint64 // no attempt up to this number is still open
	Age  int64  // the group's, at the last change
	Own  uint64 // Sent, as it was before the last import

	FailedBytes int64  // of the messages that have failed
	Version     uint64 // of the receiver's function, at the last bounce
	RetryAt     int64  // when the failed messages are next tried, from the first
	Held        uint64 // unless zero, nothing is sent until HeldUntil, and then this failed message goes first
	HeldUntil   int64
	Resume      uint64 // unless zero, a round goes on from this number after the new message that is under way
	Young       uint64 // unless zero, no new message may pass this failed one yet, though a round has ended its hold
	Waiting     int64  // bytes of the messages that were sent behind failed ones, and have yet to be tried
	Untaken     bool   // it has yet to hear that any message has run
	Taken       bool   // it has heard that one has. An earlier release's count has neither
	// Era is one more than the group's epoch when the channel began. A restore, a recovery and an accepted loss begin it anew, so within an era a message leaves only by running or being discarded.
	Era uint64
	// Through, unless zero, is the number of the last attempt in the open batch.
	Through uint64
}

func (ch *channel) Code(c *wire.Coder) {
	if wire.Uint(c, &ch.Sent); !wire.More(c, true) {
		return
	}
	wire.Uint(c, &ch.Used)
	wire.Int(c, &ch.Age)
	if wire.More(c, *ch != channel{Sent: ch.Sent, Used: ch.Used, Age: ch.Age}) {
		wire.Uint(c, &ch.Own)
		wire.Int(c, &ch.FailedBytes)
		wire.Uint(c, &ch.Version)
		wire.Int(c, &ch.RetryAt)
		wire.Uint(c, &ch.Held)
		wire.Int(c, &ch.HeldUntil)
		wire.Uint(c, &ch.Resume)
		if wire.More(c, ch.Young != 0 || ch.Waiting != 0 || ch.Untaken || ch.Taken || ch.Era != 0) {
			wire.Uint(c, &ch.Young)
			if wire.Int(c, &ch.Waiting); wire.More(c, ch.Untaken || ch.Taken || ch.Era != 0) {
				if wire.Flags(c, &ch.Untaken, &ch.Taken); wire.More(c, ch.Era != 0) {
					if wire.Uint(c, &ch.Era); wire.More(c, ch.Through != 0) {
						wire.Uint(c, &ch.Through)
					}
				}
			}
		}
	}
}

func channelTo(keys Keys, to Group) (ch channel, exists bool) {
	exists = load(keys, sentKeys+string(to), &ch)
	return ch, exists
}

func (d *Draft) setChannel(to Group, ch *channel) {
	if to.Ticket() != "" && ch.FailedBytes == 0 {
		d.delete(sentKeys + string(to))
		return
	}
	ch.Age, ch.Era = d.Header.Requests.Age, cmp.Or(ch.Era, d.Header.Epoch+1)
	d.set(sentKeys+string(to), wire.Encode(ch))
}

// numberOf is the number of the attempt at the first message in the outbox.
func (ch *channel) numberOf(first *OutboxMessage) uint64 { return max(first.Number, ch.Used+1) }

// Send puts a message at the end of the outbox, as a new one.
func (d *Draft) Send(l OutboxMessage, now int64) (key string) {
	to := l.To.Common()
	ch, exists := channelTo(d, to)
	if !exists {
		ch.Sent, ch.Untaken = d.addCount(now).floor(), true
	}
	ch.Sent = max(ch.Sent+1, uint64(min(max(now, 0), endOfTime))*numbersPerMilli)
	message := OutboxMessage{To: l.To, Number: ch.Sent, Method: l.Method, Argument: l.Argument, Reply: l.Reply}
	if ch.FailedBytes > 0 && to == l.To {
		ch.Waiting += message.bytes()
	}
	d.setChannel(to, &ch)
	key = message.key(outboxKeys)
	d.store(key, wire.Encode(&message))
	d.recheckNew(l.To, now)
	return key
}

// NextReceiver gives the first group after previous for which messages are in the outbox, or "".
func NextReceiver(keys Keys, previous Group) (to Group) {
	keys.Scan(after(queueOf(outboxKeys, previous)), after(outboxKeys), func(key, _ []byte) bool {
		to = receiverIn(key)
		return false
	})
	return to
}

// HasMessages reports whether any message is undelivered.
func HasMessages(keys Keys) bool {
	return NextReceiver(keys, "") != "" || firstMessageIn(keys, failedKeys, after(failedKeys)) != nil
}

// Attempt is one try at delivering a message.
type Attempt struct {
	OutboxMessage *OutboxMessage
	Number        uint64
	// Passes says that earlier messages have failed under Version. Under another they must be tried first.
	Passes  bool
	Version uint64
}

// NextAttempt gives the attempt that a receiver is to be sent now, or nil.
func NextAttempt(keys Keys, to Group) *Attempt {
	ch, _ := channelTo(keys, to)
	if ch.Held != 0 {
		return nil
	}
	first := firstMessage(keys, outboxKeys, to, 0)
	if first == nil {
		return nil
	}
	return &Attempt{first, ch.numberOf(first), ch.FailedBytes > 0 && passesFailed(keys, first), ch.Version}
}

// Bounce says that an attempt has not run, and never will. If it is Unsure, its message may have run in another history.
type Bounce struct {
	Cause   string // of its failure. With none, the message only needs another attempt
	Version uint64 // of the receiver's function
	Horizon uint64 // the receiver takes no number up to this
	Overran bool   // the run met the limit on its time
	Missing bool   // the receiver, its function or the method is, so the message's argument and the receiver's keys had no part in it
	Unsure  bool   // from version 7
	Wait    int64  // milliseconds for which an endpoint has asked to be left alone. It doesn't travel
}

// Code implements wire.Value.
func (b *Bounce) Code(c *wire.Coder) {
	wire.String(c, &b.Cause)
	wire.Uint(c, &b.Version)
	wire.Uint(c, &b.Horizon)
	wire.Flags(c, &b.Overran, &b.Missing, &b.Unsure)
}

// Conclude takes in the outcome of an attempt: a bounce, or nil if it ran. It gives the message's Failure, if that is new.
func (d *Draft) Conclude(a *Attempt, bounce *Bounce, now int64) (failure *Failure) {
	message := *a.OutboxMessage
	ch, _ := channelTo(d, message.To)
	ch.Used = a.Number
	switch {
	case bounce == nil:
		ch.Untaken, ch.Taken = false, true
		d.removeMessage(&ch, outboxKeys, &message)
	case bounce.Unsure: // it leaves the queue as if it had run
		d.removeMessage(&ch, outboxKeys, &message)
		d.keepUnsure(&message, now)
		d.countFailed(1)
		bounce = nil
	case bounce.Cause == "":
		ch.Used = max(ch.Used, bounce.Horizon)
	default:
		failure = d.failMessage(&ch, &message, bounce, now)
	}
	if ch.batchGoesOn(d, a, bounce == nil) {
		d.setChannel(message.To, &ch)
		return nil
	}
	if ch.Held == 0 && (bounce == nil || failure != nil) {
		d.continueRound(&ch, a.OutboxMessage, failure, now)
	}
	if bounce != nil && bounce.Version != 0 {
		if a.Passes && bounce.Version != ch.Version {
			d.retryFrom(&ch, message.To, 0, now)
		}
		ch.Version = bounce.Version
	}
	d.advance(&ch, message.To, now)
	return failure
}

// receipt is what a receiver knows of one sender: the last attempt, and its outcome.
type receipt struct {
	Number           uint64
	Age              int64 // the group's, at the time
	Bounced, Overran bool
	Foreign          bool // it came in an archive that may be another group's, so it speaks only of imported messages
	Untaken          bool // every attempt so far has bounced
	Vague            bool // it is the first release's, whose message may have run or been dropped
	// Cause and Version are those of a failure, whose sender may have stopped waiting for it.
	Cause   string
	Version uint64
}

func (r *receipt) Code(c *wire.Coder) {
	if wire.Uint(c, &r.Number); wire.More(c, true) {
		wire.Int(c, &r.Age)
		wire.Flags(c, &r.Bounced, &r.Overran, &r.Foreign, &r.Untaken, &r.Vague)
		if wire.More(c, r.Cause != "") {
			wire.String(c, &r.Cause)
			wire.Uint(c, &r.Version)
		}
	} else {
		r.Vague = true
	}
}

// Outcome reports whether an attempt's outcome is fixed already, and gives it as Conclude takes it.
func Outcome(keys Keys, from Group, number uint64, imported bool) (bounce *Bounce, fixed bool) {
	var last receipt
	if !load(keys, inboxKeys+string(from), &last) || last.Foreign && !imported {
		l := ledgerOf(keys)
		if number <= l.Unasked && l.Unasked != 0 {
			return &Bounce{Unsure: true}, true
		}
		// It may be a late copy of an attempt that has been forgotten. If it isn't, its sender will hear this.
		if horizon := mutant.Zero("forgotten message runs again", l.Horizon); number <= horizon {
			return &Bounce{Horizon: horizon}, true
		}
		return nil, false
	}
	if number == last.Number && last.Bounced && !mutant.On("repeat of a bounce counts as taken") {
		return &Bounce{Cause: last.Cause, Version: last.Version, Overran: last.Overran}, true
	}
	if number < last.Number && last.Untaken { // its sender may have been turned back by a restore
		return &Bounce{Horizon: last.Number}, true
	}
	if number < last.Number && last.Foreign { // it may have failed there, and been passed
		return &Bounce{Unsure: true}, true
	}
	return nil, number <= mutant.Zero("message is taken twice", last.Number)
}

// FixOutcome records that an attempt has run, or has bounced.
func (d *Draft) FixOutcome(from Group, number uint64, bounced bool, now int64) {
	d.setReceipt(from, receipt{Number: number, Bounced: bounced}, now)
}

// FixBounce is FixOutcome for a bounce that a repeat of the attempt must get too.
func (d *Draft) FixBounce(from Group, number uint64, bounce *Bounce, now int64) {
	const keptBytes = 128 // receipts don't count in a group's size
	cause := bounce.Cause[:min(len(bounce.Cause), keptBytes)]
	d.setReceipt(from, receipt{Number: number, Bounced: true, Overran: bounce.Overran, Cause: cause, Version: bounce.Version}, now)
}

func (d *Draft) setReceipt(from Group, r receipt, now int64) {
	key := inboxKeys + string(from)
	last := receipt{Untaken: true}
	if value, known := d.Get(key); known {
		last = receipt{}
		wire.MustDecode(value, &last)
	} else {
		d.addCount(now)
	}
	r.Age, r.Untaken = d.Header.Requests.Age, r.Bounced && last.Untaken
	d.set(key, wire.Encode(&r))
}

// HoldMessages lets no message leave or arrive until a time. Zero ends the hold.
// Otherwise only a restore shortens a restore's hold, since a backup may take its brief ones meanwhile.
func (d *Draft) HoldMessages(until int64, restores bool) {
	old, _ := d.Get(holdKey)
	oldUntil, size := binary.Uvarint(old)
	switch value := binary.AppendUvarint(nil, uint64(until)); {
	case until == 0:
		d.delete(holdKey)
	case restores:
		d.set(holdKey, append(value, 1)) // the mark
	case size == len(old) || until > int64(oldUntil):
		d.set(holdKey, value)
	}
}

// MessagesHeld reports whether a hold is in force.
func MessagesHeld(keys Keys, now int64) bool { return heldUntil(keys) > max(now, 0) }

func heldUntil(keys Keys) int64 {
	value, _ := keys.Get(holdKey)
	until, _ := binary.Uvarint(value)
	return int64(until)
}

// Posts reports whether changes may let a message leave.
func Posts(changes []Change) bool {
	return slices.ContainsFunc(changes, func(ch Change) bool {
		return strings.HasPrefix(ch.Key, outboxKeys) || strings.HasPrefix(ch.Key, sentKeys) || ch.Key == holdKey
	})
}
