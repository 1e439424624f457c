package backups

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func keysIn(reply call.Reply) map[string]string {
	var dump struct{ Values map[string]string }
	_ = json.Unmarshal(reply.Result, &dump) // a refusal has none
	return dump.Values
}

// callAmidFaults puts new keys, reads and moves at any nodes, and gives the keys that were acknowledged or shown.
func callAmidFaults(g stage.Aside) (owed map[string]bool) {
	s, sent := g.Stage, map[string]bool{}
	s.Faults = []string{"crash", "restart", "pause", "isolate", "isolate", "partition", "partition", "cut links", "power cut"}
	s.Length, s.FaultGap, s.FaultLength, owed = 12*time.Second, 2*time.Second, 6*time.Second, map[string]bool{}
	for s.Nemesis.Begin(s.World); s.Now < s.Nemesis.Until; s.Pass(40 * ms) {
		p, key := sim.Pick(s.Rand, s.Machines...).Process, fmt.Sprint(s.Unique())
		if p == nil {
			continue
		}
		put := stage.Invoking(g.Group, "put", `{"key":"`+key+`","value":"x"}`, s.TimedID(0))
		sent[key] = true
		p.Post(func() {
			p.Node.Call(put, func(reply call.Reply) {
				if owed[key] = owed[key] || reply.Err == nil; reply.Saved == call.SavedLocal {
					s.Stats["local writes"]++
				}
			})
			p.Node.Call(stage.Invoking(g.Group, "dump", `{}`, ""), func(reply call.Reply) {
				for shown := range keysIn(reply) {
					owed[shown] = sent[shown]
				}
			})
		})
		if s.Chance(0.02) {
			s.Nemesis.Anywhere("move", func(at *node.Node, done func(*call.Error)) { at.Move(g.Group, p.Name, done) })
		}
	}
	s.Nemesis.Heal()
	return owed
}

var _ = Stories.Tell(
	stage.Story{Name: "a restored group takes local writes amid faults, and every node ends with all that was shown", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C, s.D)
		archive := g.Export()
		g.Add(s.C)
		s.MustWork(g.Restore(archive))
		owed := callAmidFaults(g)
		s.Pass(sim.ConvergeWithin)
		for _, m := range s.Machines {
			final := g.CallWith("", m, "dump", `{}`, "")
			s.MustWork(final.Err)
			has := keysIn(final)
			for _, key := range slices.Sorted(maps.Keys(owed)) {
				if owed[key] && has[key] == "" {
					s.Failf("%s ends without the key %s", m.Name, key)
				}
			}
		}
	}},
)
