package placement_test

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

type lobby struct {
	*group
	company placement.Company
}

// play has four players call at an entry by turns, but for every tenth call, which comes from a straggler.
func (l *lobby) play(calls int, entry, straggler member.ID) {
	for i := range calls {
		if l.Tally.NotePlayer(&l.company, fmt.Sprint("p", i%4)); i%10 == 9 {
			l.call(straggler, 250*time.Millisecond)
		} else {
			l.call(entry, 250*time.Millisecond)
		}
	}
}

func TestALobbyGoesWithMostOfItsPlayers(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	l, next := lobby{group: w.born(home, call.Strict)}, w.edgesFrom(home)[4]
	l.play(60, home, home)
	if l.approach(next, time.Second); l.moves > 0 {
		t.Fatal("it has followed one player")
	}
	if l.play(200, home, next); l.moves > 0 {
		t.Fatal("it has followed a tenth of its calls")
	}
	if l.play(80, next, home); l.owner() != next || l.moves != 1 {
		t.Fatalf("after %d moves, it is not where nine tenths of its calls enter", l.moves)
	}
}

func TestAGroupThatOnePlayerHasToItselfFollowsIt(t *testing.T) {
	for name, players := range map[string]string{"after a visit": "aaaaaaaaaaaaaaaaaaaabaaaaaaaaa", "once the others have left": "abcabcaaaaaaaaaaaaaaaaaaaaaaaa"} {
		w := newWorld(t, city.Far, 96, placement.Follow)
		l, next := lobby{group: w.born(home, call.Strict)}, w.edgesFrom(home)[4]
		for _, player := range players {
			l.Tally.NotePlayer(&l.company, string(player))
			l.call(home, time.Second)
		}
		if l.approach(next, time.Second); l.owner() != next {
			t.Errorf("%s, it stays behind", name)
		}
	}
}

func TestAnOwnerWhoseGaugesAreMisledKeepsItsOwnCallersGroup(t *testing.T) {
	w := newWorld(t, city.Far, 96, placement.Follow)
	for _, edge := range w.edgesFrom(home) {
		g, p := w.born(edge, call.Strict), w.planner(edge)
		for _, peer := range p.Neighbours() {
			queue := time.Duration(w.random.IntN(4)) * 5 * time.Millisecond
			for range 16 {
				p.Observe(peer, w.roundTrip(edge, peer)+queue, 0)
			}
		}
		for range 100 {
			if g.call(edge, time.Second); g.owner() != edge {
				t.Fatal("it has left the entry of all its calls")
			}
		}
	}
}
