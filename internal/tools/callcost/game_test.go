package callcost

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
)

const (
	edges            = 6
	callsPerSecond   = 500 * edges
	playersOfATeam   = 20 // who are at any edge
	playersOfATile   = 20 // who are at one
	playersOfTheGame = 600 * edges
)

// action is a kind of call, with its share of the game's.
type action struct {
	name, function, method string
	share                  int
}

var actions = []action{
	{"strict-write", "inventory", "write", 28}, {"strict-read", "inventory", "read", 15},
	{"bounded-write", "score", "write", 7}, {"bounded-read", "score", "read", 15},
	{"causal-write", "presence", "write", 15}, {"causal-read", "presence", "read", 20},
}

// membership is one player's use of one group.
type membership struct {
	entry   *machine
	request call.Request
	done    func(call.Reply)
}

type game struct {
	*metro
	rand           *rand.Rand
	memberships    map[string][]*membership // by function
	sent, answered int
}

func newGame(tb testing.TB, players int) *game {
	g := &game{metro: newMetro(tb, edges), rand: rand.New(rand.NewPCG(1, 1)), memberships: map[string][]*membership{}}
	cells := slices.DeleteFunc(slices.Clone(g.machines), func(m *machine) bool { return m.Kind != member.Edge })
	for _, name := range slices.Sorted(maps.Keys(levels)) {
		manifest := function.Manifest{Level: levels[name], Methods: map[string]function.Method{"write": {Write: true}, "read": {}}}
		manifest.LocalKeys = "0" // as each player's key begins. It counts only for presence
		g.machines[0].node.Deploy(name, function.Code{Module: "game", Export: name}, manifest, func(_ function.Deployment, err *call.Error) {
			if err != nil {
				tb.Fatal(err)
			}
		})
		g.machines[0].endTurn()
		g.pass(2 * time.Second)
		for player := range players {
			number := map[string]int{"inventory": player, "score": player % (players / playersOfATeam), "presence": player / playersOfATile}[name]
			s := &membership{entry: cells[player*len(cells)/players], request: call.Request{
				Group: call.Group{Function: name, Name: fmt.Sprintf("p%d/5f3a9c-%s", number, name)}, FreshID: true, Timed: true,
				Argument: fmt.Appendf(nil, `%08d,"lat":52.5200000000,"lon":13.407540}`, player),
			}}
			s.done = func(reply call.Reply) {
				if reply.Err != nil {
					tb.Fatalf("%s: %v", s.request.Group, reply.Err)
				}
				s.request.Session = reply.Session
				g.answered++
			}
			g.memberships[name] = append(g.memberships[name], s)
			g.call(s, "write")
		}
	}
	g.play(actions, 3*players)
	return g
}

func (g *game) call(s *membership, method string) {
	s.request.Method, s.request.ID, s.request.Order.Nonce, s.request.Sent = method, "", 0, s.entry.Wall()
	if method == "write" {
		s.request.ID, s.request.Order.Nonce = g.newID(s.entry.Wall()), 1
	}
	g.sent++
	s.entry.node.Call(s.request, s.done)
	s.entry.endTurn()
	g.pass(time.Duration(g.rand.ExpFloat64() * float64(time.Second) / callsPerSecond))
}

// newID makes a UUIDv7 that is above the last, as a client's is.
func (g *game) newID(now time.Time) string {
	var id uuid.UUID
	for i, millis, random := 0, now.UnixMilli(), g.rand.Uint64(); i < 6; i++ {
		id[i], id[10+i] = byte(millis>>(40-8*i)), byte(random>>(8*i))
	}
	id[6], id[7], id[8], id[9] = 0x70|byte(g.sent>>20&15), byte(g.sent>>12), 0x80|byte(g.sent>>8&15), byte(g.sent)
	return id.String()
}

func (g *game) play(mix []action, calls int) {
	var lots []*action
	for i := range mix {
		lots = append(lots, slices.Repeat([]*action{&mix[i]}, mix[i].share)...)
	}
	for range calls {
		a := lots[g.rand.IntN(len(lots))]
		memberships := g.memberships[a.function]
		g.call(memberships[g.rand.IntN(len(memberships))], a.method)
	}
}

// cost plays some calls, and gives what each has cost all the nodes together.
func (g *game) cost(tb testing.TB, mix []action, calls int) map[string]float64 {
	count := func() map[string]int64 {
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		counts := map[string]int64{
			"allocs": int64(memory.Mallocs), "heap-B": int64(memory.TotalAlloc), "turns": g.turns, "frames": g.frames, "wire-B": g.frameBytes,
			"syncs": g.syncs, "reads": g.reads, "writes": g.writes, "stored-B": g.writtenBytes,
		}
		for _, m := range g.machines {
			counts["seeks"] += int64(m.Seeks())
			for _, n := range m.node.Status().Messages {
				counts["messages"] += int64(n)
			}
		}
		return counts
	}
	before := count()
	g.play(mix, calls)
	costs := map[string]float64{}
	for unit, n := range count() {
		costs[unit] = float64(n-before[unit]) / float64(calls)
	}
	if g.pass(time.Second); g.answered != g.sent {
		tb.Fatalf("%d of %d calls were answered", g.answered, g.sent)
	}
	return costs
}

func BenchmarkCall(b *testing.B) {
	g := newGame(b, playersOfTheGame)
	run := func(name string, mix ...action) {
		b.Run(name, func(b *testing.B) {
			g.play(mix, callsPerSecond)
			b.ResetTimer()
			for unit, n := range g.cost(b, mix, b.N) {
				b.ReportMetric(n, unit)
			}
		})
	}
	run("game", actions...)
	for _, a := range actions {
		run(a.name, a)
	}
}

// The limits are a little above what a call costs. A change that needs more should say why in journal/decisions/call-cost/call-budget.md.
func TestACallKeepsToItsBudget(t *testing.T) {
	g := newGame(t, 100*edges)
	costs := g.cost(t, actions, callsPerSecond)
	for unit, limit := range map[string]float64{"allocs": 30, "messages": 5.8, "frames": 3.2, "syncs": 0.73, "wire-B": 900, "reads": 5.5, "seeks": 0.1, "writes": 16.5} {
		if costs[unit] > limit {
			t.Errorf("a call takes %.1f %s, and its budget is %v", costs[unit], unit, limit)
		}
	}
}
