package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAVoterThatIsCatchingUpAnswersOtherGroupsInTime(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		cell, s := l.edges[0], &stage{world: l.world}
		players := l.populate(cell, 200)
		voters := l.voters(players[0])
		players = slices.DeleteFunc(players, func(p *player) bool { return !slices.Equal(l.voters(p)[:4], voters[:4]) })
		busy, quiet := players[:len(players)/2], players[len(players)/2:]
		back := s.isolate(voters[2])
		l.pass(time.Second)
		l.callEach(slices.Repeat(busy, 5000/len(busy)), cell, "add", 2*time.Second)
		voters[2].cpu = &cpu{slowness: 1, perByte: 600} // in place of many more writes
		s.isolate(voters[3])
		back()
		l.pass(50 * ms)
		took := l.callEach(quiet, cell, "add", 200*ms)
		if late := slices.DeleteFunc(took, func(d time.Duration) bool { return d < 19*ms }); len(late) > len(quiet)/20 {
			l.failf("%d calls of %d are late: %v", len(late), len(quiet), late)
		}
	})
}
