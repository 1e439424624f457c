// Package game models Lanternfield: who lives where, how they move, and which calls they make when.
// It does no I/O, and a seed fixes all of it, so generators on many machines agree without talking.
package game

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tagalong/internal/tools/city"
)

const (
	playersPerTile  = 100
	playersPerTeam  = 50
	teamSpanMetres  = 8000
	metroWideShare  = 0.02 // of teams
	errandShare     = 0.02 // of players ride or drive somewhere even without a commute
	tramRiders      = 60
	busiestOverMean = 150 // the cap on a team's or neighbourhood's share
	playerExponent  = 0.8
	placeExponent   = 1.1 // at 1, the travellers dilute the busiest neighbourhood to under 100 times the mean

	// MaxPlayerRate is the most calls a second that one player makes on average.
	MaxPlayerRate = 10
)

// Movement says how players get about.
type Movement uint8

// The kinds of Movement.
const (
	Everyday  Movement = iota // strolls, errands, and Config.Commuters
	Dithering                 // flips between neighbouring sites; half leave at half time
	Recorded                  // Config.Tracks
	Daily                     // sessions open and close, with travel between them
	Gathering                 // a crowd arrives, and stays
)

// Config describes a World.
type Config struct {
	Seed      uint64
	Players   int
	Rate      float64 // calls a second, by all players
	Duration  time.Duration
	Grid      time.Duration // if set, calls are made at whole multiples of it
	Movement  Movement
	Commuters float64 // a share of the players
	Speedup   float64 // of all travel
	Tracks    []Track // shared out among the players
}

// player has no pointer, so that a collection need not look at millions of them.
type player struct {
	stroll         stroll
	otherRoute     int32 // one more than its place among the World's routes, or zero for one who strolls
	metro, team    int32
	rate, teamRate float32 // shares of the personal and of the team calls
}

// World is the players of one run on the map of one city. It never changes once made.
type World struct {
	Config
	Metros       []*Metro
	Teams, Tiles int
	Sessions     []*Session // of a day, in order of opening
	players      []player
	routes       []route
	members      [][]int // by team
	cells        *city.Cells
}

// NewWorld populates a city.
func NewWorld(cfg Config, c *city.City) (*World, error) {
	metros, err := Metros(c.Nodes)
	if err != nil {
		return nil, err
	}
	if cfg.Rate > MaxPlayerRate*float64(cfg.Players) {
		return nil, fmt.Errorf("%g calls/s need at least %.0f players, as none makes over %d calls/s", cfg.Rate, math.Ceil(cfg.Rate/MaxPlayerRate), MaxPlayerRate)
	}
	w := &World{Config: cfg, Metros: metros, cells: c.Cells(), players: make([]player, 0, cfg.Players)}
	for _, m := range metros {
		side := math.Round(math.Sqrt(float64(cfg.Players) / playersPerTile / float64(len(metros))))
		m.tiles, m.firstTile = grid{m.Radius, max(int(side), 1)}, w.Tiles
		w.Tiles += m.tiles.size()
	}
	r := rand.New(rand.NewPCG(cfg.Seed, 1))
	switch cfg.Movement {
	case Everyday:
		w.addTravellers(r, cfg.Commuters, true)
		w.addTravellers(r, errandShare, false)
		w.addStrollers(r)
	case Daily:
		w.Rate = w.onlineRate() * float64(w.Players) // as if all were online: see Arrivals
		w.addStrollers(r)
	case Gathering:
		w.addStrollers(r)
	case Dithering:
		w.addDitherers(r)
	case Recorded:
		for i := range cfg.Players {
			track := &cfg.Tracks[i%len(cfg.Tracks)]
			w.add(track.Metro, track, 1)
		}
	}
	r.Shuffle(len(w.players), func(i, j int) { w.players[i], w.players[j] = w.players[j], w.players[i] })
	w.formTeams(r)
	// A player's own calls and its team's are each capped, in proportion, so that their sum is too.
	for i, share := range zipf(r, cfg.Players, playerExponent, MaxPlayerRate/2/(w.Rate*(1-scoreShare))) {
		w.players[i].rate = float32(share)
	}
	if cfg.Movement == Gathering {
		w.planGathering(r)
	}
	if cfg.Movement == Daily {
		return w, w.planDay(r, cfg.Rate)
	}
	return w, nil
}

