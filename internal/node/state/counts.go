package state

import (
	"bytes"

	"tagalong/internal/wire"
)

// A group keeps a count for each peer: a channel for a receiver, a receipt for a sender. One that has many forgets the idle ones.
//
// A sender forgets a channel with no messages, and from then on numbers all new channels above it. A receiver forgets a receipt
// once the sender has said that it has heard the outcome, and from then on bounces any such number from a sender that it doesn't know.
// So no message runs twice, whatever the clocks say. journal/decisions/messages-and-backups/message-counts.md has the reasons. Times are in milliseconds.
const (
	fewCounts  = 64   // a group with fewer keeps them, and so stays idle
	manyCounts = 1024 // a group with more keeps them for keepAtLeast, and not for keepUsually
	// CountsLast is how long, by the group's Age, a count is kept at least.
	CountsLast = keepAtLeast
)

// ledger sums up a group's mail.
type ledger struct {
	Horizon             uint64 // the highest number in a forgotten receipt
	Floor, ArchiveFloor uint64 // the same for channels: the group's own, and those of archives that it has imported
	Failed              int64  // messages and timers
	Planned             int64  // the latest time at which a retry was planned

	Counts int64  // about how many there are that could be forgotten in time
	TidyAt int64  // when a pass over them is due
	Cursor string // how far it has got
	Kept   int64  // how many it has left for the next

	// These are zero before version.Third.
	Shedding bool   // the pass also forgets senders that don't exist, so that the group can be deleted
	Unasked  uint64 // the highest number in such a sender's receipt. Up to that, an unknown sender's message may have run
}

func (l *ledger) Code(c *wire.Coder) {
	for _, field := range []*uint64{&l.Horizon, &l.Floor, &l.ArchiveFloor} {
		wire.Uint(c, field)
	}
	for _, field := range []*int64{&l.Failed, &l.Planned, &l.Counts, &l.TidyAt, &l.Kept} {
		wire.Int(c, field)
	}
	if wire.String(c, &l.Cursor); wire.More(c, l.sheds()) {
		wire.Flags(c, &l.Shedding)
		wire.Uint(c, &l.Unasked)
	}
}

func (l *ledger) sheds() bool { return l.Shedding || l.Unasked != 0 }

func (l *ledger) floor() uint64 { return max(l.Floor, l.ArchiveFloor) }

func ledgerOf(keys Keys) *ledger {
	l := new(ledger)
	if !load(keys, ledgerKey, l) {
		l.Counts = countCounts(keys) // of a group from before there were ledgers
	}
	return l
}

// countCounts stops once there are many.
func countCounts(keys Keys) (n int64) {
	scanCounts(keys, "", func(_, _ []byte) bool {
		n++
		return n <= manyCounts
	})
	return n
}

func scanCounts(keys Keys, from string, visit func(key, value []byte) bool) {
	going := true
	for _, kind := range []string{inboxKeys, sentKeys} {
		if going {
			keys.Scan(max(from, kind), after(kind), func(key, value []byte) bool {
				going = visit(key, value)
				return going
			})
		}
	}
}

func (d *Draft) setLedger(l *ledger) {
	if d.Header.Failing = l.Failed > 0; *l == (ledger{}) {
		d.delete(ledgerKey)
	} else {
		d.set(ledgerKey, wire.Encode(l))
	}
}

// addCount is told of a count before it is made.
func (d *Draft) addCount(now int64) *ledger {
	l := ledgerOf(d)
	l.Counts++
	d.planTidy(l, now)
	return l
}

// planTidy stores the ledger, with a time for a pass if it needs one.
func (d *Draft) planTidy(l *ledger, now int64) {
	if at := now + keepAtLeast; l.Counts > fewCounts && (l.TidyAt == 0 || l.TidyAt > at+keepAtLeast) {
		l.TidyAt = at
		d.schedule(at, ledgerKey)
	}
	d.setLedger(l)
}

// TidyIsDue reports whether a pass over the counts is due, or under way.
func TidyIsDue(keys Keys, now int64) bool {
	var l ledger
	return load(keys, ledgerKey, &l) && l.TidyAt != 0 && l.TidyAt <= now
}

