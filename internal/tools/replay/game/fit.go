package game

import (
	"cmp"
	"fmt"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/tools/trace"
)

const (
	// A track is within a metro while it stays this many of the metro's radii from its centre.
	outskirts = 2
	// Tracks that need a wider circle were recorded in different places.
	onePlaceKm = 100
)

// Within gives a test of whether a place is in a city.
func Within(metros []*Metro) func(lat, lon float64) bool {
	return func(lat, lon float64) bool {
		return slices.ContainsFunc(metros, func(m *Metro) bool { return 1000*member.Kilometres(m.Lat, m.Lon, lat, lon) <= outskirts*m.Radius })
	}
}

// Fit lays a trace onto a city, played at a speedup, and says how. A trace that is in the city stays where it is.
// Any other is moved to the first metro, and keeps its distances unless it must shrink to fit.
func Fit(t *trace.Trace, metros []*Metro, speedup float64) (tracks []Track, how string) {
	lay := func(track trace.Track, metro int, origin *Metro, scale float64) {
		laid := Track{Metro: metro}
		for _, fix := range track.Fixes {
			laid.Waypoints = append(laid.Waypoints, Waypoint{fix.Seconds / speedup, Point{}.toward(origin.Project(fix.Lat, fix.Lon), scale)})
		}
		tracks = append(tracks, laid)
	}
	for _, track := range t.Tracks {
		away := func(m *Metro) float64 { // in radii, at its farthest
			farthest := 0.0
			for _, fix := range track.Fixes {
				farthest = max(farthest, 1000*member.Kilometres(m.Lat, m.Lon, fix.Lat, fix.Lon)/m.Radius)
			}
			return farthest
		}
		home := slices.MinFunc(metros, func(a, b *Metro) int { return cmp.Compare(away(a), away(b)) })
		if away(home) > outskirts {
			break
		}
		lay(track, slices.Index(metros, home), home, 1)
	}
	if len(tracks) == len(t.Tracks) {
		return tracks, "the trace lies within the city"
	}

	tracks, how = nil, "moved the trace to the middle of "+metros[0].Name
	places := slices.Chunk(t.Tracks, len(t.Tracks))
	if _, _, radiusKm := trace.Circle(t.Tracks...); radiusKm > onePlaceKm {
		places, how = slices.Chunk(t.Tracks, 1), "moved each track to the middle of "+metros[0].Name
	}
	smallest := 1.0
	for place := range places {
		lat, lon, radiusKm := trace.Circle(place...)
		scale := min(metros[0].Radius/(1000*radiusKm), 1)
		for _, track := range place {
			lay(track, 0, &Metro{Lat: lat, Lon: lon}, scale)
		}
		smallest = min(smallest, scale)
	}
	if smallest < 1 {
		how += fmt.Sprintf(", shrunk to %.3g%%", 100*smallest)
	}
	return tracks, how
}