func (w *World) add(metro int, r route, count int) {
	p := player{metro: int32(metro)}
	w.setRoute(&p, r)
	for range min(count, w.Players-len(w.players)) {
		w.players = append(w.players, p)
	}
}

func (w *World) setRoute(p *player, r route) {
	w.routes = append(w.routes, r)
	p.otherRoute = int32(len(w.routes))
}

func (w *World) route(player int) route {
	p := &w.players[player]
	if p.otherRoute == 0 {
		return &p.stroll
	}
	return w.routes[p.otherRoute-1]
}

func anywhere(r *rand.Rand, m *Metro) Point {
	return polar(m.Radius*math.Sqrt(r.Float64()), 2*math.Pi*r.Float64())
}

// addTravellers adds a share of the players, half in trams and half in cars.
func (w *World) addTravellers(r *rand.Rand, share float64, commuting bool) {
	count := int(share * float64(w.Players))
	riders := min(tramRiders, max(count/8, 1))
	for added := 0; added < count; {
		metro := r.IntN(len(w.Metros))
		t := w.drawJourney(r, w.Metros[metro], commuting)
		speed, party, metres := float64(driveSpeed), 1, t.from.distance(t.to)
		if added < count/2 {
			speed, party, t.stops = tramSpeed, riders, math.Ceil(metres/tramStopMetres)
		}
		takes := max(metres/speed/w.Speedup, 1)
		t.depart = r.Float64() * max(w.Duration.Seconds()-takes, 0)
		t.arrive = t.depart + takes
		w.add(metro, t, party)
		added += party
	}
}

// drawJourney picks two places 5 to 25 km apart, or as nearly so as a small metro allows. Most commutes end near the centre.
func (w *World) drawJourney(r *rand.Rand, m *Metro, commuting bool) *trip {
	toCentre := commuting && r.Float64() < 0.8
	for {
		t := &trip{from: anywhere(r, m), to: anywhere(r, m)}
		if toCentre {
			t.to = Point{r.NormFloat64() * m.Radius / 6, r.NormFloat64() * m.Radius / 6}
		}
		if metres := t.from.distance(t.to); metres >= min(5000, m.Radius/2) && metres <= 25_000 {
			return t
		}
	}
}

// addStrollers fills the world up with players whose neighbourhoods follow a Zipf law.
func (w *World) addStrollers(r *rand.Rand) {
	var tiles lottery
	for _, share := range zipf(r, w.Tiles, placeExponent, busiestOverMean/float64(w.Tiles)) {
		tiles.add(share)
	}
	for len(w.players) < w.Players {
		metro, square := w.locateTile(tiles.draw(r))
		g := w.Metros[metro].tiles
		home := g.centre(square).plus(Point{(r.Float64() - 0.5) * g.width(), (r.Float64() - 0.5) * g.width()})
		// The block that it walks round stays in proportion to its neighbourhood.
		s := newStroll(r, home, w.Speedup)
		if shrink := g.width() / 8 / s.radius; shrink < 1 {
			s.radius, s.turn = s.radius*shrink, s.turn/shrink
		}
		w.players = append(w.players, player{stroll: *s, metro: int32(metro)})
	}
}

func (w *World) locateTile(tile int) (metro, square int) {
	metro = slices.IndexFunc(w.Metros, func(m *Metro) bool { return tile < m.firstTile+m.tiles.size() })
	return metro, tile - w.Metros[metro].firstTile
}

func (w *World) addDitherers(r *rand.Rand) {
	for i := range w.Players {
		metro := r.IntN(len(w.Metros))
		sites := w.Metros[metro].sites
		home := sites[r.IntN(len(sites))].at
		d := &dither{sites: [2]Point{home, siteAbout(sites, home, 0)}, period: LogUniform(r, 0.5, 30), leave: math.Inf(1)}
		if i%2 == 1 {
			d.leave, d.away = w.Duration.Seconds()*(0.5+0.1*r.Float64()), siteAbout(sites, home, 20_000)
		}
		w.add(metro, d, 1)
	}
}

// siteAbout finds the other site whose distance from home is nearest to metres.
func siteAbout(sites []site, home Point, metres float64) Point {
	best, off := home, math.Inf(1)
	for _, s := range sites {
		if d := math.Abs(s.at.distance(home) - metres); s.at != home && d < off {
			best, off = s.at, d
		}
	}
	return best
}