// PutOffTidy leaves the pass for later.
func (d *Draft) PutOffTidy(now int64) {
	l := ledgerOf(d)
	l.TidyAt = 0
	d.planTidy(l, now)
}

// ShedCounts plans a pass that forgets all it can, and reports whether none was planned.
func (d *Draft) ShedCounts(now int64) bool {
	l := ledgerOf(d)
	if l.Shedding {
		return false
	}
	l.Shedding, l.Counts, l.Cursor, l.Kept = true, max(l.Counts, manyCounts+1), "", 0
	d.planTidy(l, now)
	return true
}

// IdleSender is a receipt that is old enough to be forgotten.
type IdleSender struct {
	From   Group
	Number uint64
	// The owner fills these in from the sender's answer. With neither, it is asked again in the next pass.
	Heard, Unknown bool
}

// Tidying is one step of a pass.
type Tidying struct {
	Senders   []IdleSender
	receivers []Group
	kept      int64
	next      string
}

// isIdle also holds of an Age from another group's life, which an import has brought.
func (d *Draft) isIdle(l *ledger, age int64) bool {
	keep, idle := int64(keepUsually), d.Header.Requests.Age-age
	if l.Counts > manyCounts {
		keep = keepAtLeast
	}
	return idle >= keep || idle <= -keep
}

// NextTidying finds up to limit idle counts.
func (d *Draft) NextTidying(limit int) *Tidying {
	const maxSeen = 4096
	l, t, seen := ledgerOf(d), new(Tidying), 0
	scanCounts(d, l.Cursor, func(key, value []byte) bool {
		if seen++; seen > maxSeen || len(t.Senders)+len(t.receivers) == limit {
			t.next = string(key)
			return false
		}
		var r receipt
		var ch channel
		switch peer := Group(key[1:]); {
		case bytes.HasPrefix(key, []byte(inboxKeys)) && wire.Decode(value, &r) == nil && d.isIdle(l, r.Age):
			t.Senders = append(t.Senders, IdleSender{From: peer, Number: r.Number})
		case bytes.HasPrefix(key, []byte(sentKeys)) && wire.Decode(value, &ch) == nil && d.isIdle(l, ch.Age):
			t.receivers = append(t.receivers, peer)
		default:
			t.kept++
		}
		return true
	})
	return t
}

// Tidy forgets those of a step's counts that may go.
func (d *Draft) Tidy(t *Tidying, now int64) {
	l := ledgerOf(d)
	l.Kept += t.kept
	for _, idle := range t.Senders {
		var r receipt
		if key := inboxKeys + string(idle.From); (idle.Heard || idle.Unknown && l.Shedding) && load(d, key, &r) && r.Number == idle.Number {
			if l.Horizon = max(l.Horizon, r.Number); !idle.Heard {
				l.Unasked = max(l.Unasked, r.Number)
			}
			d.delete(key)
		} else if !idle.Unknown {
			l.Kept++
		}
	}
	for _, to := range t.receivers {
		if ch, _ := channelTo(d, to); d.isIdle(l, ch.Age) && ch.FailedBytes == 0 && firstMessage(d, outboxKeys, to, 0) == nil {
			l.Floor = max(l.Floor, ch.Sent, ch.Used)
			d.delete(sentKeys + string(to))
		} else {
			l.Kept++
		}
	}
	if l.Cursor = t.next; t.next == "" {
		l.Counts, l.Kept, l.TidyAt, l.Shedding = l.Kept, 0, 0, false
	}
	d.planTidy(l, now)
}

// HasHeard reports whether a sender has taken in the outcome of every attempt up to a number. Once true, it stays so.
func HasHeard(keys Keys, to Group, number uint64) bool {
	ch, exists := channelTo(keys, to)
	alone := to.Ticket() != ""
	if !exists && !alone {
		return number <= ledgerOf(keys).floor()
	}
	if first := firstMessage(keys, outboxKeys, to, 0); first != nil {
		return number < ch.numberOf(first)
	}
	return alone || number <= max(ch.Sent, ch.Used)
}
