package state

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Failed is a message, a timer, a stream or a write that has failed.
type Failed struct {
	ID            string // for operators
	Key           string // orders them
	OutboxMessage *OutboxMessage
	Timer         *Timer
	Stall         *Stall
	Kept          *Kept
	*Failure
}

// ScanFailed visits the failed messages and timers from a Key on, until visit returns false. Visit must not use the Keys.
func ScanFailed(keys Keys, from string, visit func(Failed) bool) {
	if FailedCount(keys) > 0 {
		scanFailed(keys, from, visit)
	}
}

func scanFailed(keys Keys, from string, visit func(Failed) bool) {
	going := true
	for _, kind := range []string{failedKeys, keptKeys, outboxKeys, timerKeys, stallKeys} {
		if !going {
			return
		}
		keys.Scan(max(from, kind), after(kind), func(key, value []byte) bool {
			if f := decodeFailed(string(key), value); f.Failure != nil {
				going = visit(decodeFailed(f.Key, append([]byte(nil), value...)))
			}
			return going
		})
	}
}

func decodeFailed(key string, value []byte) Failed {
	f := Failed{Key: key}
	switch key[:1] {
	case streamKeys:
		f.Stall = new(Stall)
		wire.MustDecode(value, f.Stall)
		f.Failure = &f.Stall.Failure
	case keptKeys:
		f.Kept = new(Kept)
		wire.MustDecode(value, f.Kept)
		f.Failure, f.ID = &f.Kept.Failure, f.Kept.Name()
		return f
	case timerKeys:
		f.Timer = new(Timer)
		wire.MustDecode(value, f.Timer)
		f.Failure = f.Timer.Failure
	default:
		f.OutboxMessage = new(OutboxMessage)
		wire.MustDecode(value, f.OutboxMessage)
		if f.Failure = f.OutboxMessage.Failure; f.unsure() {
			f.Failure = &Failure{Cause: unsureCause, Since: f.Since}
		}
	}
	if f.Failure != nil { // the time tells a timer from an earlier one of its name
		f.ID = fmt.Sprintf("%016x", xxhash.Sum64String(key[1:]+bigEndian(uint64(f.Since))))
	}
	return f
}

// Retrying is what is left of a Retry that didn't fit one write.
type Retrying struct {
	pick func(Failed) bool
	from string // a Failed's Key
}

// Retry makes the failed timers that pick chooses due at once, and all failed messages to the receivers of those that it chooses.
// It gives how many it chose, which is all if RetriesArePutOff. If they are many, it leaves some in the draft's Retrying.
func (d *Draft) Retry(pick func(Failed) bool, now int64) (chosen int) {
	l, all := ledgerOf(d), RetriesArePutOff(d, now)
	if all {
		l.Planned = now
		d.setLedger(l)
	}
	r := &Retrying{pick: func(f Failed) bool { return (all || pick(f)) && !f.unsure() && f.Kept == nil }}
	ScanFailed(d, "", func(f Failed) bool {
		if r.pick(f) {
			chosen++
		}
		return true
	})
	d.RetrySlice(r, now)
	return chosen
}

// RetrySlice goes on with a Retry.
func (d *Draft) RetrySlice(r *Retrying, now int64) {
	var timers []Timer
	var stalls []*Stall
	var receivers []Group
	const itemBytes = 256 // for its entries in the index, or its channel
	room := 256 << 10
	ScanFailed(d, r.from, func(f Failed) bool {
		switch {
		case !r.pick(f), f.OutboxMessage != nil && len(receivers) > 0 && receivers[len(receivers)-1] == f.OutboxMessage.To:
		case room <= 0:
			d.Retrying = &Retrying{r.pick, f.Key}
			return false
		case f.Timer != nil:
			timers, room = append(timers, *f.Timer), room-itemBytes-len(f.Key)-len(f.Timer.Argument)
		case f.Stall != nil:
			stalls = append(stalls, f.Stall)
		default:
			receivers, room = append(receivers, f.OutboxMessage.To), room-itemBytes-int(f.OutboxMessage.bytes())
		}
		return true
	})
	for _, t := range timers {
		t.RetryAt = now
		d.setTimer(t)
	}
	for _, s := range stalls {
		s.RetryAt = now
		d.set(stallKey(s.Stream), wire.Encode(s))
	}
	for _, to := range receivers {
		ch, _ := channelTo(d, to)
		ch.RetryAt = 1
		d.setChannel(to, &ch)
		d.retryIfDue(to, now)
	}
}

// Discard drops the failed messages and kept writes, and cancels the failed timers, that have the IDs. It gives the IDs of those,
// and reports whether it has left a message because an attempt at it may be open.
func (d *Draft) Discard(ids []string, now int64) (discarded []string, open bool) {
	var chosen []Failed
	ScanFailed(d, "", func(f Failed) bool {
		if f.Stall == nil && slices.Contains(ids, f.ID) {
			chosen = append(chosen, f)
		}
		return true
	})
	// The last go first, since the end of a hold may put the next failed message back in the outbox.
	for _, f := range slices.Backward(chosen) {
		if f.Kept != nil {
			d.Unkeep(f.Kept)
			d.recordRefusal(&f.Kept.Write)
		} else if f.Timer != nil {
			d.cancelTimer(f.Timer.Name)
			d.Header.Version = d.began + 1 // or a patch from an earlier dump would set it again
		} else if f.unsure() {
			d.removeUnsure(f.OutboxMessage)
		} else if !d.discardMessage(f.Key[:1], f.OutboxMessage, now) {
			open = true
			continue
		}
		discarded = append(discarded, f.ID)
	}
	slices.Reverse(discarded)
	return discarded, open
}

func (d *Draft) discardMessage(kind string, l *OutboxMessage, now int64) bool {
	ch, _ := channelTo(d, l.To)
	if kind == outboxKeys && ch.Held == 0 && !mutant.On("open attempt is discarded") {
		return false
	}
	if d.removeMessage(&ch, kind, l); ch.Held == l.Number {
		d.retryFrom(&ch, l.To, l.Number, now)
	}
	d.setChannel(l.To, &ch)
	return true
}
