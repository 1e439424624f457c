package outages

import (
	"math"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// keepOut has so many of the edges out at every moment, each for 1 to 30 s.
func keepOut(w *stage.Metro, edges []*sim.Machine, count int) {
	out := map[*sim.Machine]bool{}
	var next func()
	next = func() {
		m := sim.Pick(w.Rand, slices.DeleteFunc(slices.Clone(edges), func(m *sim.Machine) bool { return out[m] })...)
		wake := m.Pause()
		out[m] = true
		w.After(time.Duration(math.Pow(30, w.Rand.Float64())*float64(time.Second)), func() {
			wake()
			next()
			delete(out, m)
		})
	}
	for range count {
		next()
	}
}

// Every edge has minted names, so each set of voters that is mostly out may hide a group. -v prints the times.
func TestListsAreWholeWhileEdgesAreAlwaysOut(t *testing.T) {
	t.Parallel()
	size, share, lists := 36, 0.17, 15 // more than 2%, or so small a city would have no such set
	if *stage.Large {
		size, share, lists = 1200, 0.02, 20
	}
	stage.InMetro(t, size, func(w *stage.Metro) {
		edges, s := slices.Concat(w.Edges, w.Abroad), &stage.Stage{World: w.World, G: &sim.TrackedGroup{Group: stage.Named("kv", "")}}
		w.Demand("set", func(at *node.Node, done func(*call.Error)) { // for sets of three voters, which two outages silence
			at.SetSetting(service.ConditionsSetting, []byte(`{"outage_share": 0}`), done)
		})
		w.Pass(5 * time.Second)
		for _, m := range edges {
			m.Process.Post(func() { m.Process.Node.Mint("kv", "", 1, call.Caller{}, func([]string, *call.Error) {}) })
			w.Pass(5 * ms)
		}
		w.Pass(5 * time.Second)
		keepOut(w, edges, int(share*float64(size)))
		regional := w.Machines[slices.IndexFunc(w.Machines, func(m *sim.Machine) bool { return m.Kind == member.Regional })]
		var longest time.Duration
		for i := 0; i < lists || longest < 2*time.Second && i < 10*lists; i++ { // when a set is silent is a matter of luck
			w.Pass(2 * time.Second)
			began := w.Now
			if _, err := s.List(regional); err != nil {
				t.Error(err)
			}
			t.Log("a list took", (w.Now - began).Round(100*ms))
			longest = max(longest, w.Now-began)
		}
		if longest < 2*time.Second {
			t.Error("no list had to wait, so the test shows nothing")
		}
	})
}

func TestAListWaitsForTheNodesThatHideANewborn(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 24, func(w *stage.Metro) {
		s := &stage.Stage{World: w.World, G: w.GroupsOf("kv")[0]}
		voters := s.Spare(w.Edges[0])
		holders := s.BearUnlisted(voters)
		entry := w.Edges[slices.IndexFunc(w.Edges, func(m *sim.Machine) bool { return !slices.Contains(holders, m) })]
		began := w.Now
		if names, err := s.List(entry); err == nil || w.Now-began > time.Minute {
			w.Failf("with the holders out for good, the list is %q after %v: %v", names, w.Now-began, err)
		}
		for _, lift := range s.Undo {
			lift()
		}
		w.Pass(10 * time.Second)
		s.Undo = nil
		s.BearUnlisted(s.Spare(w.Edges[0]))
		w.After(20*time.Second, s.Undo[0])
		if names, err := s.List(entry); err != nil || !slices.Contains(names, s.G.Name) {
			w.Failf("the list is %q: %v", names, err)
		}
	})
}
