package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// A thinned commute has Lanternfield's players, moving and calling as they do there, but few of them at each cell.
const playersPerCell, callsPerCell = 40, 25

// commute plays the game's own world and traffic, with no outage.
type commute struct {
	*stage.Loaded
	game     *game.World
	sessions map[seenBy]string
}

type seenBy struct {
	player int
	group  call.Group
}

func (c *commute) call(player int, at time.Duration, action game.Action, bulk bool, done func(call.Reply)) {
	fix := c.game.Locate(player, at)
	group, method := stage.Named("kv", "p"+strconv.Itoa(player)+"/own"), "add"
	switch action {
	case game.ReadInventory:
		method = "count"
	case game.AddScore, game.ReadScore:
		if group = stage.Named("score", strconv.Itoa(c.game.Team(player))); action == game.ReadScore {
			method = "get"
		}
	case game.UpdatePresence, game.ReadPresence:
		if group, method = stage.Named("presence", strconv.Itoa(int(fix.Tile))), "update"; action == game.ReadPresence {
			method = "nearby"
		}
	}
	req := call.Request{Group: group, Method: method, Argument: []byte(`{"key":"n","n":1,"player":"p"}`), Session: c.sessions[seenBy{player, group}], Bulk: bulk}
	c.Send(c.Machines[fix.Cell], req, func(reply call.Reply) {
		if reply.Err == nil {
			c.sessions[seenBy{player, group}] = reply.Session
		}
		done(reply)
	})
}

func (c *commute) seed() {
	c.Open()
	c.Demand("deploy", sim.Deployment("score", 0))
	c.Demand("deploy", sim.Deployment("presence", 0))
	for _, action := range []game.Action{game.WriteInventory, game.ReadScore, game.ReadPresence} {
		for player := range c.game.Players {
			c.After(c.UpTo(time.Second), func() { c.call(player, 0, action, true, func(call.Reply) {}) })
		}
		c.Pass(2 * time.Second)
	}
	for _, m := range c.Machines {
		m.Cpu = &sim.Cpu{Slowness: 3}
	}
}

func (c *commute) play(from, until time.Duration) (s stage.Share) {
	players := make([]int, c.game.Players)
	for i := range players {
		players[i] = i
	}
	zero := c.Now - from
	for a := range c.game.Traffic(players).Arrivals(rand.New(rand.NewPCG(1, uint64(from))), c.game.Rate, from, until) {
		c.After(zero+a.At-c.Now, func() {
			began := c.Now
			c.call(a.Player, a.At, a.Action, false, func(reply call.Reply) {
				if s.Calls++; reply.Err != nil || c.Now-began+stage.RestOfRadio > 30*ms {
					s.Late++
				}
			})
		})
	}
	c.Pass(until - from)
	return s
}

func (c *commute) moves() (moves uint64) {
	for _, m := range c.Machines {
		moves += stage.Status(m).Counters.Moves
	}
	return moves
}

// BenchmarkCommute compares a district with a metro and with the whole of Lanternfield. The last takes several minutes.
func BenchmarkCommute(b *testing.B) {
	const warming, length = 5 * time.Second, 10 * time.Second
	for _, name := range []string{"far-32-dense", "far-400", "far-lanternfield"} {
		b.Run(name, func(b *testing.B) {
			c := &commute{Loaded: stage.NewLoaded(name, 1), sessions: map[seenBy]string{}}
			cells := len(c.Edges)
			config := game.Config{Seed: 1, Players: playersPerCell * cells, Rate: float64(callsPerCell * cells), Duration: time.Minute, Commuters: 0.05, Speedup: 3}
			var err error
			if c.game, err = game.NewWorld(config, c.City); err != nil {
				b.Fatal(err)
			}
			if failure := c.Try(func() {
				c.seed()
				c.play(0, warming)
				work, moves, kinds := stage.WorkDone(c.World), c.moves(), stage.MessagesByKind(c.World)
				runs := map[*sim.Machine]uint64{}
				for _, m := range c.Machines {
					m.Cpu.Busy, runs[m] = 0, stage.Status(m).Counters.Runs
				}
				s := c.play(warming, warming+length)
				work, calls := stage.WorkDone(c.World).Minus(work), float64(s.Calls)
				b.ReportMetric(s.Percent(), "%-on-time")
				b.ReportMetric(float64(work.Messages)/calls, "messages/call")
				b.ReportMetric(float64(work.Frames)/calls, "frames/call")
				b.ReportMetric(float64(c.moves()-moves)/float64(config.Players)/length.Minutes(), "moves/player-minute")
				for _, kind := range []member.Kind{member.Edge, member.Regional} {
					var busy []float64
					for _, m := range c.Machines {
						if m.Kind == kind {
							busy = append(busy, 100*m.Cpu.Busy.Seconds()/length.Seconds())
						}
					}
					slices.Sort(busy)
					b.ReportMetric(busy[len(busy)/2], fmt.Sprintf("%%-median-%s", kind))
					b.ReportMetric(busy[len(busy)-1], fmt.Sprintf("%%-busiest-%s", kind))
				}
				// A larger game has hotter crowds, and thinning it leaves them as large.
				busiest := slices.MaxFunc(c.Edges, func(a, b *sim.Machine) int { return int(a.Cpu.Busy - b.Cpu.Busy) })
				ran := float64(stage.Status(busiest).Counters.Runs - runs[busiest])
				b.ReportMetric(ran/length.Seconds(), "runs/s-busiest-edge")
				b.ReportMetric(float64(busiest.Cpu.Busy.Microseconds())/ran, "µs/run-busiest-edge")
				for kind, n := range stage.MessagesByKind(c.World) {
					if each := float64(n-kinds[kind]) / calls; each > 0.01 {
						b.ReportMetric(each, kind+"/call")
					}
				}
			}); failure != "" {
				b.Fatal(failure)
			}
		})
	}
}
