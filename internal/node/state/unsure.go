package state

import (
	"math"
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A message that may have run is kept among the failed ones, but in no receiver's queue, so no round of retries meets it.
const (
	unsureCause = "it may have run: a restore, an import or a loss of later writes has brought it back, and the counts don't tell. Retry it by its ID, or discard it"
)

// doubted gives the message as one that may have run.
func (l OutboxMessage) doubted(now int64) *OutboxMessage {
	l.Unsure, l.Failure = true, &Failure{Cause: unsureCause, Since: now}
	return &l
}

// keepUnsure stores a message as one that may have run. One from another history may have its number.
func (d *Draft) keepUnsure(l *OutboxMessage, now int64) {
	for l = l.doubted(now); ; l.Number++ {
		if _, taken := d.Get(l.key(failedKeys)); !taken {
			d.store(l.key(failedKeys), wire.Encode(l))
			return
		}
	}
}

// doubtMessages keeps all the messages of a group that has gone back as ones that may have run. The lost writes may have given
// their numbers to other attempts, whose outcomes the receiver would repeat. An endpoint keeps no count, and the group's own has gone back too.
func (d *Draft) doubtMessages(group Group, now int64) {
	for _, kind := range []string{failedKeys, outboxKeys} {
		for _, l := range loadAll[OutboxMessage](d, kind, math.MaxInt) {
			if l.Unsure || l.To.Endpoint() || l.To == group {
				continue
			}
			ch, _ := channelTo(d, l.To)
			d.removeMessage(&ch, kind, &l)
			ch.Used, ch.Through = max(ch.Used, ch.Through), 0
			ch.Held, ch.HeldUntil, ch.RetryAt, ch.Resume = 0, 0, 0, 0
			d.setChannel(l.To, &ch)
			d.keepUnsure(&l, now)
			d.countFailed(1)
		}
	}
}

func (f Failed) unsure() bool { return f.OutboxMessage != nil && f.OutboxMessage.Unsure }

func (d *Draft) removeUnsure(l *OutboxMessage) {
	d.remove(l.key(failedKeys))
	d.countFailed(-1)
}

// Resend sends the messages that may have run and that have the IDs, as new ones. It gives how many.
func (d *Draft) Resend(ids []string, now int64) int {
	var chosen []*OutboxMessage
	ScanFailed(d, unsureKeys, func(f Failed) bool {
		if f.unsure() && (slices.Contains(ids, f.ID) || mutant.On("message that may have run is sent unasked")) {
			chosen = append(chosen, f.OutboxMessage)
		}
		return f.unsure()
	})
	for _, l := range chosen {
		d.removeUnsure(l)
		d.Send(*l, now)
	}
	return len(chosen)
}
