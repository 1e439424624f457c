package game

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	gatesOpen       = 2 * time.Minute
	park      Phase = "park"
)

// planGathering has every player open the app once, within two minutes or two thirds of a shorter run, and stay.
// Its groups were born anywhere in its metro.
func (w *World) planGathering(r *rand.Rand) {
	arrivals := make([]time.Duration, w.Players)
	for i := range arrivals {
		arrivals[i] = time.Duration(r.Float64() * float64(min(gatesOpen, w.Duration*2/3)))
	}
	slices.Sort(arrivals)
	for i, open := range arrivals {
		p := &w.players[i]
		s := &Session{Player: i, Open: open, Close: 2 * w.Duration, Phase: park, Elsewhere: true, route: w.route(i)}
		w.setRoute(p, &diary{lodging: s.route, home: anywhere(r, w.Metros[p.metro]), homeMetro: int(p.metro), sessions: []*Session{s}})
		w.Sessions = append(w.Sessions, s)
	}
}
