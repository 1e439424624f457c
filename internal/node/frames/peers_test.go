package frames

import (
	"testing"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/turn"
)

type record struct {
	changes int
	_       [50]uint64 // about the size of the real ones
}

func cluster(nodes member.ID) (*Peers[record], *turn.Turns) {
	ps := NewPeers(func(member.ID) *record { return new(record) })
	for id := range nodes {
		ps.Get(id)
	}
	return ps, &turn.Turns{Agenda: turn.Agenda{Env: new(env.Env)}}
}

func TestEachTwinCopiesOnlyWhatMayHaveChanged(t *testing.T) {
	ps, turns := cluster(3)
	kept := []*record{ps.Get(1)}
	ps.Keeps(&kept)
	often, seldom := ps.UpdateTwin(nil, turns), ps.UpdateTwin(nil, turns)
	for range 2 {
		ps.Get(0).changes++
		kept[0].changes++
		ps.Peek(2).changes++ // against the rules, to see that it isn't copied
		ps.Get(3).changes++
		turns.Parks++
		ps.UpdateTwin(often, turns)
	}
	for _, twin := range []*Peers[record]{often, ps.UpdateTwin(seldom, turns)} {
		for id, want := range []int{2, 2, 0, 2} {
			if got := twin.Peek(member.ID(id)).changes; got != want {
				t.Errorf("a twin has %d changes of peer %d, want %d", got, id, want)
			}
		}
	}
}

// BenchmarkTwinsOfATick is a tick of a busy edge of the full size: 48 turns of four lanes, with three peers heard between two.
func BenchmarkTwinsOfATick(b *testing.B) {
	ps, turns := cluster(1240)
	var twins [4]*Peers[record]
	for b.Loop() {
		turns.Parks++
		for i := range 48 {
			for j := range 3 {
				ps.Get(member.ID((i+7*j)%20)).changes++
			}
			twins[i%4] = ps.UpdateTwin(twins[i%4], turns)
		}
	}
}
