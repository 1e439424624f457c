package state

import (
	"encoding/binary"

	"tagalong/internal/wire"
)

// mostCounted bounds the work of a count.
const mostCounted = 10_000

// Waiting describes the letters that have neither run nor failed.
type Waiting struct {
	Letters int64 // up to mostCounted
	Since   int64 // when the oldest of those was sent
	To      Group // its receiver
}

// WaitingLetters counts a state's.
func WaitingLetters(header *Header, keys Keys) (w Waiting) {
	keys.Scan(outboxKeys, after(outboxKeys), func(key, value []byte) bool {
		if header.Failing {
			var l Letter
			if wire.MustDecode(value, &l); l.Failure != nil {
				return true
			}
		}
		if sent := int64(binary.BigEndian.Uint64(key[len(key)-8:]) / numbersPerMilli); w.Letters == 0 || sent < w.Since {
			w.Since, w.To = sent, receiverIn(key)
		}
		w.Letters++
		return w.Letters < mostCounted
	})
	return w
}
