package game

import (
	"iter"
	"math/rand/v2"
	"time"
)

// Action is something that a player does, and takes one call.
type Action uint8

// The actions of the game.
const (
	WriteInventory Action = iota
	ReadInventory
	UseOther // one of its rarely called personal groups
	Trade    // with a player nearby
	AddScore
	ReadScore
	UpdatePresence
	ReadPresence
)

// shares divides the calls among the actions.
var shares = [...]float64{
	WriteInventory: 0.25, ReadInventory: 0.15, UseOther: 0.02, Trade: 0.01,
	AddScore: 0.07, ReadScore: 0.15, UpdatePresence: 0.15, ReadPresence: 0.20,
}

const scoreShare = 0.22

// Part is one of the generators that share a run.
type Part struct{ Index, Of int }

// AllCalls gives a player's part of all calls.
func (w *World) AllCalls(player int) float64 {
	return (1-scoreShare)*float64(w.players[player].rate) + scoreShare*float64(w.players[player].teamRate)
}

// Arrival is an action at its scheduled time.
type Arrival struct {
	At     time.Duration
	Player int // its place among the part's
	Action Action
}

// Traffic draws what some players do.
type Traffic struct {
	world                     *World
	players                   []int
	byPlayer, byTeam, actions lottery
}

// Traffic gives that of some of the players.
func (w *World) Traffic(players []int) *Traffic {
	t := &Traffic{world: w, players: players}
	for _, number := range players {
		t.byPlayer.add(float64(w.players[number].rate))
		t.byTeam.add(float64(w.players[number].teamRate))
	}
	for action, share := range shares {
		t.actions.add(share * t.callers(Action(action)).total())
	}
	return t
}

func (t *Traffic) callers(a Action) lottery {
	if a == AddScore || a == ReadScore {
		return t.byTeam
	}
	return t.byPlayer
}

// Arrivals gives the players' actions between two times as a Poisson process, if all the world's come at a rate.
// Those of a player who is offline are left out.
func (t *Traffic) Arrivals(r *rand.Rand, rate float64, from, until time.Duration) iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		for at := range Poisson(r, rate*t.actions.total(), until-from) {
			action := Action(t.actions.draw(r))
			a := Arrival{max((from + at).Truncate(t.world.Grid), from), t.callers(action).draw(r), action}
			if t.world.Online(t.players[a.Player], a.At) && !yield(a) {
				return
			}
		}
	}
}

// Arrivals gives the actions of a part's players over the whole run.
func (w *World) Arrivals(part Part, players []int) iter.Seq[Arrival] {
	return w.Traffic(players).Arrivals(rand.New(rand.NewPCG(w.Seed, uint64(100+part.Index))), w.Rate, 0, w.Duration)
}

// Poisson gives the times, before end, of events that come at a rate per second.
func Poisson(r *rand.Rand, rate float64, end time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for t := r.ExpFloat64() / rate; t < end.Seconds(); t += r.ExpFloat64() / rate {
			if !yield(time.Duration(t * float64(time.Second))) {
				return
			}
		}
	}
}
