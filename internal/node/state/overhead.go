package state

import (
	"slices"
	"strings"

	"tagalong/internal/wire"
)

// Overhead is the part of a group's Bytes that goes away as its owed work gets done.
type Overhead struct {
	Mail   int64 // messages and requests, failed ones too
	Causes int64 // what timers keep of their failures
	Doubts int64 // what messages may have grown by as ones that may have run. It is no part of Mail
	// Leaving is the Mail that is in the outbox for other groups, and so goes whether or not this one runs anything.
	Leaving int64

	own Group
}

var overheadKeys = []string{failedKeys, outboxKeys, timerKeys}

// CountOverhead reads all of a state's messages and timers.
func CountOverhead(own Group, keys Keys) Overhead {
	o := Overhead{own: own}
	for _, kind := range overheadKeys {
		keys.Scan(kind, after(kind), func(key, value []byte) bool {
			o.add(1, string(key), value)
			return true
		})
	}
	return o
}

// OverheadFrom gives the draft's, from that of the state which it began with.
func (d *Draft) OverheadFrom(o Overhead) Overhead {
	for _, ch := range d.Changes() {
		if !slices.Contains(overheadKeys, ch.Key[:1]) {
			continue
		}
		if old, existed := d.base.Get(ch.Key); existed {
			o.add(-1, ch.Key, old)
		}
		if !ch.Deleted {
			o.add(1, ch.Key, ch.Value)
		}
	}
	return o
}

func (o *Overhead) add(sign int64, key string, value []byte) {
	if kind, bytes := key[:1], sign*int64(len(key)+len(value)); kind != timerKeys {
		if strings.HasPrefix(key, unsureKeys) {
			o.Doubts, bytes = o.Doubts+sign*doubtBytes, bytes-sign*doubtBytes
		}
		o.Mail += bytes
		if kind == outboxKeys && o.isOther(receiverIn([]byte(key))) {
			o.Leaving += bytes
		}
		return
	}
	var t Timer
	if wire.MustDecode(value, &t); t.Failure != nil {
		t.Failure, t.RetryAt = nil, 0
		o.Causes += sign * int64(len(value)-len(wire.Encode(&t)))
	}
}

// isOther is false of an endpoint, since a request may wait for earlier responses to run.
func (o *Overhead) isOther(to Group) bool { return to != o.own && !to.Endpoint() }