// formTeams groups players who live in one district, or anywhere in one metro, and gives teams Zipf shares of the score calls.
func (w *World) formTeams(r *rand.Rand) {
	var teams [][]int
	for metro, m := range w.Metros {
		districts := grid{m.Radius, int(math.Ceil(2 * m.Radius * math.Sqrt2 / teamSpanMetres))}
		pools := make([][]int, districts.size()+1)
		for i := range w.players {
			if w.Metro(i) != metro {
				continue
			}
			pool := districts.square(w.route(i).at(0))
			if r.Float64() < metroWideShare {
				pool = districts.size()
			}
			pools[pool] = append(pools[pool], i)
		}
		for _, pool := range pools {
			count := max(int(math.Round(float64(len(pool))/playersPerTeam)), min(len(pool), 1))
			for t := range count {
				teams = append(teams, pool[t*len(pool)/count:(t+1)*len(pool)/count])
			}
		}
	}
	w.Teams, w.members = len(teams), teams
	// The largest teams take the largest shares, or a small one's members would have to call too often.
	slices.SortStableFunc(teams, func(a, b []int) int { return min(len(a), playersPerTeam-5) - min(len(b), playersPerTeam-5) })
	perPlayer := MaxPlayerRate / 2 / (w.Rate * scoreShare)
	shares := zipf(r, w.Teams, 1, min(busiestOverMean/float64(w.Teams), (playersPerTeam-5)*perPlayer))
	slices.Sort(shares)
	small := max(slices.IndexFunc(teams, func(t []int) bool { return len(t) >= playersPerTeam-5 }), 0)
	full := shares[small:]
	r.Shuffle(len(full), func(i, j int) { full[i], full[j] = full[j], full[i] })
	for t, members := range teams {
		for _, i := range members {
			w.players[i].team, w.players[i].teamRate = int32(t), float32(min(shares[t]/float64(len(members)), perPlayer))
		}
	}
}

// Fix is where a player's phone believes it is.
type Fix struct {
	Cell, Tile int32 // Cell indexes the city's nodes
	Lat, Lon   float64
}

// Locate gives a player's fix at a time into the run.
func (w *World) Locate(player int, t time.Duration) Fix {
	m := w.Metros[w.Metro(player)]
	at := w.route(player).at(t.Seconds()).plus(noise(w.Seed, player, int64(t/time.Second)))
	lat, lon := m.LatLon(at)
	return Fix{Cell: int32(w.cells.Nearest(lat, lon)), Tile: int32(m.firstTile + m.tiles.square(at)), Lat: lat, Lon: lon}
}

// Place is the part of a Fix that says who serves a player.
type Place struct{ Cell, Tile int32 }

// Places gives every player's at a time. It uses all cores, as each generator of a run must locate millions before it can begin.
func (w *World) Places(t time.Duration) []Place {
	const batch = 1 << 16
	places := make([]Place, w.Players)
	var batches sync.WaitGroup
	for first := 0; first < w.Players; first += batch {
		batches.Go(func() {
			for player := first; player < min(first+batch, w.Players); player++ {
				fix := w.Locate(player, t)
				places[player] = Place{fix.Cell, fix.Tile}
			}
		})
	}
	batches.Wait()
	return places
}

// HasLeft reports whether a player who dithered has gone away for good.
func (w *World) HasLeft(player int, t time.Duration) bool {
	d, dithers := w.route(player).(*dither)
	return dithers && t.Seconds() >= d.leave
}

// Travels reports whether a player rides or drives somewhere.
func (w *World) Travels(player int) bool {
	switch w.route(player).(type) {
	case *trip, *Track:
		return w.Sessions == nil
	}
	return false
}

// Metro gives a player's place in Metros. It never leaves that one.
func (w *World) Metro(player int) int { return int(w.players[player].metro) }

// Team gives a player's team.
func (w *World) Team(player int) int { return int(w.players[player].team) }

// Members lists a team's players.
func (w *World) Members(team int) []int { return w.members[team] }

// Share gives a player's part of all calls that are not a team's.
func (w *World) Share(player int) float64 { return float64(w.players[player].rate) }

// TeamShare gives a team's part of all score calls.
func (w *World) TeamShare(team int) float64 {
	return float64(w.players[w.members[team][0]].teamRate) * float64(len(w.members[team]))
}

// TileCell gives the edge nearest to the middle of a neighbourhood.
func (w *World) TileCell(tile int) int {
	metro, square := w.locateTile(tile)
	m := w.Metros[metro]
	return w.cells.Nearest(m.LatLon(m.tiles.centre(square)))
}
