package game

import "math"

// Passing lists the travellers whose phones may at some time attach to one of the chosen edges. It errs only towards more.
func (w *World) Passing(chosen func(edge int) bool) (players []int) {
	ours, sites := make([][]Point, len(w.Metros)), map[int]Point{}
	for metro, m := range w.Metros {
		for _, s := range m.sites {
			if sites[s.node] = s.at; chosen(s.node) {
				ours[metro] = append(ours[metro], s.at)
			}
		}
	}
	for player := range w.players {
		if metro := w.Metro(player); w.Travels(player) && len(ours[metro]) > 0 {
			if t, straight := w.route(player).(*trip); !straight || w.passes(t, w.Metros[metro], ours[metro], sites) {
				players = append(players, player)
			}
		}
	}
	return players
}

// passes walks along a trip. Where another site is nearer than any of ours by some gap, it stays so for half as far.
func (w *World) passes(t *trip, m *Metro, ours []Point, sites map[int]Point) bool {
	const (
		slack      = 10 * gpsNoiseMetres // the noise is at most 52 m, and counts twice
		distortion = 0.05                // of the flat map
		leastStep  = 10                  // metres
	)
	for gone, length := 0.0, t.from.distance(t.to); ; {
		at, toOurs := t.from.toward(t.to, min(gone/max(length, 1), 1)), math.Inf(1)
		for _, site := range ours {
			toOurs = min(toOurs, at.distance(site))
		}
		gap := (1-distortion)*toOurs - at.distance(sites[w.cells.Nearest(m.LatLon(at))]) - slack
		if gap <= 0 || gone >= length {
			return gap <= 0
		}
		gone += max(gap/2, leastStep)
	}
}
