package sim

import (
	"slices"
	"testing"
	"time"
)

// missedByVoter gives groups that were written while one of their voters was out, whose owner went out as that came back. Some are too large to send whole.
func (l *loaded) missedByVoter(rank int) (players []*player, standby *machine) {
	cell := l.edges[0]
	players = l.populate(cell, 24)
	voters := l.voters(players[0])
	players = slices.DeleteFunc(players, func(p *player) bool { return !slices.Equal(l.voters(p)[:4], voters[:4]) })
	if len(players) < 3 {
		l.failf("only %d groups have the same voters", len(players))
	}
	l.callEach(slices.Repeat(players[2:3], 300), cell, "add", 3*time.Second)
	s := &stage{world: l.world}
	back := s.isolate(voters[rank])
	l.pass(time.Second)
	l.callEach(slices.Repeat(players, 3), cell, "add", time.Second)
	s.isolate(cell)
	back()
	l.pass(3 * time.Second)
	return players, voters[1]
}

func TestBidsBringTheirPastToAVoterThatLags(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		players, standby := l.missedByVoter(2)
		l.callEach(players[:1], standby, "add", 0) // which shows that it does
		took := l.callEach(players[1:], standby, "add", time.Second)
		if slices.Max(took) > 10500*time.Microsecond {
			l.failf("the takeovers take %v", took)
		}
	})
}

func TestAStandbyThatIsBehindItsCallerMakesNoBid(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		players, standby := l.missedByVoter(1)
		l.callEach(players[:1], standby, "add", 0)
		took := l.callEach(players[1:], standby, "add", time.Second)
		if slices.Max(took) > 17*ms {
			l.failf("the takeovers take %v", took)
		}
	})
}
