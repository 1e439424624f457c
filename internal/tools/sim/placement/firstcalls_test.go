package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// The times are the simulator's, so they don't depend on the machine.
func mustBeOnTime(r stage.Row, t *testing.T, name string, share float64) {
	t.Helper()
	if t.Logf("%-44s %v", name, r); r.OnTime() < share {
		t.Errorf("%s: under %.0f%% are on time", name, 100*share)
	}
}

func TestAFirstCallFindsItsGroupAmongTheEdges(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, stage.CitySize(), func(w *stage.Metro) {
		var first, floor stage.Row
		for i := range 300 {
			from, to := w.Trip(0, 15)
			g, routed := call.Group{Function: "kv", Name: fmt.Sprint("cold", i)}, call.Group{Function: "kv", Name: fmt.Sprint("routed", i)}
			keeper := w.NewApp()
			w.After(time.Duration(i)*10*ms, func() {
				keeper.Write(from, g, nil)
				keeper.Write(from, routed, nil)
				w.After(5*time.Second, func() { w.NewApp().Write(to, g, &first) })
				w.After(9*time.Second, func() { keeper.Write(to, routed, &floor) })
			})
		}
		w.Pass(13 * time.Second)
		mustBeOnTime(floor, t, "with a token", 0)
		mustBeOnTime(first, t, "with none", 0.97)
	})
}

func TestAnEntryThatWasNotToldOfAMoveFollowsTheTable(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 32, func(w *stage.Metro) {
		write := func(at *sim.Machine, g call.Group) call.Reply {
			req := call.Request{Group: g, Method: "add", Argument: sim.Encode(sim.Argument{Key: "k", N: 1}), Timeout: 2 * time.Second}
			return sim.Outcome(w.World, func(then func(call.Reply)) { at.Process.Post(func() { at.Process.Node.Call(req, then) }) })
		}
		for i := range 10 {
			from, to := w.Trip(8, 20)
			g, entry := call.Group{Function: "kv", Name: fmt.Sprint("team", i)}, w.Away(from, 8, 30)
			for _, at := range []*sim.Machine{from, from, from, entry, from} {
				write(at, g)
			}
			w.Pass(2 * time.Second) // or the report of its birth might come after that of its move
			w.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, to.Name, done) })
			w.Pass(3 * time.Second)
			if reply := write(entry, g); reply.Err != nil || reply.Node != to.Name || reply.Path != 0 {
				t.Errorf("%s has moved from %s to %s, and %s finds it at %s by path %v: %v", g, from.Name, to.Name, entry.Name, reply.Node, reply.Path, reply.Err)
			}
		}
	})
}

// opening is how an app begins a session far from its groups.
type opening struct {
	name       string
	abroad     bool
	says       bool          // that its player is here
	wait, gap  time.Duration // before its first write, and between two
	onTimeFrom int
}

func TestGroupsComeToAPlayerWhoTurnsUp(t *testing.T) {
	t.Parallel()
	openings := []opening{
		{"20 km, plain", false, false, 0, 500 * ms, 1},
		{"20 km, at once", false, true, 0, 500 * ms, 1},
		{"20 km, after 200 ms", false, true, 200 * ms, 500 * ms, 0},
		{"abroad, plain", true, false, 0, 500 * ms, 1},
		{"abroad, after 200 ms", true, true, 200 * ms, 500 * ms, 1},
		{"abroad, after 400 ms", true, true, 400 * ms, 500 * ms, 0},
	}
	stage.InMetro(t, 96, func(w *stage.Metro) {
		for n, o := range openings {
			var writes [4]stage.Row
			var other stage.Row
			for i := range 40 {
				from, to := w.Trip(20, 25)
				if o.abroad {
					from = sim.Pick(w.Rand, w.Abroad...)
				}
				player := fmt.Sprint("p", n, "-", i)
				inventory, quests := call.Group{Function: "inventory", Name: player}, call.Group{Function: "kv", Name: player + "/quests"}
				w.After(time.Duration(i)*20*ms, func() {
					w.NewApp().Write(from, inventory, nil)
					w.NewApp().Write(from, quests, nil)
					a, opens := w.NewApp(), 3*time.Second
					if o.says {
						w.After(opens, func() {
							to.Process.Post(func() { to.Process.Node.Approach(call.Group{Name: player}, "", call.Caller{}) })
						})
					}
					for k := range writes {
						w.After(opens+o.wait+time.Duration(k)*o.gap, func() { a.Write(to, inventory, &writes[k]) })
					}
					w.After(opens+time.Second, func() { a.Write(to, quests, &other) })
				})
			}
			w.Pass(7 * time.Second)
			for k, r := range writes {
				mustBeOnTime(r, t, fmt.Sprint(o.name, ": write ", k+1), float64(min(max(k+1-o.onTimeFrom, 0), 1)))
			}
			mustBeOnTime(other, t, o.name+": another group", 1)
		}
	})
}

