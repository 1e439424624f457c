package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
)

const radio = 12 * ms

// metro is a calm far city, in which calls are timed as a player would.
type metro struct {
	*world
	edges, abroad []*machine // of the first metro, and of the others
}

func inMetro(t *testing.T, edges int, play func(*metro)) {
	t.Helper()
	inCity(t, city.Sized(city.Far, edges), play)
}

func inCity(t *testing.T, spec city.Spec, play func(*metro)) {
	t.Helper()
	c, err := spec.Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := calm(c)
	p.maxSteps = 1e9
	w := &metro{world: newWorld(p, rand.New(rand.NewPCG(1, 2)), nil)}
	for _, m := range w.machines {
		if m.Kind == member.Edge && m.Metro == w.machines[0].Metro {
			w.edges = append(w.edges, m)
		} else if m.Kind == member.Edge {
			w.abroad = append(w.abroad, m)
		}
	}
	if failure := w.try(func() {
		w.found()
		for _, name := range []string{"inventory", "kv", "presence"} {
			w.addGroup(name, functions[name].level)
		}
		manifest := functions["inventory"].manifest()
		manifest.Methods["list"] = function.Method{Access: function.OwnPlayer}
		w.demand("deploy", func(at *node.Node, done func(*call.Error)) {
			code := at.Functions()[0].Code
			code.Module += " for players"
			at.Deploy("inventory", code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		w.pass(15 * time.Second) // for the round trips to be measured
		play(w)
	}); failure != "" {
		t.Fatal(failure)
	}
}

// app is a caller that keeps its tokens.
type app struct {
	*metro
	tokens map[call.Group]string
	plain  bool
}

func (w *metro) newApp() *app { return &app{metro: w, tokens: map[call.Group]string{}} }

// write begins a write, and adds its time to a row.
func (a *app) write(at *machine, g call.Group, into *row) {
	req := call.Request{Group: g, Session: a.tokens[g], Timeout: 2 * time.Second, NoStandby: a.plain}
	req.Method = map[string]string{"inventory": "grant", "kv": "add", "score": "add", "presence": "update"}[g.Function]
	req.Argument = encode(argument{Key: "k", Item: "k", Player: "p", N: 1})
	began := a.now
	at.process.post(func() {
		at.process.node.Call(req, func(reply call.Reply) {
			if reply.Err != nil {
				a.failf("%s at %s: %v", g, at.Name, reply.Err)
			}
			if a.tokens[g] = reply.Session; into != nil {
				*into = append(*into, a.now-began+radio)
			}
		})
	})
}

func (w *metro) away(from *machine, leastKm, mostKm float64) *machine {
	within := slices.DeleteFunc(slices.Clone(w.edges), func(m *machine) bool {
		km := member.Kilometres(from.Lat, from.Lon, m.Lat, m.Lon)
		return km < leastKm || km > mostKm
	})
	if len(within) == 0 {
		return nil
	}
	return pick(w.rand, within...)
}

// trip draws two edges of the metro.
func (w *metro) trip(leastKm, mostKm float64) (from, to *machine) {
	for to == nil {
		from = pick(w.rand, w.edges...)
		to = w.away(from, leastKm, mostKm)
	}
	return from, to
}

type row []time.Duration

func (r row) onTime() float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(r), func(d time.Duration) bool { return d > 30*ms }))) / float64(len(r))
}

func (r row) String() string {
	sorted := slices.Sorted(slices.Values(r))
	return fmt.Sprintf("%5.1f%% of %d on time, median %v, worst %v", 100*r.onTime(), len(r), sorted[len(r)/2].Round(ms/10), sorted[len(r)-1].Round(ms/10))
}

// The times are the simulator's, so they don't depend on the machine.
func (r row) mustBeOnTime(t *testing.T, name string, share float64) {
	t.Helper()
	if t.Logf("%-44s %v", name, r); r.onTime() < share {
		t.Errorf("%s: under %.0f%% are on time", name, 100*share)
	}
}

func citySize() int {
	if *large {
		return 1200
	}
	return 96
}

