package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

const (
	yieldingGroups = 200
	// Their repairs take 1 s at the quick pace, and a fifth of that at full speed.
	yieldedFor = 700 * ms
)

// loseAmidCalls gives many groups five voters, and cuts some of those off for good while a player calls.
// It gives the time from the owner's first repair to its last.
func loseAmidCalls(s *stage.Stage, lost ...*sim.Machine) time.Duration {
	groups := []*sim.TrackedGroup{s.G}
	for len(groups) < yieldingGroups {
		g := s.AddGroup("kv", call.Strict)
		r := s.Put()
		r.TrackedGroup, groups = g, append(groups, g)
		s.Do(s.Owner, r)
	}
	for _, g := range groups {
		s.Voter(g, s.Owner, s.A, s.D, s.C, s.B)
	}
	s.Pass(3 * time.Second)
	s.Isolate(lost...)
	// The owner's own outage starts their 35 s afresh, so that both are lost at one moment.
	s.Do(s.Owner, s.Put())
	s.Pass(5 * time.Second)
	resume := s.Owner.Pause()
	s.Pass(3 * time.Second)
	resume()
	var first time.Duration
	before, began := stage.Status(s.Owner).Counters.Repairs, s.Now
	for repairs := uint64(0); repairs < yieldingGroups; repairs = stage.Status(s.Owner).Counters.Repairs - before {
		if s.Now-began > time.Minute {
			s.Failf("only %d groups are repaired", repairs)
		}
		if repairs == 0 {
			first = s.Now
		}
		for _, g := range groups[:8] { // one in each lane
			if s.Chance(0.1) {
				s.Send(s.Owner, call.Request{Group: g.Group, Method: "get", Argument: []byte(`{"key":"k"}`)}, func(call.Reply) {})
			}
		}
		s.Pass(25 * ms)
	}
	return s.Now - first
}

var _ = Stories.Tell(
	stage.Story{Name: "repairs yield to calls while each group can lose another voter", Kind: stage.Strict, Play: func(s *stage.Stage) {
		if took := loseAmidCalls(s, s.B); took < yieldedFor {
			s.Failf("all repairs were made in %v", took)
		}
	}, Catches: []string{"repairs don't yield to calls"}},

	stage.Story{Name: "repairs don't yield once a group has no voter to spare", Kind: stage.Strict, Play: func(s *stage.Stage) {
		if took := loseAmidCalls(s, s.B, s.C); took >= yieldedFor {
			s.Failf("the repairs took %v", took)
		}
	}, Catches: []string{"a group with no voter to spare waits its turn"}},
)
