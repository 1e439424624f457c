package state

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A receipt says only how far a sender's attempts have come, and a sender that is turned back may give their numbers to other messages.
// So its mail to a receiver that isn't turned back with it must not go back either. The sender as it stands knows which
// of the backup's messages still wait. journal/bugs/backups/kept-receiver-runs-a-message-again.md has the reasons.

// archived is an archive's keys, which are in order.
type archived []Change

func (a archived) find(key string) (int, bool) {
	return slices.BinarySearchFunc(a, key, func(ch Change, key string) int { return strings.Compare(ch.Key, key) })
}

func (a archived) Get(key string) ([]byte, bool) {
	if i, found := a.find(key); found {
		return a[i].Value, true
	}
	return nil, false
}

func (a archived) Scan(from, to string, visit func(key, value []byte) bool) {
	for i, _ := a.find(from); i < len(a) && a[i].Key < to && visit([]byte(a[i].Key), a[i].Value); i++ {
	}
}

// Receipts say how far each sender's messages may have run at a group. The zero value has taken none.
type Receipts struct {
	last    map[Group]uint64
	horizon uint64
}

// UnknownReceipts stand for those of a group that can't be read.
var UnknownReceipts = Receipts{horizon: math.MaxUint64}

// Receipts gives the group's.
func (a *Archive) Receipts() Receipts {
	keys := archived(a.Keys)
	all := Receipts{map[Group]uint64{}, ledgerOf(keys).Horizon}
	keys.Scan(inboxKeys, after(inboxKeys), func(key, value []byte) bool {
		var r receipt
		switch wire.MustDecode(value, &r); {
		case r.Foreign:
			all.last[Group(key[1:])] = max(r.Number, all.horizon)
		case !r.Untaken:
			all.last[Group(key[1:])] = r.Number
		}
		return true
	})
	return all
}

// reach is a number above which none of a sender's attempts has run.
func (r Receipts) reach(from Group) uint64 {
	if number, known := r.last[from]; known {
		return number
	}
	return r.horizon
}

// waiting gives the messages that the archive's group would send other groups unasked, by receiver.
func (a *Archive) waiting() map[Group][]*OutboxMessage {
	messages := map[Group][]*OutboxMessage{}
	for _, ch := range a.Keys {
		if !strings.Contains(messageKinds, ch.Key[:1]) {
			continue
		}
		l := new(OutboxMessage)
		if wire.MustDecode(ch.Value, l); !l.Unsure && !l.To.Endpoint() {
			messages[l.To] = append(messages[l.To], l)
		}
	}
	return messages
}

// Receivers names the groups that messages wait for.
func (a *Archive) Receivers() (groups []call.Group) {
	for to := range a.waiting() {
		groups = append(groups, to.Public())
	}
	return groups
}

// Reconcile readies a group's backup for the receivers that a restore keeps. Present is the group as it stands, with its messages held,
// and is empty if there is none. A message that has run since is left out. One of which that can't be told is kept as unsure, and counted.
func (a *Archive) Reconcile(group call.Group, present *Archive, kept map[call.Group]Receipts, now int64) (unsure int) {
	d := NewDraft(Header{}, archived(a.Keys))
	for to, messages := range a.waiting() {
		reach := kept[to.Public()].reach(GroupOf(group))
		if old, _ := channelTo(d, to); reach > old.Used && !mutant.On("mail to a kept receiver is turned back") {
			unsure += d.catchUp(messages, archived(present.Keys), present.Born == a.Born, reach, now)
		}
	}
	a.Keys = d.allKeys()
	return unsure
}

func (d *Draft) allKeys() (keys []Change) {
	d.Scan("", EndOfKeys, func(key, value []byte) bool {
		keys = append(keys, Change{Key: string(key), Value: bytes.Clone(value)})
		return true
	})
	return keys
}

// catchUp is Reconcile for the messages to one receiver, at which attempts up to reach may have run.
func (d *Draft) catchUp(messages []*OutboxMessage, present Keys, sameGroup bool, reach uint64, now int64) (unsure int) {
	to := messages[0].To
	old, _ := channelTo(d, to)
	ch, _ := channelTo(present, to)
	tried, open := ch.Used, NextAttempt(present, to)
	if open != nil {
		tried = open.Number
	}
	sameEra := sameGroup && ch.Era != 0 && ch.Era == old.Era
	stillOpen := false
	for _, l := range messages {
		d.delete(l.key(outboxKeys))
		d.delete(l.key(failedKeys))
		kind, held := sameMessage(present, l)
		switch {
		case held != nil && (sameEra || reach <= tried):
			stillOpen = stillOpen || open != nil && open.OutboxMessage.Number == l.Number
		case sameEra:
			continue
		default:
			kind, held = failedKeys, l.doubted(now)
		}
		if d.set(held.key(kind), wire.Encode(held)); held.Unsure {
			unsure++
		}
	}
	// An open attempt may have run, so its number stays with its message, or is never used again.
	if !stillOpen {
		if ch.Used, ch.Through = max(tried, old.Used, ch.Through), 0; reach != UnknownReceipts.horizon {
			ch.Used = max(ch.Used, reach)
		}
	}
	ch.Sent = max(ch.Sent, old.Sent, ch.Through)
	d.set(sentKeys+string(to), wire.Encode(&ch))
	return unsure
}

// sameMessage finds a message in a state, or gives nil.
func sameMessage(keys Keys, l *OutboxMessage) (kind string, held *OutboxMessage) {
	for _, kind := range []string{outboxKeys, failedKeys, unsureKeys} {
		if held = new(OutboxMessage); load(keys, l.key(kind), held) && held.Method == l.Method && bytes.Equal(held.Argument, l.Argument) {
			return kind, held
		}
	}
	return "", nil
}
