package state

import (
	"time"
	"unicode/utf8"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// Contents is an archive as people read it.
type Contents struct {
	Consistency call.Level `json:"consistency"`
	// FunctionVersion last wrote the group. If it isn't the current one, the keys are yet to be migrated.
	FunctionVersion uint64       `json:"function_version"`
	Keys            []ShownKey   `json:"keys"`
	Timers          []ShownTimer `json:"timers"`
}

// ShownKey is a value or a counter.
type ShownKey struct {
	Key     any       `json:"key"`
	Value   any       `json:"value,omitempty"`
	Count   *int64    `json:"count,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
}

// ShownTimer is a timer.
type ShownTimer struct {
	Name     any       `json:"name"`
	Method   string    `json:"method"`
	Argument any       `json:"argument"`
	At       time.Time `json:"at"`
	EveryMs  int64     `json:"every_ms,omitempty"`
}

// Contents lists the timers, and the keys that have not ended by now.
func (a *Archive) Contents(now time.Time) Contents {
	c := Contents{a.Level, a.WriterVersion, []ShownKey{}, []ShownTimer{}}
	for _, ch := range a.Keys {
		switch ch.Key[:1] {
		case valueKeys:
			if it, _ := decodeItem(ch.Value); !it.Ended(now.UnixMilli()) {
				c.Keys = append(c.Keys, showKey(ch.Key[1:], it.shown()))
			}
		case timerKeys:
			var t Timer
			wire.MustDecode(ch.Value, &t)
			c.Timers = append(c.Timers, ShownTimer{showBytes([]byte(t.Name)), t.Method, showBytes(t.Argument), showTime(t.At), t.Every})
		}
	}
	return c
}

func showKey(key string, e entry.Entry) ShownKey {
	shown := ShownKey{Key: showBytes([]byte(key))}
	if e.Kind != entry.Counter {
		shown.Value = showBytes(e.Bytes)
	}
	if count, err := e.Count(); err == nil && e.Kind != entry.Value && len(e.Bytes) == 8 { // the first release didn't mark its counters
		shown.Count = &count
	}
	if e.Expires != 0 {
		shown.Expires = showTime(e.Expires)
	}
	return shown
}

// showBytes keeps whole what a JSON string would mangle.
func showBytes(b []byte) any {
	if utf8.Valid(b) {
		return string(b)
	}
	return map[string][]byte{"base64": b}
}

func showTime(millis int64) time.Time {
	const lastInJSON = 253402300799999 // the end of the year 9999
	return time.UnixMilli(min(max(millis, 0), lastInJSON)).UTC()
}
