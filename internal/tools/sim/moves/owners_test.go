package moves

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// bear makes groups at an edge, and waits for the metro to hear of them.
func bear(w *stage.Metro, at *sim.Machine, prefix string, count int) (groups []call.Group) {
	for i := range count {
		groups = append(groups, call.Group{Function: "kv", Name: fmt.Sprint(prefix, i)})
		w.NewApp().Write(at, groups[i], nil)
	}
	w.Pass(3 * time.Second)
	return groups
}

func mustKnowTheWay(w *stage.Metro, entry *sim.Machine, groups []call.Group, when string) {
	for _, g := range groups {
		reply := w.CallAt(entry, call.Request{Group: g, Method: "dump", Argument: []byte("{}")})
		if reply.Err != nil || reply.Path&call.ColdRoute != 0 {
			w.Failf("%s, %s had to ask the way to %s: %v", when, entry.Name, g, reply.Err)
		}
	}
}

func TestTheTableOfOwnersOutlivesFaults(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 24, func(w *stage.Metro) {
		s := &stage.Stage{World: w.World}
		home, entry := w.Trip(22, 30)
		regionals := w.Machines[:3]

		heal := s.Isolate(entry)
		groups := bear(w, home, "missed", 10)
		heal()
		w.Pass(12 * time.Second)
		mustKnowTheWay(w, entry, groups, "after a cut")

		for _, r := range regionals {
			r.CrashKeeping(0)
			w.Pass(5 * time.Second)
			groups = bear(w, home, "without "+r.Name, 10)
			w.Pass(12 * time.Second)
			mustKnowTheWay(w, entry, groups[:5], "with "+r.Name+" down")
			r.Start()
			w.Pass(5 * time.Second)
		}

		s.Restart(entry)
		w.Pass(5 * time.Second)
		mustKnowTheWay(w, entry, groups[5:], "after its restart")

		groups = bear(w, home, "old", 10)
		for _, m := range w.Machines {
			s.Restart(m)
		}
		w.Pass(15 * time.Second)
		mustKnowTheWay(w, entry, groups, "after a restart of all")
	})
}

func TestTheTableOfOwnersCostsLittleUpkeep(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, stage.CitySize(), func(w *stage.Metro) {
		const births, window = 2000, 4 * time.Second
		heard := func(m *sim.Machine) (n float64) {
			for _, kind := range []string{"report", "ask", "news"} {
				n += float64(stage.Status(m).Messages[kind])
			}
			return n
		}
		measure := func(name string, cause func()) {
			before := map[*sim.Machine]float64{}
			for _, m := range w.Machines {
				before[m] = heard(m)
			}
			cause()
			w.Pass(window)
			most := map[member.Kind]float64{}
			for _, m := range w.Machines {
				most[m.Kind] = max(most[m.Kind], (heard(m)-before[m])/window.Seconds())
			}
			t.Logf("%d nodes, %s: an edge gets at most %.1f messages a second, and a regional %.1f", len(w.Machines), name, most[member.Edge], most[member.Regional])
			if most[member.Edge] > 3 {
				w.Failf("the news doesn't come in batches")
			}
		}
		measure("idle", func() {})
		measure("500 births a second", func() {
			for i := range births {
				w.After(window/births*time.Duration(i), func() {
					w.NewApp().Write(sim.Pick(w.Rand, w.Edges...), call.Group{Function: "kv", Name: fmt.Sprint("trade", i)}, nil)
				})
			}
		})
	})
}