// route is a walk from cell to cell across the metro.
func route(w *stage.Metro) (cells []*sim.Machine) {
	at, to := w.Trip(22, 30)
	km := func(a, b *sim.Machine) float64 { return member.Kilometres(a.Lat, a.Lon, b.Lat, b.Lon) }
	for step := 0.0; step <= 1; step += 0.01 {
		here := &sim.Machine{Profile: member.Profile{Lat: at.Lat + step*(to.Lat-at.Lat), Lon: at.Lon + step*(to.Lon-at.Lon)}}
		nearest := slices.MinFunc(w.Edges, func(a, b *sim.Machine) int { return int(1000 * (km(a, here) - km(b, here))) })
		if !slices.Contains(cells, nearest) {
			cells = append(cells, nearest)
		}
	}
	return cells
}

func TestACausalGroupTravelsWithItsFewWriters(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, stage.CitySize(), func(w *stage.Metro) {
		for _, plain := range []bool{false, true} {
			for _, gap := range []time.Duration{time.Second, 100 * ms} { // between the party's calls
				var first, later stage.Row
				var longest time.Duration
				const perCell, stay = 3, 3 * time.Second
				for i := range 20 {
					g, cells := call.Group{Function: "presence", Name: fmt.Sprint("party", i, plain, gap)}, route(w)
					party := []*stage.App{w.NewApp(), w.NewApp(), w.NewApp()}
					at := w.UpTo(time.Second)
					for n, cell := range cells {
						for k := range perCell {
							a, into := party[(n+k)%len(party)], &later
							if a.Plain = plain; n == 0 {
								into = nil
							} else if k == 0 {
								into = &first
							}
							w.After(at, func() { a.Write(cell, g, into) })
							if at += gap; k == 1 {
								at += stay - perCell*gap
							}
						}
					}
					longest = max(longest, at)
				}
				w.Pass(longest + time.Second)
				name := fmt.Sprintf("plain %v, %v after the last call: ", plain, gap)
				// Until the third cell the group stays, and such a call waits for the last cell's writes and for its own site.
				if plain && gap < time.Second {
					mustBeOnTime(first, t, name+"first", 0.9)
				} else {
					mustBeOnTime(first, t, name+"first", 0.98)
				}
				mustBeOnTime(later, t, name+"later", 0.98)
			}
		}
	})
}

func TestATeamBringsItsScoreToAnEvent(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, stage.CitySize(), func(w *stage.Metro) {
		w.AddGroup("score", call.Bounded)
		var atEvent stage.Row
		for i := range 30 {
			home, stadium := w.Trip(24, 30)
			g, a := call.Group{Function: "score", Name: fmt.Sprint("team", i)}, w.NewApp()
			for k := range 40 {
				w.After(time.Duration(k)*time.Second+w.UpTo(time.Second/2), func() {
					if k < 20 {
						a.Write(w.Away(home, 0, 6), g, nil)
					} else {
						a.Write(w.Away(stadium, 0, 6), g, &atEvent)
					}
				})
			}
		}
		w.Pass(41 * time.Second)
		mustBeOnTime(atEvent, t, "a team's first 20 writes at an event", 0.8)
	})
}

func TestAServersWritesDoNotPassForPlayers(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 24, func(w *stage.Metro) {
		home, office := w.Trip(24, 30)
		inventory := func(i int) call.Group { return call.Group{Function: "inventory", Name: fmt.Sprint("p", i)} }
		const players = 300
		for i := range players {
			w.NewApp().Write(home, inventory(i), nil)
		}
		w.Pass(time.Second)
		home.Process.Post(func() { home.Process.Node.Approach(inventory(0), "", call.Caller{}) })
		w.Pass(5 * time.Second)
		for i := range players {
			w.NewApp().Write(office, inventory(i), nil)
			w.Pass(10 * ms)
		}
		w.Pass(2 * time.Second)
		var moved []int
		for i := range players {
			if info, _ := w.Inspect(home, &sim.TrackedGroup{Group: inventory(i)}); info.Moves > 0 {
				moved = append(moved, i)
			}
		}
		if len(moved) == 0 || len(moved) > players/4 || moved[0] == 0 {
			w.Failf("the job has drawn the groups of %v, and player 0 is playing", moved)
		}
	})
}
