package state

import (
	"math"
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A batch is the attempts that would follow each other if every one ran, sent together. Each keeps its own number and outcome.
//
// Two rules make an early attempt as good as one made in its turn. The sender commits how far the batch goes, and begins no retry
// before that or a bounce. The receiver takes a later attempt only from the call whose previous one it has just run.
// journal/decisions/messages-and-backups/messages-in-batches.md has the reasons.
const batchMessages, batchBytes = 1024, 256 << 10

// Gather makes a batch of the messages that wait for a receiver, unless one is open. It follows Conclude, in the same write.
func (d *Draft) Gather(to Group) {
	ch, _ := channelTo(d, to)
	if ch.Through != 0 || to.Endpoint() {
		return
	}
	first := NextAttempt(d, to)
	if first == nil || first.OutboxMessage.Failure != nil {
		return
	}
	nextFailed := uint64(math.MaxUint64) // so that all of the batch pass the same ones
	if l := firstMessage(d, failedKeys, to, first.OutboxMessage.Number); l != nil {
		nextFailed = l.Number
	}
	messages, bytes := 1, first.OutboxMessage.bytes()
	scanFollowers(d, first, func(next Attempt) bool {
		messages, bytes = messages+1, bytes+next.OutboxMessage.bytes()
		fits := messages <= batchMessages && bytes <= batchBytes && next.OutboxMessage.Failure == nil && next.OutboxMessage.Number < nextFailed
		if fits {
			ch.Through = next.Number
		}
		return fits
	})
	if ch.Through != 0 {
		d.setChannel(to, &ch)
	}
}

// scanFollowers visits the attempts that follow one if all run, until visit returns false.
func scanFollowers(keys Keys, first *Attempt, visit func(Attempt) bool) {
	queue, next := queueOf(outboxKeys, first.OutboxMessage.To), Attempt{Number: first.Number, Passes: first.Passes, Version: first.Version}
	keys.Scan(queue+bigEndian(first.OutboxMessage.Number+1), after(queue), func(_, value []byte) bool {
		next.OutboxMessage = new(OutboxMessage)
		wire.MustDecode(slices.Clone(value), next.OutboxMessage)
		next.Number = max(next.OutboxMessage.Number, next.Number+1)
		return visit(next)
	})
}

// NextBatch gives the attempts that a receiver is to be sent now: none, one, or what is left of the open batch.
func NextBatch(keys Keys, to Group) []Attempt {
	first := NextAttempt(keys, to)
	if first == nil {
		return nil
	}
	batch := []Attempt{*first}
	if ch, _ := channelTo(keys, to); ch.Through > first.Number {
		scanFollowers(keys, first, func(next Attempt) bool {
			if next.Number <= ch.Through {
				batch = append(batch, next)
			}
			return next.Number < ch.Through
		})
	}
	return batch
}

// Progress says how far a batch has come: the attempts before Last have run, and Bounce is the outcome of that one.
// Unless it has bounced, the later ones are still open.
type Progress struct {
	Last   uint64
	Bounce *Bounce
	// Returned says that the messages have gone back to their sender, and not run. It doesn't travel.
	Returned bool
}

// Code implements wire.Value.
func (p *Progress) Code(c *wire.Coder) {
	wire.Uint(c, &p.Last)
	wire.Optional(c, &p.Bounce)
}

// ConcludeBatch is Conclude for each attempt that has an outcome.
func (d *Draft) ConcludeBatch(batch []Attempt, p Progress, now int64) *Failure {
	to := batch[0].OutboxMessage.To
	before, _ := channelTo(d, to)
	if ch := before; p.Last > 0 {
		for _, a := range batch[:p.Last] {
			d.removeMessage(&ch, outboxKeys, a.OutboxMessage)
		}
		ch.Untaken, ch.Taken = false, true
		d.setChannel(to, &ch)
	}
	failure := d.Conclude(&batch[p.Last], p.Bounce, now)
	if p.Returned {
		ch, _ := channelTo(d, to)
		ch.Untaken, ch.Taken = before.Untaken, before.Taken
		d.setChannel(to, &ch)
	}
	return failure
}

// batchGoesOn follows an outcome. It ends the open batch, unless the next message may have run as part of it.
func (ch *channel) batchGoesOn(keys Keys, a *Attempt, ran bool) bool {
	if ran && ch.Through > a.Number && !mutant.On("a retry takes a number from a batch") {
		if next := firstMessage(keys, outboxKeys, a.OutboxMessage.To, a.OutboxMessage.Number+1); next != nil && ch.numberOf(next) <= ch.Through {
			return true
		}
	}
	// A backup may hold the open batch, so its numbers go to no other attempts.
	ch.Used, ch.Through = max(ch.Used, mutant.Zero("a retry takes a number from a batch", ch.Through)), 0
	return false
}
