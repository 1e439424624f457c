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

// Arrivals gives the actions of a part's players in time order, as a Poisson process.
func (w *World) Arrivals(part Part, players []int) iter.Seq[Arrival] {
	var byPlayer, byTeam, actions lottery
	for _, number := range players {
		p := w.players[number]
		byPlayer.add(float64(p.rate))
		byTeam.add(float64(p.teamRate))
	}
	callers := func(a Action) lottery {
		if a == AddScore || a == ReadScore {
			return byTeam
		}
		return byPlayer
	}
	for action, share := range shares {
		actions.add(share * callers(Action(action)).total())
	}
	return func(yield func(Arrival) bool) {
		r := rand.New(rand.NewPCG(w.Seed, uint64(100+part.Index)))
		for at := range Poisson(r, w.Rate*actions.total(), w.Duration) {
			action := Action(actions.draw(r))
			if !yield(Arrival{at, callers(action).draw(r), action}) {
				return
			}
		}
	}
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
