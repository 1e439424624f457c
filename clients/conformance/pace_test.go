package conformance

import (
	"time"

	"tagalong/internal/call"
)

// A slow machine only makes fewer attempts.
func refusedWatches(s *stage) {
	const count, perSecond = 100, 10
	s.a.plays(refuse(call.Overloaded))
	p, began := s.attach(s.a), time.Now()
	var watches []*command
	for range count {
		watches = append(watches, p.watch(g, "get", ""))
	}
	await(s, "watches are tried again", func() bool { return len(s.a.got(anything)) > count+perSecond })
	time.Sleep(time.Second)
	if retries, lasted := len(s.a.got(anything))-count, time.Since(began); float64(retries) > perSecond*lasted.Seconds() {
		s.Errorf("%d retries in %v", retries, lasted)
	}
	s.a.plays(serve)
	for _, watch := range watches {
		watch.shows("a")
	}
}

func entryThatWasFrozen(s *stage) {
	s.a.plays(serve)
	p := s.attach(s.a)
	p.call(g, "get", "")
	p.call(g, "get", "before")
	s.locked(func() { s.skew = -30 * time.Minute })
	s.a.hangUp()
	p.call(g, "get", "")
	p.call(g, "get", "after")
	before, after := s.a.gets("a call", with("before")).Sent, s.a.gets("a call", with("after")).Sent
	equal(s, "the call's time has gone back", after.Before(before.Add(-time.Second)), false)
}

// The pings that keep an idle socket open are far too few for this.
func flushSoundsItsSocket(s *stage) {
	s.a.plays(keep)
	p := s.attach(s.a)
	p.call(g, "put", "1")
	s.a.plays(ignore)
	s.locked(func() { s.a.pings = 0 })
	p.send("flush")
	await(s, "the silent socket is sounded again and again", func() (enough bool) {
		s.locked(func() { enough = s.a.pings >= 12 })
		return enough
	})
}
