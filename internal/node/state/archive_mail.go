package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// SortOutMail readies a part's mail for a group, unless it is a restore's.
//
// A receipt counts one sender's messages to one receiver, so another's would have messages that are yet to run taken for repeats.
// Under the same name in another cluster, or no name, a group that has had no mail takes them, for the messages that its senders import.
// The group's own earlier receipts add nothing, and later ones are from a history that its senders have lost too, unless it went back alone.
func (a *Archive) SortOutMail(group Group, header *Header, keys Keys) {
	isReceipt := func(ch Change) bool { return strings.HasPrefix(ch.Key, inboxKeys) }
	if a.Exact {
		return
	}
	if a.Source == group && (a.Born == header.Born || a.mayPredateRevival(header)) {
		if !a.mayPredateRecoveryAlone(header, keys) {
			a.Keys = slices.DeleteFunc(a.Keys, isReceipt)
		}
		return
	}
	for i, ch := range a.Keys {
		switch ch.Key[:1] {
		case failedKeys, outboxKeys:
			a.Keys[i].Value = edited(ch.Value, func(l *OutboxMessage) { l.Imported = true })
		case inboxKeys:
			a.Keys[i].Value = edited(ch.Value, func(r *receipt) { r.Foreign = true })
		}
	}
	if (a.Source == group || a.Source == "") && countCounts(keys) == 0 && ledgerOf(keys).Horizon == 0 {
		return
	}
	renamed := a.Source != group && a.Source != ""
	a.Keys = slices.DeleteFunc(a.Keys, func(ch Change) bool {
		return isReceipt(ch) && ch.Key != inboxKeys+string(a.Source) || renamed && ch.Key == sentKeys+string(group)
	})
	for i, ch := range a.Keys {
		if ch.Key == ledgerKey {
			a.Keys[i].Value = edited(ch.Value, func(l *ledger) { l.Horizon, l.Unasked = 0, 0 })
		} else if renamed {
			a.Keys[i] = readdressed(ch, a.Source, group)
		}
	}
}

// mayPredateRevival is true of an archive under the name of a group that may have been revived. Nothing tells an earlier generation's from another cluster's.
func (a *Archive) mayPredateRevival(h *Header) bool {
	return h.Config.Generation().HasPast() && bornAs(a.Source, h.Born)
}

// mayPredateRecoveryAlone is true if nothing but a recovery can have come between an archive and its own group.
func (a *Archive) mayPredateRecoveryAlone(h *Header, keys Keys) bool {
	return a.Born == h.Born && h.Config.Generation().HasPast() && h.History == 0 && a.Version >= LastImport(keys)
}

// knowsFateOf reports whether a channel has been through all that its group's archive saw, so that a message which it lacks has left.
func (ch *channel) knowsFateOf(a *Archive, h *Header) bool {
	unbroken := ch.Era != 0 && ch.Era <= a.Epoch+1
	if (h.Config.Generation().HasPast() || h.History != 0) && !mutant.On("a group that has gone back knows its archive's messages") {
		return unbroken && ch.Era > counted // an earlier release began no era then
	}
	return unbroken || !h.Restored
}

// readdressed has a group's mail to itself, such as an endpoint's response, follow it to another name.
// What it had sent to that name can't share their numbers, and may have run there.
func readdressed(ch Change, from, to Group) Change {
	switch kind := ch.Key[:1]; {
	case strings.Contains(messageKinds, kind):
		l := new(OutboxMessage)
		switch wire.MustDecode(ch.Value, l); l.To {
		case to:
			l = l.doubted(int64(l.Number / numbersPerMilli))
		case from:
			l.To = to
		}
		return Change{Key: l.key(kind), Value: wire.Encode(l)}
	case (kind == sentKeys || kind == inboxKeys) && Group(ch.Key[1:]) == from:
		ch.Key = kind + string(to)
	}
	return ch
}

