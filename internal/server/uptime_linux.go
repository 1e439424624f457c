package server

import "time"

// A node that restarts while cut off can ask nobody for the time, and its date may be wrong. But its machine's uptime has run on.
var clusterBoots = memo{"tagalong-boot-", 8}

// An uptimeClock carries the cluster's time from one run to the next, until the machine boots. Turns own it.
type uptimeClock struct {
	booted  *int64 // by the cluster's time, in Unix milliseconds, or zero. It is in shared memory, and nil if there is none
	setWhen time.Time
}

func (l *life) newUptimeClock() uptimeClock {
	return uptimeClock{booted: (*int64)(l.remember(clusterBoots, "the time is not kept, so after a restart no player is served until a peer is in reach"))}
}

func (c *uptimeClock) follow(clusterTime func() time.Time) {
	if c.booted != nil && time.Since(c.setWhen) > time.Second {
		*c.booted, c.setWhen = bootTime(clusterTime()).UnixMilli(), time.Now()
	}
}

// now is zero if no run since the boot has had the cluster's time.
func (c *uptimeClock) now() time.Time {
	if c.booted == nil || *c.booted == 0 {
		return time.Time{}
	}
	date := time.Now().Round(0)
	return time.UnixMilli(*c.booted).Add(date.Sub(bootTime(date)))
}
