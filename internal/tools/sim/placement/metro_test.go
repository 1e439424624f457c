package placement

import (
	"iter"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/sim/stage"
)

// A gameCity is a district whose calls come from the replay's model of the game, so its teams are as many and as scattered as Lanternfield's.
type gameCity struct {
	*stage.District
	game *game.World
}

const (
	playersPerEdge, callsPerEdge = 3333, 500
	remindEvery                  = time.Minute
	underWay                     = 4 * time.Minute // for which the commuters have been, when the calls begin
)

func team(number int) *stage.Player {
	return &stage.Player{Group: stage.Named("score", "team"+strconv.Itoa(number))}
}

func tile(number int32) *stage.Player {
	return &stage.Player{Group: stage.Named("presence", "tile"+strconv.Itoa(int(number)))}
}

func firstMetro(c *city.City) {
	first := c.Nodes[0].Metro
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n member.Profile) bool { return n.Metro != first })
}

// slowTunnels gives edges as many copies as real ones had, though more of them for distance (journal/decisions/slow-nodes/a-noisy-metro.md).
func slowTunnels(c *city.City) { c.RoundTrips.EdgeToEdge += 2 }

func inhabit(d *stage.District, length time.Duration) *gameCity {
	world, err := game.NewWorld(game.Config{
		Seed: d.Callers.Uint64(), Players: playersPerEdge * len(d.Edges), Rate: float64(callsPerEdge * len(d.Edges)),
		Duration: underWay + stage.WarmUp + length, Commuters: 0.05, Speedup: 3,
	}, d.City)
	if err != nil {
		d.Failf("%v", err)
	}
	m := &gameCity{d, world}
	for number := range world.Teams {
		d.Call(team(number), d.Machines[world.Locate(world.Members(number)[0], 0).Cell], "add", func(time.Duration) {})
		d.Pass(ms / 8)
	}
	for number := range world.Tiles {
		d.CallFrom(d.CellOf(d.Machines[world.TileCell(number)]), "birth", tile(int32(number)), "update")
		d.Pass(ms / 8)
	}
	return m
}

func (m *gameCity) play(faults func()) stage.Tally {
	everyone, approached := make([]int, m.game.Players), map[[2]int]bool{}
	for number := range everyone {
		everyone[number] = number
		if pair := [2]int{int(m.game.Locate(number, underWay).Cell), m.game.Team(number)}; !approached[pair] {
			approached[pair] = true
			m.After(m.UpTo(stage.WarmUp/2), func() { m.remind(number) })
		}
		m.After(m.UpTo(remindEvery), func() { m.remind(number) })
	}
	next, stop := iter.Pull(m.game.Traffic(everyone).Arrivals(m.Callers, m.game.Rate, underWay, m.game.Duration))
	defer stop()
	began := m.Now - underWay
	var await func()
	await = func() {
		if a, more := next(); more {
			m.After(began+a.At-m.Now, func() { m.act(a); await() })
		}
	}
	await()
	_, t := m.KeepScore(m.game.Duration-underWay-stage.WarmUp, faults)
	return t
}

func (m *gameCity) remind(number int) {
	p := m.Machines[m.game.Locate(number, underWay).Cell].Process
	p.Post(func() { p.Node.Approach(team(m.game.Team(number)).Group, "", call.Caller{}) })
}

func (m *gameCity) act(a game.Arrival) {
	fix := m.game.Locate(a.Player, a.At)
	c := m.CellOf(m.Machines[fix.Cell])
	switch own := c.Personal[a.Player%len(c.Personal)]; a.Action {
	case game.AddScore:
		m.CallFrom(c, "bounded-write", team(m.game.Team(a.Player)), "add")
	case game.ReadScore:
		m.CallFrom(c, "bounded-read", team(m.game.Team(a.Player)), "get")
	case game.UpdatePresence:
		m.CallFrom(c, "causal-write", tile(fix.Tile), "update")
	case game.ReadPresence:
		m.CallFrom(c, "causal-read", tile(fix.Tile), "nearby")
	case game.ReadInventory:
		m.CallFrom(c, "strict-read", own, "count")
	default:
		m.CallFrom(c, "strict-write", own, "add")
	}
}

// BenchmarkMetro plays 10 s on 134 edges, which takes some minutes. All its times are simulated.
func BenchmarkMetro(b *testing.B) {
	for name, hosts := range map[string]func(*stage.District){"calm": func(*stage.District) {}, "noisy": (*stage.District).SharedHosts} {
		b.Run(name, func(b *testing.B) {
			d := stage.NewDistrict("far-400-dense", 1, firstMetro, slowTunnels)
			d.Lanes = 4
			d.Must(b, func() {
				m := inhabit(d, 10*time.Second)
				hosts(d)
				m.play(func() {}).Report(b)
				stage.PrintScores(d.Score)
			})
		})
	}
}

func TestOneReadEarnsACopyOnlyIfItsOwnerIsTooFarForTheNext(t *testing.T) {
	t.Parallel()
	for roundTrip, want := range map[float64]int64{8: 0, 11: 1} {
		d := stage.NewDistrict("far-6-dense", 1, func(c *city.City) { c.RoundTrips.EdgeToEdge, c.RoundTrips.PerKm = roundTrip, 0 })
		d.Must(t, func() {
			c := d.Cells[0]
			d.Call(c.Teams[0], c.Third, "get", func(time.Duration) {})
			if d.Pass(time.Second); stage.Status(c.Third).Copies != want {
				d.Failf("%v ms from the owner there are %d copies", roundTrip, stage.Status(c.Third).Copies)
			}
		})
	}
}
