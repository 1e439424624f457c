package groups

import (
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Every write waits for its owner's disk, and every birth for its shard's. So a regional whose disk is slow hands the system groups
// that it owns to their other seats. It keeps its own seats, which a quorum can do without, and returnShards brings them back.
const (
	stepAsideEvery = time.Second
	stepAsideAfter = 2500 * time.Millisecond // a bulk load makes syncs as slow, for a second or two
)

func (s *Server) stepAside() {
	if !s.Links.Pressed {
		s.stepAsideAt = s.Now() + stepAsideAfter
	}
	if !s.Health.Regional || s.Now() < s.stepAsideAt {
		return
	}
	s.stepAsideAt = s.Now() + stepAsideEvery
	var owned []state.Group
	s.table.Scan("$", mostSystemGroups, func(name state.Group, seat *core.Seat) {
		if name.System() && seat.Header.Exists() && seat.Promised.Owner == s.Self && s.successor(&seat.Header.Config) >= 0 {
			owned = append(owned, name)
		}
	})
	for _, name := range owned[:min(len(owned), maxChanges)] {
		r := s.table.Get(name)
		switch {
		case r == nil:
		case !r.Owns(): // an earlier run did
			s.router.Send(&route.Call{Group: name, Op: route.Touch}, route.Options{}, func(*route.Answer) {})
		default:
			s.handTo(s.group(r), s.successor(&r.Header.Config), placement.ReasonShed, func() {})
		}
	}
}
