package state

import (
	"time"

	"tagalong/guest/entry"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// Contents lists the timers, and the keys that have not ended by now. What may be patched back needs the zero time, since no clock outside the group can tell.
func (a *Archive) Contents(now time.Time) service.Contents {
	c := service.Contents{Consistency: a.Level, Version: a.Version, Migrations: a.Migrations, Keys: []service.Key{}, Timers: []service.Timer{}}
	for _, ch := range a.Keys {
		switch ch.Key[:1] {
		case valueKeys:
			if it, _ := decodeItem(ch.Value); !it.Ended(now.UnixMilli()) {
				c.Keys = append(c.Keys, showKey(ch.Key[1:], it.shown()))
			}
		case timerKeys:
			var t Timer
			wire.MustDecode(ch.Value, &t)
			c.Timers = append(c.Timers, service.Timer{Name: service.Text(t.Name), Method: t.Method, Argument: service.Text(t.Argument), At: ShowTime(t.At), EveryMs: t.Every})
		}
	}
	if a.WriterVersion != 0 || len(c.Keys)+len(c.Timers) > 0 {
		// An empty list is shown too, since another cluster's version of that number may have had steps.
		c.FunctionVersion, c.Migrations = new(a.WriterVersion), append([]string{}, a.Migrations...)
	}
	return c
}

func showKey(key string, e entry.Entry) service.Key {
	shown := service.Key{Key: service.Text(key)}
	if e.Kind != entry.Counter {
		shown.Value = new(service.Text(e.Bytes))
	}
	if count, err := e.Count(); err == nil && e.Kind != entry.Value && len(e.Bytes) == 8 { // the first release didn't mark its counters
		shown.Count = &count
	}
	if e.Expires != 0 {
		shown.Expires = ShowTime(e.Expires)
	}
	return shown
}

// ShowTime gives a time that JSON can hold.
func ShowTime(millis int64) time.Time {
	const lastInJSON = 253402300799999 // the end of the year 9999
	return time.UnixMilli(min(max(millis, 0), lastInJSON)).UTC()
}