func edited[T any, P interface {
	*T
	wire.Value
}](stored []byte, edit func(P)) []byte {
	value := P(new(T))
	wire.MustDecode(stored, value)
	edit(value)
	return wire.Encode(value)
}

// importMessage leaves an archive's message out only if the group has it still, or knows that it has left. Unless it is new here, it may have run.
func (d *Draft) importMessage(from *Archive, ch Change, now int64) {
	var message OutboxMessage
	if wire.MustDecode(ch.Value, &message); message.Unposted && !mutant.On("an archive's message counts as unposted") {
		message.Unposted = false // it may have left since
		ch.Value = wire.Encode(&message)
	}
	own, exists := channelTo(d, message.To.Common())
	if !exists {
		own.Own = ledgerOf(d).Floor
	} else if ch.Key[:1] == failedKeys { // they come before the archive's channels
		own.Own = own.Sent
	}
	sameGroup := from.Born == d.Header.Born
	sameHistory := sameGroup && own.knowsFateOf(from, &d.Header)
	mayDescend := d.Header.Restored && bornAs(from.Source, d.Header.Born) // a restore into a new cluster marks no message as imported
	switch _, held := sameMessage(d, &message); {
	case from.Exact, !sameGroup && !from.mayPredateRevival(&d.Header) && !message.Unsure && message.Number > own.Own:
		d.store(ch.Key, ch.Value)
		d.Header.recheck(now)
	case !sameHistory && (held == nil || held.Imported != message.Imported && !mayDescend):
		d.keepUnsure(&message, now)
	}
}

// importMail adds an archive's message or count to the group's own, which never go back. Keys come in order.
func (d *Draft) importMail(from *Archive, ch Change, now int64) {
	l := ledgerOf(d)
	switch kind, peer := ch.Key[:1], Group(ch.Key[1:]); kind {
	case failedKeys, outboxKeys:
		d.importMessage(from, ch, now)
	case inboxKeys:
		var theirs receipt
		wire.MustDecode(ch.Value, &theirs)
		own := receipt{Number: l.Horizon}
		// A message may have run since the part was staged, and its receipt must stay one for all messages.
		if had := load(d, ch.Key, &own); theirs.Number > own.Number && (!had || own.Foreign || !theirs.Foreign) {
			theirs.Age, theirs.Untaken = d.Header.Requests.Age, theirs.Untaken && (!had || own.Untaken)
			d.set(ch.Key, wire.Encode(&theirs))
		}
	case ledgerKey:
		var theirs ledger
		wire.MustDecode(ch.Value, &theirs)
		l.Horizon, l.ArchiveFloor = max(l.Horizon, theirs.Horizon), max(l.ArchiveFloor, theirs.floor())
		l.Unasked = max(l.Unasked, theirs.Unasked)
	case sentKeys:
		var theirs channel
		wire.MustDecode(ch.Value, &theirs)
		own, exists := channelTo(d, peer)
		if !exists {
			own = channel{Sent: l.Floor, Used: max(theirs.Used, l.Floor), Version: theirs.Version, Untaken: true, Through: theirs.Through}
			if firstMessage(d, failedKeys, peer, 0) != nil {
				own.Held = theirs.Held
			}
		}
		own.Own, own.Sent = own.Sent, max(own.Sent, theirs.Sent)
		own.Untaken, own.Taken = own.Untaken && theirs.Untaken, own.Taken || theirs.Taken
		d.setChannel(peer, &own)
	}
	l.Counts = max(l.Counts, 1) // or each key would count them again
	d.setLedger(l)
}