func TestAFirstCallFindsItsGroupAmongTheEdges(t *testing.T) {
	t.Parallel()
	inMetro(t, citySize(), func(w *metro) {
		var first, floor row
		for i := range 300 {
			from, to := w.trip(0, 15)
			g, routed := call.Group{Function: "kv", Name: fmt.Sprint("cold", i)}, call.Group{Function: "kv", Name: fmt.Sprint("routed", i)}
			keeper := w.newApp()
			w.after(time.Duration(i)*10*ms, func() {
				keeper.write(from, g, nil)
				keeper.write(from, routed, nil)
				w.after(5*time.Second, func() { w.newApp().write(to, g, &first) })
				w.after(9*time.Second, func() { keeper.write(to, routed, &floor) })
			})
		}
		w.pass(13 * time.Second)
		floor.mustBeOnTime(t, "with a token", 0)
		first.mustBeOnTime(t, "with none", 0.97)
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
	inMetro(t, 96, func(w *metro) {
		for n, o := range openings {
			var writes [4]row
			var other row
			for i := range 40 {
				from, to := w.trip(20, 25)
				if o.abroad {
					from = pick(w.rand, w.abroad...)
				}
				player := fmt.Sprint("p", n, "-", i)
				inventory, quests := call.Group{Function: "inventory", Name: player}, call.Group{Function: "kv", Name: player + "/quests"}
				w.after(time.Duration(i)*20*ms, func() {
					w.newApp().write(from, inventory, nil)
					w.newApp().write(from, quests, nil)
					a, opens := w.newApp(), 3*time.Second
					if o.says {
						w.after(opens, func() {
							to.process.post(func() { to.process.node.Approach(call.Group{Name: player}, "", call.Caller{}) })
						})
					}
					for k := range writes {
						w.after(opens+o.wait+time.Duration(k)*o.gap, func() { a.write(to, inventory, &writes[k]) })
					}
					w.after(opens+time.Second, func() { a.write(to, quests, &other) })
				})
			}
			w.pass(7 * time.Second)
			for k, r := range writes {
				r.mustBeOnTime(t, fmt.Sprint(o.name, ": write ", k+1), float64(min(max(k+1-o.onTimeFrom, 0), 1)))
			}
			other.mustBeOnTime(t, o.name+": another group", 1)
		}
	})
}

// route is a walk from cell to cell across the metro.
func (w *metro) route() (cells []*machine) {
	at, to := w.trip(22, 30)
	km := func(a, b *machine) float64 { return member.Kilometres(a.Lat, a.Lon, b.Lat, b.Lon) }
	for step := 0.0; step <= 1; step += 0.01 {
		here := &machine{Profile: member.Profile{Lat: at.Lat + step*(to.Lat-at.Lat), Lon: at.Lon + step*(to.Lon-at.Lon)}}
		nearest := slices.MinFunc(w.edges, func(a, b *machine) int { return int(1000 * (km(a, here) - km(b, here))) })
		if !slices.Contains(cells, nearest) {
			cells = append(cells, nearest)
		}
	}
	return cells
}

func TestACausalGroupTravelsWithItsFewWriters(t *testing.T) {
	t.Parallel()
	inMetro(t, citySize(), func(w *metro) {
		for _, plain := range []bool{false, true} {
			for _, gap := range []time.Duration{time.Second, 100 * ms} { // between the party's calls
				var first, later row
				var longest time.Duration
				const perCell, stay = 3, 3 * time.Second
				for i := range 20 {
					g, cells := call.Group{Function: "presence", Name: fmt.Sprint("party", i, plain, gap)}, w.route()
					party := []*app{w.newApp(), w.newApp(), w.newApp()}
					at := w.upTo(time.Second)
					for n, cell := range cells {
						for k := range perCell {
							a, into := party[(n+k)%len(party)], &later
							if a.plain = plain; n == 0 {
								into = nil
							} else if k == 0 {
								into = &first
							}
							w.after(at, func() { a.write(cell, g, into) })
							if at += gap; k == 1 {
								at += stay - perCell*gap
							}
						}
					}
					longest = max(longest, at)
				}
				w.pass(longest + time.Second)
				name := fmt.Sprintf("plain %v, %v after the last call: ", plain, gap)
				// Until the third cell the group stays, and such a call waits for the last cell's writes and for its own site.
				if plain && gap < time.Second {
					first.mustBeOnTime(t, name+"first", 0.9)
				} else {
					first.mustBeOnTime(t, name+"first", 0.98)
				}
				later.mustBeOnTime(t, name+"later", 0.98)
			}
		}
	})
}

func TestATeamBringsItsScoreToAnEvent(t *testing.T) {
	t.Parallel()
	inMetro(t, citySize(), func(w *metro) {
		w.addGroup("score", call.Bounded)
		var atEvent row
		for i := range 30 {
			home, stadium := w.trip(24, 30)
			g, a := call.Group{Function: "score", Name: fmt.Sprint("team", i)}, w.newApp()
			for k := range 40 {
				w.after(time.Duration(k)*time.Second+w.upTo(time.Second/2), func() {
					if k < 20 {
						a.write(w.away(home, 0, 6), g, nil)
					} else {
						a.write(w.away(stadium, 0, 6), g, &atEvent)
					}
				})
			}
		}
		w.pass(41 * time.Second)
		atEvent.mustBeOnTime(t, "a team's first 20 writes at an event", 0.8)
	})
}

func TestAServersWritesDoNotPassForPlayers(t *testing.T) {
	t.Parallel()
	inMetro(t, 24, func(w *metro) {
		home, office := w.trip(24, 30)
		inventory := func(i int) call.Group { return call.Group{Function: "inventory", Name: fmt.Sprint("p", i)} }
		const players = 300
		for i := range players {
			w.newApp().write(home, inventory(i), nil)
		}
		w.pass(time.Second)
		home.process.post(func() { home.process.node.Approach(inventory(0), "", call.Caller{}) })
		w.pass(5 * time.Second)
		for i := range players {
			w.newApp().write(office, inventory(i), nil)
			w.pass(10 * ms)
		}
		w.pass(2 * time.Second)
		var moved []int
		for i := range players {
			if info, _ := w.inspect(home, &group{Group: inventory(i)}); info.Moves > 0 {
				moved = append(moved, i)
			}
		}
		if len(moved) == 0 || len(moved) > players/4 || moved[0] == 0 {
			w.failf("the job has drawn the groups of %v, and player 0 is playing", moved)
		}
	})
}
