package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
)

// keepOut has so many of the edges out at every moment, each for 1 to 30 s.
func (w *metro) keepOut(edges []*machine, count int) {
	out := map[*machine]bool{}
	var next func()
	next = func() {
		m := pick(w.rand, slices.DeleteFunc(slices.Clone(edges), func(m *machine) bool { return out[m] })...)
		wake := m.pause()
		out[m] = true
		w.after(time.Duration(math.Pow(30, w.rand.Float64())*float64(time.Second)), func() {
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
	if *large {
		size, share, lists = 1200, 0.02, 20
	}
	inMetro(t, size, func(w *metro) {
		edges, s := slices.Concat(w.edges, w.abroad), &stage{world: w.world, g: &group{Group: named("kv", "")}}
		w.demand("set", func(at *node.Node, done func(*call.Error)) { // for sets of three voters, which two outages silence
			at.SetSetting(service.ConditionsSetting, []byte(`{"outage_share": 0}`), done)
		})
		w.pass(5 * time.Second)
		for _, m := range edges {
			m.process.post(func() { m.process.node.Mint("kv", "", 1, call.Caller{}, func([]string, *call.Error) {}) })
			w.pass(5 * ms)
		}
		w.pass(5 * time.Second)
		w.keepOut(edges, int(share*float64(size)))
		regional := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Kind == member.Regional })]
		var longest time.Duration
		for i := 0; i < lists || longest < 2*time.Second && i < 10*lists; i++ { // when a set is silent is a matter of luck
			w.pass(2 * time.Second)
			began := w.now
			if _, err := s.list(regional); err != nil {
				t.Error(err)
			}
			t.Log("a list took", (w.now - began).Round(100*ms))
			longest = max(longest, w.now-began)
		}
		if longest < 2*time.Second {
			t.Error("no list had to wait, so the test shows nothing")
		}
	})
}

func TestAListWaitsForTheNodesThatHideANewborn(t *testing.T) {
	t.Parallel()
	inMetro(t, 24, func(w *metro) {
		s := &stage{world: w.world, g: w.groupsOf("kv")[0]}
		voters := s.spare(w.edges[0])
		holders := s.bearUnlisted(voters)
		entry := w.edges[slices.IndexFunc(w.edges, func(m *machine) bool { return !slices.Contains(holders, m) })]
		began := w.now
		if names, err := s.list(entry); err == nil || w.now-began > time.Minute {
			w.failf("with the holders out for good, the list is %q after %v: %v", names, w.now-began, err)
		}
		for _, lift := range s.undo {
			lift()
		}
		w.pass(10 * time.Second)
		s.undo = nil
		s.bearUnlisted(s.spare(w.edges[0]))
		w.after(20*time.Second, s.undo[0])
		if names, err := s.list(entry); err != nil || !slices.Contains(names, s.g.Name) {
			w.failf("the list is %q: %v", names, err)
		}
	})
}
