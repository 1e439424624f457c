package state

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A message that may have run is kept among the failed ones, but in no receiver's queue, so no round of retries meets it.
const (
	unsureCause = "it may have run: a restore, an import or a loss of later writes has brought it back, and the counts don't tell. Retry it by its ID, or discard it"
)

// doubtBytes is the most that a message grows by as it is doubted. It stores no cause, since that is the same for all.
const doubtBytes = 13

// doubted gives the message as one that may have run.
func (l OutboxMessage) doubted(now int64) *OutboxMessage {
	l.Unsure, l.Failure = true, &Failure{Since: now}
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
// their numbers to other attempts, whose outcomes the receiver would repeat. Each channel begins a new Era, since those writes may have sent others.
//
// They may be too many for one write. The group is then Importing until Install has done the rest, so that no message leaves or joins them.
// An import that is under way goes first, since the lost writes may have sent its messages too.
func (d *Draft) doubtMessages(group Group, now int64) {
	if d.Header.Importing {
		d.set(doubtKey, nil)
	} else {
		d.doubtFrom(group, "", now)
	}
}

// DoubtAllMessages is doubtMessages for a state that is only to be exported.
func (d *Draft) DoubtAllMessages(group Group, now int64) {
	for d.doubtMessages(group, now); d.Header.Importing; {
		d.Install(group, now)
	}
}

// doubtFrom does one write's worth of that. An endpoint keeps no count, and the group's own has gone back too.
func (d *Draft) doubtFrom(group Group, from string, now int64) {
	const atOnce, bytesAtOnce = 512, 256 << 10
	var found []Failed
	var receivers []Group
	next, seen, bytes := "", 0, 0
	for _, span := range [][2]string{{failedKeys, unsureKeys}, {sentKeys, after(sentKeys)}, {outboxKeys, after(outboxKeys)}} {
		if start := max(from, span[0]); next == "" && start < span[1] {
			d.Scan(start, span[1], func(key, value []byte) bool {
				if seen == atOnce || bytes > bytesAtOnce {
					next = string(key)
				} else if seen, bytes = seen+1, bytes+len(value); span[0] == sentKeys {
					receivers = append(receivers, Group(key[len(sentKeys):]))
				} else if receiverIn(key) != group && !receiverIn(key).Endpoint() {
					found = append(found, decodeFailed(string(key), slices.Clone(value)))
				}
				return next == ""
			})
		}
	}
	for _, to := range receivers {
		ch, _ := channelTo(d, to)
		ch.Era = 0
		d.setChannel(to, &ch)
	}
	for _, f := range found {
		l := f.OutboxMessage
		ch, _ := channelTo(d, l.To)
		d.removeMessage(&ch, f.Key[:1], l)
		ch.Used, ch.Through = max(ch.Used, ch.Through), 0
		ch.Held, ch.HeldUntil, ch.RetryAt, ch.Resume = 0, 0, 0, 0
		d.setChannel(l.To, &ch)
		d.keepUnsure(l, now)
		d.countFailed(1)
	}
	if d.Header.Importing = next != "" && !mutant.On("a full outbox is doubted only in part"); d.Header.Importing {
		d.set(doubtKey, []byte(next))
		d.Header.recheck(now)
	} else if _, stored := d.Get(doubtKey); stored {
		d.delete(doubtKey)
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
