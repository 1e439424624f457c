package outbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestThousandsOfFailedTimersKeepShortCausesAndAllRingAfterADeploy(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		const timers = 2500
		deployDepots(s, sim.BrokenRelease)
		s.Write(stage.Depot("a"), "arm", sim.Argument{N: timers})
		s.Pass(140 * time.Second) // so that their own next attempts are minutes off
		mustKeepDepotWithin(s, "a", timers*200)
		deployDepots(s, 0)
		awaitDone(s, "a", timers)
	})
}

func TestARingThatHasBredToItsLimitDrainsOnceItsMessagesAreOnlyPassedOn(t *testing.T) {
	t.Parallel()
	var jammed int64
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		deployDepots(s, 0)
		holdDepots(s, time.Second, "b")
		s.Write(stage.Depot("b"), "breed", sim.Argument{N: 2, Value: new(strings.Repeat("x", 20_000))})
		wrapping := mostBytes(s, stage.Depot("b"))/2 - 20_000
		// These fill the limit so closely that a failure's cause takes the last one's room, as it does among small messages.
		s.Write(stage.Depot("a"), "breed", sim.Argument{N: 6, Value: new(strings.Repeat("x", int(1<<20-wrapping)))})
		s.Pass(time.Minute)
		jammed = mostBytes(s, stage.Depot("a"))
		deployDepots(s, 1)
		if !s.Within(time.Minute, func() bool { return mostBytes(s, stage.Depot("a")) < 1000 }) {
			s.Failf("the depot still has %d bytes", mostBytes(s, stage.Depot("a")))
		}
	})
	knownbug.Shows(t, "breeding-ring-jams", func() error {
		if jammed > call.MaxGroupBytes {
			return fmt.Errorf("until the deploy a depot kept %d bytes", jammed)
		}
		return nil
	})
}
