package consensus

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// missedByVoter gives groups that were written while one of their voters was out, whose owner went out as that came back. Some are too large to send whole.
func missedByVoter(l *stage.Loaded, rank int, lost ...wire.Kind) (players []*stage.Player, standby *sim.Machine) {
	cell := l.Edges[0]
	players = l.Populate(cell, 24)
	voters := l.Voters(players[0])
	players = slices.DeleteFunc(players, func(p *stage.Player) bool { return !slices.Equal(l.Voters(p)[:4], voters[:4]) })
	if len(players) < 3 {
		l.Failf("only %d groups have the same voters", len(players))
	}
	l.CallEach(slices.Repeat(players[2:3], 300), cell, "add", 3*time.Second)
	s := &stage.Stage{World: l.World}
	back := s.Isolate(voters[rank])
	l.Pass(time.Second)
	l.CallEach(slices.Repeat(players, 3), cell, "add", time.Second)
	if lost != nil {
		s.Drop(stage.Anyone, stage.Anyone, lost...)
	}
	s.Isolate(cell)
	back()
	l.Pass(3 * time.Second)
	return players, voters[1]
}

func TestBidsBringTheirPastToAVoterThatLags(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		players, standby := missedByVoter(l, 2, wire.LagCheck)
		l.CallEach(players[:1], standby, "add", 0) // which shows that it does
		took := l.CallEach(players[1:], standby, "add", time.Second)
		if slices.Max(took) > 10500*time.Microsecond {
			l.Failf("the takeovers take %v", took)
		}
	})
}

func TestAStandbyThatIsBehindItsCallerMakesNoBid(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		players, standby := missedByVoter(l, 1, wire.LagCheck)
		l.CallEach(players[:1], standby, "add", 0)
		took := l.CallEach(players[1:], standby, "add", time.Second)
		if slices.Max(took) > 17*ms {
			l.Failf("the takeovers take %v", took)
		}
	})
}

func TestTakeoversAreAsQuickAsEverBesideAVoterThatHasJustComeBack(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{1, 2} { // the standby itself, and one of its voters
		l := stage.NewLoaded("far-6-dense-2ms", 1)
		l.Must(t, func() {
			players, standby := missedByVoter(l, rank)
			for _, p := range players {
				p.Session = "" // which would show the standby that it is behind
			}
			if took := l.CallEach(players, standby, "add", time.Second); slices.Max(took) > 10500*time.Microsecond {
				l.Failf("with voter %d back, the takeovers take %v", rank, took)
			}
		})
	}
}
