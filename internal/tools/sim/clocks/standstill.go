package clocks

import (
	"time"

	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// standStill has the owner run through a power cut out of reach. Once it is back, its time stands still for most of a minute.
func standStill(s *stage.Stage) {
	s.KeepsMemory = false
	s.Pass(3 * time.Second)
	resume := s.Owner.Pause()
	s.CutPower(allBut(s, s.Owner), 50*time.Second)
	s.Pass(8 * time.Second)
	resume()
	s.Pass(3 * time.Second)
}

func demandStandstill(s *stage.Stage) {
	if sim.Ask(s.Owner.Process, (*node.Node).SureOfTime) {
		s.Failf("the time of %s doesn't stand still", s.Owner.Name)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "an owner's time stands still, and its group is called", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		standStill(s)
		for _, entry := range []*sim.Machine{s.C, s.Owner} {
			if _, err := a.Try(entry, "start", twentySeconds, time.Time{}); err != nil {
				s.Failf("a call at %s gets %v", entry.Name, err)
			}
		}
		demandStandstill(s)
	}, Catches: []string{"a node whose time is disputed keeps its groups"}},

	stage.Story{Name: "an owner's time stands still, and a timer of its group comes due", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Do(s.Owner, &sim.Request{TrackedGroup: s.G, ID: s.NewID(), Method: "arm", Arg: sim.Argument{Key: "alarm", N: 1, Lat: 20_000}})
		standStill(s)
		version := func() uint64 { return s.B.Disk.VoterOf(s.G.Group).Header.Version }
		if armed := version(); !s.Within(25*time.Second, func() bool { return version() > armed }) {
			s.Failf("the timer doesn't ring")
		}
		demandStandstill(s)
	}, Catches: []string{"a node whose time is disputed keeps its timers"}},
)
