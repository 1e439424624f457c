package game

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// SessionLasts is the mean time for which the app stays open, before Config.Speedup.
	SessionLasts    = 10 * time.Minute
	callsPerSession = 90
	// The mean rate of those online leaves room for a Zipf law below MaxPlayerRate.
	mostMeanRate = 4.5

	elsewhereShare = 0.5  // of sessions
	visitorShare   = 0.05 // of players, if there is another metro
	newcomerShare  = 0.02
	rushHourShare  = 0.25 // of the morning's and the evening's sessions are on the move
	fanShare       = 0.4  // of teams go to the stadium
)

// Phase is a quarter of a day.
type Phase string

// Phases are in their order.
var Phases = [...]Phase{morning, work, evening, stadium}

const (
	morning Phase = "morning"
	work    Phase = "work"
	evening Phase = "evening"
	stadium Phase = "stadium"
)

// Session is one opening of the app.
type Session struct {
	Player      int
	Open, Close time.Duration
	Phase       Phase
	Elsewhere   bool // than where the player last was
	route       route
}

// diary is the route of a player who travels with the app closed.
type diary struct {
	lodging   route // in the metro where it plays
	home      Point
	homeMetro int
	newcomer  bool
	sessions  []*Session
}

// next gives the session under way, or else the next or the last; nil if there is none.
func (d *diary) next(t time.Duration) (s *Session) {
	for _, s = range d.sessions {
		if t < s.Close {
			break
		}
	}
	return s
}

func (d *diary) at(t float64) Point {
	if s := d.next(time.Duration(t * float64(time.Second))); s != nil {
		return s.route.at(t)
	}
	return d.lodging.at(t)
}

func (w *World) sessionLength() time.Duration {
	return time.Duration(float64(SessionLasts) / w.Speedup)
}

// onlineRate is the mean calls a second of a player whose app is open.
func (w *World) onlineRate() float64 {
	return min(callsPerSession/w.sessionLength().Seconds(), mostMeanRate)
}

// planDay opens sessions at the pace that makes so many calls a second, and lets each end within the run.
// One that was cut short would have more than its share of first calls.
func (w *World) planDay(r *rand.Rand, rate float64) error {
	length, online := w.sessionLength(), rate/w.onlineRate()
	if longest := length * 3 / 2; w.Duration <= longest {
		return fmt.Errorf("sessions last up to %v at this speedup, so the run must be longer", longest.Round(time.Second))
	} else if float64(w.Players) < 2*online {
		return fmt.Errorf("%g calls/s keep %.0f players online, so a day needs twice as many", rate, online)
	}
	for i := range w.players {
		p := &w.players[i]
		d := &diary{lodging: w.route(i), home: w.route(i).at(0), homeMetro: int(p.metro), newcomer: r.Float64() < newcomerShare}
		if others := len(w.Metros) - 1; others > 0 && !d.newcomer && r.Float64() < visitorShare {
			d.homeMetro = (d.homeMetro + 1 + r.IntN(others)) % len(w.Metros)
			d.home = anywhere(r, w.Metros[d.homeMetro])
		}
		w.setRoute(p, d)
	}
	opening, turn := w.Duration-length*3/2, 0
	for open := range Poisson(r, online/length.Seconds(), opening) {
		s := &Session{Player: turn % w.Players, Open: open, Phase: Phases[int(open*time.Duration(len(Phases))/opening)]}
		s.Close = open + time.Duration(float64(length)*(0.5+r.Float64()))
		turn++
		if d := w.diary(s.Player); !w.Online(s.Player, open) {
			w.place(r, s, d)
			d.sessions, w.Sessions = append(d.sessions, s), append(w.Sessions, s)
		}
	}
	return nil
}

// place decides where a session is played: where the last one ended, or where the time of day takes its player.
func (w *World) place(r *rand.Rand, s *Session, d *diary) {
	m, from := w.Metros[w.Metro(s.Player)], d.at(s.Open.Seconds())
	if len(d.sessions) > 0 {
		last := d.sessions[len(d.sessions)-1]
		from = last.route.at(last.Close.Seconds())
	}
	office := Point{r.NormFloat64() * m.Radius / 3, r.NormFloat64() * m.Radius / 3}
	isFan := float64(Mix(w.Seed^uint64(w.Team(s.Player)))%100) < 100*fanShare
	switch s.Elsewhere = r.Float64() < elsewhereShare; {
	case !s.Elsewhere:
	case s.Phase == morning:
		from = from.toward(office, r.Float64())
	case s.Phase == work:
		from = office
	case s.Phase == stadium && isFan:
		from = polar(m.Radius*2/3, float64(Mix(w.Seed)%360)*math.Pi/180)
	default:
		from = anywhere(r, m)
	}
	s.route = newStroll(r, from, w.Speedup)
	if to, rush := map[Phase]Point{morning: office, evening: d.lodging.at(0)}[s.Phase]; rush && r.Float64() < rushHourShare {
		takes := max(from.distance(to)/tramSpeed/w.Speedup, 1)
		s.route = &trip{from: from, to: to, depart: s.Open.Seconds(), arrive: s.Open.Seconds() + takes, stops: math.Ceil(from.distance(to) / tramStopMetres)}
	}
}

func (w *World) diary(player int) *diary {
	d, _ := w.route(player).(*diary)
	return d
}

// Online reports whether a player's app is open. Outside a day, it always is.
func (w *World) Online(player int, t time.Duration) bool {
	d := w.diary(player)
	if d == nil {
		return true
	}
	s := d.next(t)
	return s != nil && s.Open <= t && t < s.Close
}

// HomeCell is where a player's groups were born.
func (w *World) HomeCell(player int) int {
	if d := w.diary(player); d != nil {
		return w.cells.Nearest(w.Metros[d.homeMetro].LatLon(d.home))
	}
	return int(w.Locate(player, 0).Cell)
}

// IsVisitor reports whether a player lives in another metro than it plays in.
func (w *World) IsVisitor(player int) bool {
	d := w.diary(player)
	return d != nil && d.homeMetro != w.Metro(player)
}

// IsNewcomer reports whether a player has no groups before the run.
func (w *World) IsNewcomer(player int) bool {
	d := w.diary(player)
	return d != nil && d.newcomer
}

// Turn is the opening or the closing of a Session.
type Turn struct {
	At time.Duration
	*Session
}

// Turns lists those of some players' sessions, in time order.
func (w *World) Turns(keep func(player int) bool) (turns []Turn) {
	for _, s := range w.Sessions {
		if keep(s.Player) {
			turns = append(turns, Turn{s.Open, s}, Turn{s.Close, s})
		}
	}
	slices.SortStableFunc(turns, func(a, b Turn) int { return cmp.Compare(a.At, b.At) })
	return turns
}
