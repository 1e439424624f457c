package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

func keysIn(reply call.Reply) map[string]string {
	var dump struct{ Values map[string]string }
	_ = json.Unmarshal(reply.Result, &dump) // a refusal has none
	return dump.Values
}

// callAmidFaults puts new keys, reads and moves at any nodes, and gives the keys that were acknowledged or shown.
func (g aside) callAmidFaults() (owed map[string]bool) {
	s, sent := g.stage, map[string]bool{}
	s.faults = []string{"crash", "restart", "pause", "isolate", "isolate", "partition", "partition", "cut links", "power cut"}
	s.length, s.faultGap, s.faultLength, owed = 12*time.Second, 2*time.Second, 6*time.Second, map[string]bool{}
	for s.nemesis.begin(s.world); s.now < s.nemesis.until; s.pass(40 * ms) {
		p, key := pick(s.rand, s.machines...).process, fmt.Sprint(s.unique())
		if p == nil {
			continue
		}
		put := invoking(g.Group, "put", `{"key":"`+key+`","value":"x"}`, s.timedID(0))
		sent[key] = true
		p.post(func() {
			p.node.Call(put, func(reply call.Reply) {
				if owed[key] = owed[key] || reply.Err == nil; reply.Saved == call.SavedLocal {
					s.stats["local writes"]++
				}
			})
			p.node.Call(invoking(g.Group, "dump", `{}`, ""), func(reply call.Reply) {
				for shown := range keysIn(reply) {
					owed[shown] = sent[shown]
				}
			})
		})
		if s.chance(0.02) {
			s.nemesis.anywhere("move", func(at *node.Node, done func(*call.Error)) { at.Move(g.Group, p.Name, done) })
		}
	}
	s.nemesis.heal()
	return owed
}

var _ = backupsStories.tell(
	story{"a restored group takes local writes amid faults, and every node ends with all that was shown", causal, func(s *stage) {
		g := s.asideAt(s.c, s.d)
		archive := g.export()
		g.add(s.c)
		s.mustWork(g.restore(archive))
		owed := g.callAmidFaults()
		s.pass(convergeWithin)
		for _, m := range s.machines {
			final := g.callWith("", m, "dump", `{}`, "")
			s.mustWork(final.Err)
			has := keysIn(final)
			for _, key := range slices.Sorted(maps.Keys(owed)) {
				if owed[key] && has[key] == "" {
					s.failf("%s ends without the key %s", m.Name, key)
				}
			}
		}
	}, nil},
)
