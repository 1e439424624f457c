package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// bear makes groups at an edge, and waits for the metro to hear of them.
func (w *metro) bear(at *machine, prefix string, count int) (groups []call.Group) {
	for i := range count {
		groups = append(groups, call.Group{Function: "kv", Name: fmt.Sprint(prefix, i)})
		w.newApp().write(at, groups[i], nil)
	}
	w.pass(3 * time.Second)
	return groups
}

func (w *metro) mustKnowTheWay(entry *machine, groups []call.Group, when string) {
	for _, g := range groups {
		reply := w.callAt(entry, call.Request{Group: g, Method: "dump", Argument: []byte("{}")})
		if reply.Err != nil || reply.Path&call.ColdRoute != 0 {
			w.failf("%s, %s had to ask the way to %s: %v", when, entry.Name, g, reply.Err)
		}
	}
}

func TestTheTableOfOwnersOutlivesFaults(t *testing.T) {
	t.Parallel()
	inMetro(t, 24, func(w *metro) {
		s := &stage{world: w.world}
		home, entry := w.trip(22, 30)
		regionals := w.machines[:3]

		heal := s.isolate(entry)
		groups := w.bear(home, "missed", 10)
		heal()
		w.pass(12 * time.Second)
		w.mustKnowTheWay(entry, groups, "after a cut")

		for _, r := range regionals {
			r.crashKeeping(0)
			w.pass(5 * time.Second)
			groups = w.bear(home, "without "+r.Name, 10)
			w.pass(12 * time.Second)
			w.mustKnowTheWay(entry, groups[:5], "with "+r.Name+" down")
			r.start()
			w.pass(5 * time.Second)
		}

		s.restart(entry)
		w.pass(5 * time.Second)
		w.mustKnowTheWay(entry, groups[5:], "after its restart")

		groups = w.bear(home, "old", 10)
		for _, m := range w.machines {
			s.restart(m)
		}
		w.pass(15 * time.Second)
		w.mustKnowTheWay(entry, groups, "after a restart of all")
	})
}

func TestTheTableOfOwnersCostsLittleUpkeep(t *testing.T) {
	t.Parallel()
	inMetro(t, citySize(), func(w *metro) {
		const births, window = 2000, 4 * time.Second
		heard := func(m *machine) (n float64) {
			for _, kind := range []string{"report", "ask", "news"} {
				n += float64(m.status().Messages[kind])
			}
			return n
		}
		measure := func(name string, cause func()) {
			before := map[*machine]float64{}
			for _, m := range w.machines {
				before[m] = heard(m)
			}
			cause()
			w.pass(window)
			most := map[member.Kind]float64{}
			for _, m := range w.machines {
				most[m.Kind] = max(most[m.Kind], (heard(m)-before[m])/window.Seconds())
			}
			t.Logf("%d nodes, %s: an edge gets at most %.1f messages a second, and a regional %.1f", len(w.machines), name, most[member.Edge], most[member.Regional])
			if most[member.Edge] > 3 {
				w.failf("the news doesn't come in batches")
			}
		}
		measure("idle", func() {})
		measure("500 births a second", func() {
			for i := range births {
				w.after(window/births*time.Duration(i), func() {
					w.newApp().write(pick(w.rand, w.edges...), call.Group{Function: "kv", Name: fmt.Sprint("trade", i)}, nil)
				})
			}
		})
	})
}
