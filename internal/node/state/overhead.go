package state

import (
	"slices"

	"tagalong/internal/wire"
)

// Overhead is the part of a group's Bytes that goes away as its owed work gets done.
type Overhead struct {
	Mail   int64 // messages and requests, failed ones too
	Causes int64 // what timers keep of their failures
}

var overheadKeys = []string{failedKeys, outboxKeys, timerKeys}

// CountOverhead reads all of a state's messages and timers.
func CountOverhead(keys Keys) (o Overhead) {
	for _, kind := range overheadKeys {
		keys.Scan(kind, after(kind), func(key, value []byte) bool {
			o.add(1, kind, len(key), value)
			return true
		})
	}
	return o
}

// OverheadFrom gives the draft's, from that of the state which it began with.
func (d *Draft) OverheadFrom(o Overhead) Overhead {
	for _, ch := range d.Changes() {
		kind := ch.Key[:1]
		if !slices.Contains(overheadKeys, kind) {
			continue
		}
		if old, existed := d.base.Get(ch.Key); existed {
			o.add(-1, kind, len(ch.Key), old)
		}
		if !ch.Deleted {
			o.add(1, kind, len(ch.Key), ch.Value)
		}
	}
	return o
}

func (o *Overhead) add(sign int64, kind string, keyBytes int, value []byte) {
	if kind != timerKeys {
		o.Mail += sign * int64(keyBytes+len(value))
		return
	}
	var t Timer
	if wire.MustDecode(value, &t); t.Failure != nil {
		t.Failure, t.RetryAt = nil, 0
		o.Causes += sign * int64(len(value)-len(wire.Encode(&t)))
	}
}