// recountMail ends an import. It works out what follows from the messages, timers and counts, and has the failed ones tried again.
func (d *Draft) recountMail(now int64) {
	l := ledgerOf(d)
	l.Failed, l.Counts, l.TidyAt, l.Cursor, l.Kept = 0, countCounts(d), 0, "", 0
	bytes := map[Group]int64{}
	scanFailed(d, "", func(f Failed) bool {
		if l.Failed++; f.OutboxMessage != nil && !f.OutboxMessage.Unsure {
			bytes[f.OutboxMessage.To] += f.OutboxMessage.failedBytes()
		}
		return true
	})
	d.planTidy(l, now)
	for _, to := range slices.Sorted(maps.Keys(bytes)) {
		ch, _ := channelTo(d, to)
		ch.FailedBytes, ch.RetryAt = bytes[to], 1
		d.setChannel(to, &ch)
		d.schedule(now, sentKeys+string(to))
	}
}

// Counts are the numbers of a group's last attempts to and from one other. Delivered is the last whose outcome it has heard.
type Counts struct {
	Sent, Delivered, Received uint64
	Untaken                   bool // the group knows of no message between the two that has run
}

// Mail has a group's Counts for each peer.
type Mail map[call.Group]Counts

// ArchiveInfo is what a backup needs to know of an archive.
type ArchiveInfo struct {
	Level call.Level
	Mail  Mail
	Busy  bool  // it has messages or timers, so it may send as soon as it is imported
	Lack  error // as Archive.Lack gives it
}

// Info describes the archive.
func (a *Archive) Info() ArchiveInfo {
	info := ArchiveInfo{Level: a.Level, Lack: a.Lack()}
	count := func(peer Group, change func(*Counts)) {
		if peer.Endpoint() { // which keeps no counts to compare
			return
		}
		if info.Mail == nil {
			info.Mail = Mail{}
		}
		counts, known := info.Mail[peer.Public()]
		counts.Untaken = counts.Untaken || !known
		change(&counts)
		info.Mail[peer.Public()] = counts
	}
	open := map[Group]channel{} // with no hold, and whose first message has yet to come
	for _, ch := range a.Keys { // in order, so the outbox comes after the channels
		switch peer := Group(ch.Key[1:]); ch.Key[:1] {
		case inboxKeys:
			var r receipt
			wire.MustDecode(ch.Value, &r)
			count(peer, func(c *Counts) {
				c.Received, c.Untaken = r.Number, c.Untaken && r.Untaken
			})
		case sentKeys:
			var sent channel
			if wire.MustDecode(ch.Value, &sent); sent.Held == 0 {
				open[peer] = sent
			}
			count(peer, func(c *Counts) {
				c.Sent, c.Delivered, c.Untaken = cmp.Or(sent.Used, sent.Sent), sent.Used, c.Untaken && sent.Untaken
			})
		case outboxKeys:
			var l OutboxMessage
			wire.MustDecode(ch.Value, &l)
			if sent, ok := open[l.To]; ok {
				count(l.To, func(c *Counts) { c.Sent = max(sent.numberOf(&l), sent.Through) })
				delete(open, l.To)
			}
			info.Busy = true
		case failedKeys, timerKeys:
			info.Busy = true
		}
	}
	return info
}

// Took is how many of a batch's attempts had run at a group of which only its Remains are left.
// That isn't known if the group has heard a later attempt, from a history that the sender has lost.
func (a *Archive) Took(from Group, batch []Attempt) (took int, known bool) {
	var last receipt
	if !load(archived(a.Keys), inboxKeys+string(from), &last) {
		l := ledgerOf(archived(a.Keys))
		return 0, l.Horizon != countsDropped && batch[0].Number > l.Unasked
	}
	speaksOf := func(a Attempt) bool { return !last.Foreign || a.OutboxMessage.Imported }
	switch at := slices.IndexFunc(batch, func(a Attempt) bool { return last.Number == a.Number && speaksOf(a) }); {
	case at < 0:
		return 0, last.Number < batch[0].Number || last.Untaken || !speaksOf(batch[0])
	case last.Bounced:
		return at, true
	default:
		return at + 1, true
	}
}

func sendsToSystem(ch Change) bool {
	var message OutboxMessage
	return strings.Contains(messageKinds, ch.Key[:1]) && wire.Decode(ch.Value, &message) == nil && !message.To.takesMessages()
}
