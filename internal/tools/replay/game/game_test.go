package game

import (
	"math"
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/trace"
)

var town = Config{Seed: 5, Players: 100_000, Rate: 15_000, Duration: 5 * time.Minute, Commuters: 0.2, Speedup: 6}

func populate(t *testing.T, name string, cfg Config) (*World, *city.City) {
	t.Helper()
	c, err := city.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	w, err := NewWorld(cfg, c)
	if err != nil {
		t.Fatal(err)
	}
	return w, c
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s: %g, want about %g", what, got, want)
	}
}

func TestTrafficHasItsRateMixAndSkew(t *testing.T) {
	cfg := town
	cfg.Duration = time.Minute
	w, _ := populate(t, "far-town", cfg)
	var actions [len(shares)]float64
	players, teams, tiles := make([]float64, w.Players), make([]float64, w.Teams), make([]float64, w.Tiles)
	var calls float64
	var last time.Duration
	for a := range w.Arrivals(Part{0, 1}, everyNth(w, 0, 1)) {
		if a.At < last {
			t.Fatalf("a call at %v follows one at %v", a.At, last)
		}
		last = a.At
		calls++
		actions[a.Action]++
		players[a.Player]++
		switch a.Action {
		case AddScore, ReadScore:
			teams[w.Team(a.Player)]++
		case UpdatePresence, ReadPresence:
			tiles[w.Locate(a.Player, a.At).Tile]++
		}
	}
	near(t, "calls a second", calls/60, w.Rate, 0.01)
	for action, share := range shares {
		near(t, "an action's share", actions[action]/calls, share, 0.05)
	}
	near(t, "players in a team", float64(w.Players)/float64(w.Teams), playersPerTeam, 0.1)
	near(t, "players in a tile", float64(w.Players)/float64(w.Tiles), playersPerTile, 0.1)
	if busiest := slices.Max(players) / 60; busiest > MaxPlayerRate {
		t.Errorf("a player makes %g calls/s", busiest)
	}
	if skew := slices.Max(teams) / (calls * scoreShare / float64(w.Teams)); skew < 100 {
		t.Errorf("the busiest team gets only %g times the mean", skew)
	}
	if skew := slices.Max(tiles) / (calls * 0.35 / float64(w.Tiles)); skew < 100 {
		t.Errorf("the busiest neighbourhood gets only %g times the mean", skew)
	}
}

func TestPartsAddUpAndRepeat(t *testing.T) {
	for _, players := range []int{3, 601} {
		w, _ := populate(t, "far-demo", Config{Seed: 2, Players: players, Rate: float64(players), Duration: time.Duration(30_000/players) * time.Second, Speedup: 1})
		calls, covered := 0, 0
		for i := range 3 {
			part := Part{i, 3}
			arrivals := slices.Collect(w.Arrivals(part, everyNth(w, i, 3)))
			if !slices.Equal(arrivals, slices.Collect(w.Arrivals(part, everyNth(w, i, 3)))) {
				t.Error("one seed gave two schedules")
			}
			calls, covered = calls+len(arrivals), covered+len(everyNth(w, i, 3))
		}
		near(t, "calls", float64(calls), w.Rate*w.Duration.Seconds(), 0.03)
		near(t, "players", float64(covered), float64(players), 0)
	}
}

func everyNth(w *World, first, n int) (players []int) {
	for player := first; player < w.Players; player += n {
		players = append(players, player)
	}
	return players
}

func kilometres(a, b Fix) float64 { return member.Kilometres(a.Lat, a.Lon, b.Lat, b.Lon) }

func TestCommutersCrossTheirMetroAndTeamsLiveTogether(t *testing.T) {
	w, c := populate(t, "far-town", town)
	var travelled, central, wide float64
	for i := range w.Players {
		from, to := w.Locate(i, 0), w.Locate(i, w.Duration)
		if c.Nodes[from.Cell].Metro != c.Nodes[to.Cell].Metro || kilometres(from, to) > 25.2 {
			t.Fatalf("player %d went from %+v to %+v", i, from, to)
		}
		if kilometres(from, to) > 4.8 {
			travelled++
			if m := w.Metros[w.players[i].metro]; kilometres(to, Fix{Lat: m.Lat, Lon: m.Lon}) < 6 {
				central++
			}
		}
	}
	near(t, "travellers", travelled/float64(w.Players), town.Commuters+errandShare, 0.05)
	if central < travelled/2 {
		t.Errorf("only %g of %g trips end near the centre", central, travelled)
	}
	for team := range w.Teams {
		first := w.Locate(w.Members(team)[0], 0)
		if slices.ContainsFunc(w.Members(team), func(i int) bool { return kilometres(first, w.Locate(i, 0)) > 8.2 }) {
			wide++
		}
	}
	near(t, "metro-wide teams", wide/float64(w.Teams), metroWideShare, 0.25)
}

func TestDitherersFlipAndHalfLeave(t *testing.T) {
	w, _ := populate(t, "far-demo", Config{Seed: 1, Players: 200, Rate: 100, Duration: 200 * time.Second, Movement: Dithering})
	left := 0
	for i := range w.Players {
		early, late := map[int32]bool{}, map[int32]bool{}
		for at := time.Duration(0); at < 70*time.Second; at += time.Second / 4 {
			early[w.Locate(i, at).Cell], late[w.Locate(i, w.Duration-at).Cell] = true, true
		}
		if len(early) != 2 {
			t.Fatalf("player %d uses the cells %v", i, early)
		}
		if len(late) == 1 {
			left++
		}
		if w.HasLeft(i, 70*time.Second) || w.HasLeft(i, w.Duration) != (len(late) == 1) {
			t.Errorf("player %d ends in the cells %v, but is said to have left: %v", i, late, w.HasLeft(i, w.Duration))
		}
	}
	near(t, "players who left", float64(left), 100, 0)
}

func TestFit(t *testing.T) {
	c, _ := city.Load("far-town")
	metros, _ := Metros(c.Nodes)
	walk := func(lat, lon, degrees float64) trace.Track {
		return trace.Track{Fixes: []trace.Fix{{Lat: lat, Lon: lon}, {Seconds: 100, Lat: lat + degrees, Lon: lon}}}
	}
	for name, test := range map[string]struct {
		tracks []trace.Track
		metro  int
		metres float64
	}{
		"in the city":     {[]trace.Track{walk(metros[1].Lat, metros[1].Lon, 0.05)}, 1, 5560},
		"elsewhere":       {[]trace.Track{walk(-35, 149, 0.05)}, 0, 5560},
		"too long":        {[]trace.Track{walk(-35, 149, 1)}, 0, 2 * metros[0].Radius},
		"different lands": {[]trace.Track{walk(-35, 149, 0.05), walk(45, 13, 0.05)}, 0, 5560},
	} {
		tracks, _ := Fit(&trace.Trace{Tracks: test.tracks}, metros, 10)
		for _, track := range tracks {
			near(t, name+": metres in half the time", track.at(0).distance(track.at(5)), test.metres/2, 0.01)
			if far := track.at(99).distance(Point{}); track.Metro != test.metro || far > 1.01*metros[0].Radius {
				t.Errorf("%s: ends in metro %d, %g m from its centre", name, track.Metro, far)
			}
		}
	}
}
