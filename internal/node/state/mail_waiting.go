package state

import (
	"encoding/binary"

	"tagalong/internal/wire"
)

// mostCounted bounds the work of a count.
const mostCounted = 10_000

// Waiting describes the messages that have neither run nor failed.
type Waiting struct {
	OutboxMessages int64 // up to mostCounted
	Since          int64 // when the oldest of those was sent
	To             Group // its receiver
}

// WaitingMessages counts a state's.
func WaitingMessages(header *Header, keys Keys) (w Waiting) {
	keys.Scan(outboxKeys, after(outboxKeys), func(key, value []byte) bool {
		if header.Failing {
			var l OutboxMessage
			if wire.MustDecode(value, &l); l.Failure != nil {
				return true
			}
		}
		if sent := int64(binary.BigEndian.Uint64(key[len(key)-8:]) / numbersPerMilli); w.OutboxMessages == 0 || sent < w.Since {
			w.Since, w.To = sent, receiverIn(key)
		}
		w.OutboxMessages++
		return w.OutboxMessages < mostCounted
	})
	return w
}

// QueueExceeds reports whether the messages for a receiver, failed ones too, take over so many bytes.
func QueueExceeds(keys Keys, to Group, bytes int) bool {
	for _, queue := range []string{queueOf(failedKeys, to), queueOf(outboxKeys, to)} {
		keys.Scan(queue, after(queue), func(key, value []byte) bool {
			bytes -= len(key) + len(value)
			return bytes >= 0
		})
	}
	return bytes < 0
}

// HasSentTo reports whether a group remembers any message to a receiver.
func HasSentTo(keys Keys, to Group) bool {
	_, exists := channelTo(keys, to)
	return exists
}
