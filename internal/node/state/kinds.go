package state

import (
	"slices"
	"strings"

	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// A group's keys begin with one of these. The comments say what follows the prefix, and after a colon what the value is.
// Values sort first, so that a bounded copy can stop after them. A new kind takes a free prefix here, and a row in kinds.
const (
	valueKeys       = "a" // a function's key
	EndOfValues     = "b"
	dueKeys         = "d"              // a time, then the key that falls due
	seatKeys        = "e"              // player: a Seat's MissedSince
	failedKeys      = "f"              // receiver, number
	unsureKeys      = failedKeys + "u" // the same. A queue's key has a zero byte there
	inboxKeys       = "i"              // sender
	keptRequestKeys = "j"              // a call's request ID and digest: its kept write's key
	keptKeys        = "k"              // stream, nonce, position
	ledgerKey       = "l"
	sentKeys        = "n" // receiver
	outboxKeys      = "o" // receiver, number
	timerKeys       = "p" // name

	// No archive has those from here to the request records.
	endOfExport = "q"
	moveKeys    = "q" // number
	holdKey     = "r" // the time until which no message leaves or arrives
	barrierKey  = holdKey + "b"
	doubtKey    = holdKey + "d" // the message's key from which doubtMessages goes on
	backlogKeys = holdKey + "f" // a place in the Backlog
	copyKey     = holdKey + "g" // the value's key from which a copy for the feed goes on
	importKey   = holdKey + "i" // its progress
	lifeKey     = holdKey + "l"
	stagedKeys  = holdKey + "p" // the part's From
	seatedKey   = holdKey + "s" // how many seats there are
	importedKey = holdKey + "v"

	// Only causal groups have these. Earlier releases stored what only their merge read under "sk", "sm", and from retainedKeys on.
	streamKeys    = "s"
	openKeys      = streamKeys + "\x00" // the rest of a stream's ID, whose first byte is zero
	endKeys       = streamKeys + "e"    // a stream's ID
	stallKeys     = streamKeys + "f"    // the same
	methodKeys    = streamKeys + "g"    // a method: the last version to have decided a player's call of it as no site could
	mergedKeys    = streamKeys + "h"    // a site and a random part: the serial and Count that were last merged
	recentKeys    = streamKeys + "i"    // a place in a ring: one of the mergedKeys
	lineageKey    = streamKeys + "l"
	postponedKey  = streamKeys + "p"
	refusalKeys   = streamKeys + "r" // a stream's ID
	barriersKey   = streamKeys + "s"
	tombstoneKeys = streamKeys + "t" // a function's key that is gone: its stamp
	retainedKeys  = streamKeys + "v"

	namedKeys = string(env.FirstRecordKind) // a request ID that is any string
	timedKeys = "u"                         // a request ID that is a UUIDv7
	EndOfKeys = "v"
)

// The kinds that hold a group's mail.
const (
	countKinds   = inboxKeys + ledgerKey + sentKeys // these outlive a deleted group
	messageKinds = failedKeys + outboxKeys
)

// A keyKind says how the keys under one prefix are checked, imported and expired.
type keyKind struct {
	prefix string
	// check reports whether a key and its value are as this package writes them. Stored records are decoded without a way to fail,
	// so all that comes from another node or from an archive is checked on its way in.
	check func(key string, value []byte) bool
	// install takes a key from an archive. It is nil for a kind that no archive may hold.
	install func(d *Draft, from *Archive, ch Change, now int64)
	// fallDue, unless nil, is all that a due entry for the key asks for. Expire itself sees to values, timers and the ledger.
	fallDue func(d *Draft, key string, now int64)

	scheduled      bool // a due entry may name it
	sized          bool // it counts in Header.Bytes
	outlastsImport bool // unless that is a restore's: other groups count on mail, and only an operator gives up a kept write
}

// kindsByByte has each kind under the first byte of its prefix. It is filled at start, since the kinds' functions refer back to it.
var kindsByByte [256][]keyKind

func init() {
	installMail := (*Draft).importMail
	installAsItIs := func(d *Draft, _ *Archive, ch Change, _ int64) { d.set(ch.Key, ch.Value) }
	installRecord := func(d *Draft, _ *Archive, ch Change, _ int64) { d.adopt(RequestID(ch.Key), ch.Value) }
	for _, k := range []keyKind{
		{prefix: valueKeys, sized: true, scheduled: true,
			check:   func(_ string, value []byte) bool { return wellFormedValue(value) },
			install: func(d *Draft, _ *Archive, ch Change, _ int64) { d.importValue(ch.Key, ch.Value) }},
		{prefix: timerKeys, sized: true, scheduled: true, install: installTimer,
			check: holds(func(key string, t *Timer) bool { return key == timerKeys+t.Name })},
		{prefix: seatKeys, sized: true, install: installSeat, check: func(key string, value []byte) bool { return key != seatKeys && len(value) == 8 }},
		{prefix: dueKeys, check: func(key string, _ []byte) bool { return kindOf(key[min(len(dueKeys)+8, len(key)):]).scheduled }},
		{prefix: namedKeys, check: wellFormedRecord, install: installRecord},
		{prefix: timedKeys, check: wellFormedRecord, install: installRecord},
		{prefix: moveKeys, check: holds[Move](nil)},

		{prefix: outboxKeys, sized: true, outlastsImport: true, install: installMail,
			check: holds(func(key string, m *OutboxMessage) bool { return m.To != "" && key == m.key(outboxKeys) })},
		{prefix: failedKeys, sized: true, outlastsImport: true, install: installMail,
			check: holds(func(key string, m *OutboxMessage) bool {
				return m.To != "" && key == m.key(failedKeys) && m.Failure != nil
			})},
		{prefix: inboxKeys, outlastsImport: true, install: installMail, check: holds[receipt](nil)},
		{prefix: sentKeys, outlastsImport: true, scheduled: true, install: installMail, check: holds[channel](nil),
			fallDue: func(d *Draft, key string, now int64) { d.retryIfDue(Group(key[len(sentKeys):]), now) }},
		{prefix: ledgerKey, outlastsImport: true, scheduled: true, install: installMail,
			check: holds(func(key string, _ *ledger) bool { return key == ledgerKey })},

		{prefix: barrierKey, check: holds[Barrier](nil)},
		{prefix: stagedKeys, check: holds[Archive](nil)},
		{prefix: importKey, scheduled: true, check: holds[importProgress](nil),
			fallDue: func(d *Draft, _ string, now int64) { d.giveUpImport(now) }},

		{prefix: barriersKey, check: holds(func(key string, _ *barriers) bool { return key == barriersKey })},
		{prefix: methodKeys, check: func(_ string, value []byte) bool { return len(value) == 8 }},
		{prefix: mergedKeys, check: func(key string, value []byte) bool { return len(key) == len(rowKey(SheetName{})) && len(value) == 8 }},
		{prefix: recentKeys, check: func(_ string, value []byte) bool {
			return len(value) == len(rowKey(SheetName{})) && string(value[:len(mergedKeys)]) == mergedKeys
		}},
		{prefix: tombstoneKeys, scheduled: true,
			check:   func(_ string, value []byte) bool { return len(value) == len(stamp{}) || len(value) == len(stamp{})+1 },
			fallDue: func(d *Draft, key string, _ int64) { d.forgetTombstone(key) }},
		{prefix: lineageKey, check: holds[restored](nil)},

		// What earlier releases have left.
		{prefix: keptKeys, outlastsImport: true, install: installAsItIs, check: holds(wellFormedKept)},
		{prefix: keptRequestKeys, outlastsImport: true, install: installAsItIs,
			check: func(_ string, value []byte) bool { return strings.HasPrefix(string(value), keptKeys) }},
		{prefix: openKeys, check: func(key string, value []byte) bool {
			s, ok := decodeStream(value)
			return ok && key == streamKeys+bigEndian(s.ID) && len(s.Holders) > 0
		}},
		{prefix: endKeys, check: holds(func(key string, end *ending) bool { return key == endKey(end.Stream) })},
		{prefix: stallKeys, check: holds(func(key string, s *Stall) bool { return key == stallKey(s.Stream) && s.Attempts > 0 })},
		{prefix: postponedKey, check: holds(func(key string, _ *postponement) bool { return key == postponedKey })},
		{prefix: refusalKeys, check: holds(func(key string, _ *refusals) bool { return len(key) == len(refusalKeys)+8 })},
	} {
		kindsByByte[k.prefix[0]] = append(kindsByByte[k.prefix[0]], k)
	}
}

// plainKind is that of keys which need no decoding, or are from a later release.
var plainKind = keyKind{check: func(string, []byte) bool { return true }}

func kindOf(key string) *keyKind {
	if key != "" {
		kinds := kindsByByte[key[0]]
		for i := range kinds {
			if strings.HasPrefix(key, kinds[i].prefix) {
				return &kinds[i]
			}
		}
	}
	return &plainKind
}

func wellFormed(key string, value []byte) bool { return kindOf(key).check(key, value) }

// holds checks a kind whose values are records of one type. Fits, unless nil, holds a record against its key.
func holds[T any, P wire.Pointer[T]](fits func(key string, record P) bool) func(string, []byte) bool {
	return func(key string, value []byte) bool {
		record := P(new(T))
		return wire.Decode(value, record) == nil && (fits == nil || fits(key, record))
	}
}

func wellFormedRecord(key string, value []byte) bool {
	_, ok := decodeRecord(value)
	return ok && RequestID(key).valid()
}

func wellFormedKept(key string, k *Kept) bool {
	toSystem := func(e function.Effect) bool { return e.Op == function.Send && !GroupOf(e.To).takesMessages() }
	return key == k.key() && k.ID != "" && !slices.ContainsFunc(k.Effects, toSystem)
}

func installTimer(d *Draft, _ *Archive, ch Change, _ int64) {
	var t Timer
	wire.MustDecode(ch.Value, &t)
	d.setTimer(t)
}
