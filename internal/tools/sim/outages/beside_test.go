package outages

import (
	"testing"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestANodeThatHasBootedExcusesANewVoterThatItHasNeverHeardFrom(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "restart-awaits-voter-never-heard", "stuck: after 12s, put", stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.BootCleanly(s.A)
		moveToStranger(s, addStranger(s))
	}})
}

func TestSeedsWithFiveRegionals(t *testing.T) {
	t.Parallel()
	stage.Sweep(t, sim.FiveRegionalsFrom, *stage.Seeds/5)
}
