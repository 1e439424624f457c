package consensus

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A voter is back from a long absence as the owner of thousands of groups goes out, so that every commit of theirs needs it.
func TestAVoterThatIsBackIsNotSwampedByWhatItHasMissed(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		cell, s := l.Edges[0], &stage.Stage{World: l.World}
		players := l.Populate(cell, 4000)
		voters := l.Voters(players[0])
		standby, returning := voters[1], voters[2]
		others := l.Populate(standby, 4000)
		back := s.Isolate(returning)
		l.Pass(time.Second)
		l.CallEach(players, cell, "add", time.Second)
		l.CallEach(others, standby, "add", time.Second)

		returning.Cpu = &sim.Cpu{Slowness: 4, PerByte: 20}
		s.Isolate(cell)
		back()
		l.Pass(200 * ms)
		took := l.CallEach(slices.Concat(players[:500], others[:500]), standby, "add", time.Second)
		late := slices.DeleteFunc(took, func(d time.Duration) bool { return d < 19*ms })
		if len(late) > 10 {
			l.Failf("%d calls of 1,000 are late, by up to %v", len(late), slices.Max(late))
		}
	})
}

func TestAnEdgeThatIsBackDoesNotTryTheGroupsThatItsCallersSawItLose(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		cell, s := l.Edges[0], &stage.Stage{World: l.World}
		players, standby := l.Populate(cell, 24), l.Standby(cell)
		back := s.Isolate(cell)
		l.Pass(time.Second)
		l.CallEach(players, standby, "add", 100*ms)
		s.Drop(stage.Anyone, stage.Anyone, wire.LagCheck)
		s.Isolate(standby)
		back()
		l.Pass(2 * time.Second)
		l.CallEach(players[:1], cell, "add", 0) // which shows that it lags
		took := l.CallEach(players[1:], cell, "add", 200*ms)
		if slices.Max(took) > 19*ms {
			l.Failf("the takeovers take %v", took)
		}
	})
}
