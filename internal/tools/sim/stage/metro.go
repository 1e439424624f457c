package stage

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
	"tagalong/internal/tools/sim"
)

const radio = 12 * ms

// Metro is a calm far city, in which calls are timed as a player would.
type Metro struct {
	*sim.World
	Edges, Abroad []*sim.Machine // of the first metro, and of the others
}

func InMetro(t *testing.T, edges int, play func(*Metro)) {
	t.Helper()
	InCity(t, city.Sized(city.Far, edges), play)
}

func InCity(t *testing.T, spec city.Spec, play func(*Metro)) {
	t.Helper()
	c, err := spec.Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := sim.Calm(c)
	p.MaxSteps = 1e9
	w := &Metro{World: sim.NewWorld(p, rand.New(rand.NewPCG(1, 2)), nil)}
	for _, m := range w.Machines {
		if m.Kind == member.Edge && m.Metro == w.Machines[0].Metro {
			w.Edges = append(w.Edges, m)
		} else if m.Kind == member.Edge {
			w.Abroad = append(w.Abroad, m)
		}
	}
	if failure := w.Try(func() {
		w.Found()
		for _, name := range []string{"inventory", "kv", "presence"} {
			w.AddGroup(name, sim.Functions[name].Level)
		}
		manifest := sim.Functions["inventory"].Manifest()
		manifest.Methods["list"] = function.Method{Access: function.OwnPlayer}
		w.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
			code := at.Functions()[0].Code
			code.Module += " for players"
			at.Deploy("inventory", code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		w.Pass(15 * time.Second) // for the round trips to be measured
		play(w)
	}); failure != "" {
		t.Fatal(failure)
	}
}

// App is a caller that keeps its tokens.
type App struct {
	*Metro
	tokens map[call.Group]string
	Plain  bool
}

func (w *Metro) NewApp() *App { return &App{Metro: w, tokens: map[call.Group]string{}} }

// Write begins a write, and adds its time to a row.
func (a *App) Write(at *sim.Machine, g call.Group, into *Row) {
	req := call.Request{Group: g, Session: a.tokens[g], Timeout: 2 * time.Second, NoStandby: a.Plain}
	req.Method = map[string]string{"inventory": "grant", "kv": "add", "score": "add", "presence": "update"}[g.Function]
	req.Argument = sim.Encode(sim.Argument{Key: "k", Item: "k", Player: "p", N: 1})
	began := a.Now
	at.Process.Post(func() {
		at.Process.Node.Call(req, func(reply call.Reply) {
			if reply.Err != nil {
				a.Failf("%s at %s: %v", g, at.Name, reply.Err)
			}
			if a.tokens[g] = reply.Session; into != nil {
				*into = append(*into, a.Now-began+radio)
			}
		})
	})
}

func (w *Metro) Away(from *sim.Machine, leastKm, mostKm float64) *sim.Machine {
	within := slices.DeleteFunc(slices.Clone(w.Edges), func(m *sim.Machine) bool {
		km := member.Kilometres(from.Lat, from.Lon, m.Lat, m.Lon)
		return km < leastKm || km > mostKm
	})
	if len(within) == 0 {
		return nil
	}
	return sim.Pick(w.Rand, within...)
}

// Trip draws two edges of the metro.
func (w *Metro) Trip(leastKm, mostKm float64) (from, to *sim.Machine) {
	for to == nil {
		from = sim.Pick(w.Rand, w.Edges...)
		to = w.Away(from, leastKm, mostKm)
	}
	return from, to
}

type Row []time.Duration

func (r Row) OnTime() float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(r), func(d time.Duration) bool { return d > 30*ms }))) / float64(len(r))
}

func (r Row) String() string {
	sorted := slices.Sorted(slices.Values(r))
	return fmt.Sprintf("%5.1f%% of %d on time, median %v, worst %v", 100*r.OnTime(), len(r), sorted[len(r)/2].Round(ms/10), sorted[len(r)-1].Round(ms/10))
}

func CitySize() int {
	if *Large {
		return 1200
	}
	return 96
}

// SharedHosts puts five neighbours on each host. The hosts take as much time as real ones did: 7% at the median.
func (d *District) SharedHosts() {
	d.TurnLag = 400 * time.Microsecond
	for i, m := range d.Edges {
		m.DiskLag += 400 * time.Microsecond
		d.Steal(m, 2*[...]float64{0.03, 0.2, 0.07, 0.02, 0.4, 0.05, 0.12, 0.04, 0.08}[i/5%9]) // as each of its four parts loses a quarter
	}
}
