package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

func TestStatusShowsASampleOfTakeovers(t *testing.T) {
	t.Parallel()
	const groups = 200
	s := story{kind: strict, play: func(s *stage) {
		var writes []call.Request
		for i := range groups {
			writes = append(writes, invoking(named("kv", s.newID()), "add", `{"key":"n","n":1}`, ""))
			s.expect(s.owner.Name, writes[i], `{"count":1}`)
		}
		crashedAt := epoch.Add(s.now)
		s.owner.crash()
		for _, write := range writes {
			s.send(s.a, write, func(call.Reply) {})
		}
		s.pass(5 * time.Second)
		var taken, shown uint64
		for _, m := range s.machines {
			if m.process == nil {
				continue
			}
			status := ask(m.process, (*node.Node).Status)
			taken += status.Counters.Takeovers
			for _, move := range status.RecentMoves {
				if move.At.After(crashedAt) && move.From == s.owner.Name && move.To == m.Name && move.Group != (call.Group{}) {
					shown++
				}
			}
		}
		if taken < groups || shown == 0 || shown > groups/4 {
			s.failf("%d of %d takeovers are shown", shown, taken)
		}
	}}
	if failure := s.take(1); failure != "" {
		t.Fatal(failure)
	}
}
