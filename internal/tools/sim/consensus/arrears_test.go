package consensus

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAVoterThatIsCatchingUpAnswersOtherGroupsInTime(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		cell, s := l.Edges[0], &stage.Stage{World: l.World}
		players := l.Populate(cell, 200)
		voters := l.Voters(players[0])
		players = slices.DeleteFunc(players, func(p *stage.Player) bool { return !slices.Equal(l.Voters(p)[:4], voters[:4]) })
		busy, quiet := players[:len(players)/2], players[len(players)/2:]
		back := s.Isolate(voters[2])
		l.Pass(time.Second)
		l.CallEach(slices.Repeat(busy, 5000/len(busy)), cell, "add", 2*time.Second)
		voters[2].Cpu = &sim.Cpu{Slowness: 1, PerByte: 600} // in place of many more writes
		s.Isolate(voters[3])
		back()
		l.Pass(50 * ms)
		took := l.CallEach(quiet, cell, "add", 200*ms)
		if late := slices.DeleteFunc(took, func(d time.Duration) bool { return d < 19*ms }); len(late) > len(quiet)/20 {
			l.Failf("%d calls of %d are late: %v", len(late), len(quiet), late)
		}
	})
}
