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
