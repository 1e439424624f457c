package sim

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
)

// A gameCity is a district whose calls come from the replay's model of the game, so its teams are as many and as scattered as Lanternfield's.
type gameCity struct {
	*district
	game *game.World
}

const (
	playersPerEdge, callsPerEdge = 3333, 500
	remindEvery                  = time.Minute
	underWay                     = 4 * time.Minute // for which the commuters have been, when the calls begin
)

func team(number int) *player { return &player{group: named("score", "team"+strconv.Itoa(number))} }
func tile(number int32) *player {
	return &player{group: named("presence", "tile"+strconv.Itoa(int(number)))}
}

func firstMetro(c *city.City) {
	first := c.Nodes[0].Metro
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n member.Profile) bool { return n.Metro != first })
}

// slowTunnels gives edges as many copies as real ones had, though more of them for distance (journal/decisions/slow-nodes/a-noisy-metro.md).
func slowTunnels(c *city.City) { c.RoundTrips.EdgeToEdge += 2 }

func (d *district) inhabit(length time.Duration) *gameCity {
	world, err := game.NewWorld(game.Config{
		Seed: d.callers.Uint64(), Players: playersPerEdge * len(d.edges), Rate: float64(callsPerEdge * len(d.edges)),
		Duration: underWay + warmUp + length, Commuters: 0.05, Speedup: 3,
	}, d.city)
	if err != nil {
		d.failf("%v", err)
	}
	m := &gameCity{d, world}
	for number := range world.Teams {
		d.call(team(number), d.machines[world.Locate(world.Members(number)[0], 0).Cell], "add", func(time.Duration) {})
		d.pass(ms / 8)
	}
	for number := range world.Tiles {
		d.callFrom(d.cellOf(d.machines[world.TileCell(number)]), "birth", tile(int32(number)), "update")
		d.pass(ms / 8)
	}
	return m
}

func (m *gameCity) play(faults func()) tally {
	everyone, approached := make([]int, m.game.Players), map[[2]int]bool{}
	for number := range everyone {
		everyone[number] = number
		if pair := [2]int{int(m.game.Locate(number, underWay).Cell), m.game.Team(number)}; !approached[pair] {
			approached[pair] = true
			m.after(m.upTo(warmUp/2), func() { m.remind(number) })
		}
		m.after(m.upTo(remindEvery), func() { m.remind(number) })
	}
	next, stop := iter.Pull(m.game.Traffic(everyone).Arrivals(m.callers, m.game.Rate, underWay, m.game.Duration))
	defer stop()
	began := m.now - underWay
	var await func()
	await = func() {
		if a, more := next(); more {
			m.after(began+a.At-m.now, func() { m.act(a); await() })
		}
	}
	await()
	_, t := m.keepScore(m.game.Duration-underWay-warmUp, faults)
	return t
}

func (m *gameCity) remind(number int) {
	p := m.machines[m.game.Locate(number, underWay).Cell].process
	p.post(func() { p.node.Approach(team(m.game.Team(number)).group, "", call.Caller{}) })
}

func (m *gameCity) act(a game.Arrival) {
	fix := m.game.Locate(a.Player, a.At)
	c := m.cellOf(m.machines[fix.Cell])
	switch own := c.personal[a.Player%len(c.personal)]; a.Action {
	case game.AddScore:
		m.callFrom(c, "bounded-write", team(m.game.Team(a.Player)), "add")
	case game.ReadScore:
		m.callFrom(c, "bounded-read", team(m.game.Team(a.Player)), "get")
	case game.UpdatePresence:
		m.callFrom(c, "causal-write", tile(fix.Tile), "update")
	case game.ReadPresence:
		m.callFrom(c, "causal-read", tile(fix.Tile), "nearby")
	case game.ReadInventory:
		m.callFrom(c, "strict-read", own, "count")
	default:
		m.callFrom(c, "strict-write", own, "add")
	}
}

// sharedHosts puts five neighbours on each host. The hosts take as much time as real ones did: 7% at the median.
func (d *district) sharedHosts() {
	d.turnLag = 400 * time.Microsecond
	for i, m := range d.edges {
		m.diskLag += 400 * time.Microsecond
		d.steal(m, 2*[...]float64{0.03, 0.2, 0.07, 0.02, 0.4, 0.05, 0.12, 0.04, 0.08}[i/5%9]) // as each of its four parts loses a quarter
	}
}

// BenchmarkMetro plays 10 s on 134 edges, which takes some minutes. All its times are simulated.
func BenchmarkMetro(b *testing.B) {
	for name, hosts := range map[string]func(*district){"calm": func(*district) {}, "noisy": (*district).sharedHosts} {
		b.Run(name, func(b *testing.B) {
			d := newDistrict("far-400-dense", 1, firstMetro, slowTunnels)
			d.lanes = 4
			d.must(b, func() {
				m := d.inhabit(10 * time.Second)
				hosts(d)
				m.play(func() {}).report(b)
				printScores(d.score)
			})
		})
	}
}

func TestOneReadEarnsACopyOnlyIfItsOwnerIsTooFarForTheNext(t *testing.T) {
	t.Parallel()
	for roundTrip, want := range map[float64]int64{8: 0, 11: 1} {
		d := newDistrict("far-6-dense", 1, func(c *city.City) { c.RoundTrips.EdgeToEdge, c.RoundTrips.PerKm = roundTrip, 0 })
		d.must(t, func() {
			c := d.cells[0]
			d.call(c.teams[0], c.third, "get", func(time.Duration) {})
			if d.pass(time.Second); c.third.status().Copies != want {
				d.failf("%v ms from the owner there are %d copies", roundTrip, c.third.status().Copies)
			}
		})
	}
}
