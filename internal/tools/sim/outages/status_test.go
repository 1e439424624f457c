package outages

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestStatusShowsASampleOfTakeovers(t *testing.T) {
	t.Parallel()
	const groups = 200
	s := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		var writes []call.Request
		for i := range groups {
			writes = append(writes, stage.Invoking(stage.Named("kv", s.NewID()), "add", `{"key":"n","n":1}`, ""))
			s.Expect(s.Owner.Name, writes[i], `{"count":1}`)
		}
		crashedAt := sim.Epoch.Add(s.Now)
		s.Owner.Crash()
		for _, write := range writes {
			s.Send(s.A, write, func(call.Reply) {})
		}
		s.Pass(5 * time.Second)
		var taken, shown uint64
		for _, m := range s.Machines {
			if m.Process == nil {
				continue
			}
			status := sim.Ask(m.Process, (*node.Node).Status)
			taken += status.Counters.Takeovers
			for _, move := range status.RecentMoves {
				if move.At.After(crashedAt) && move.From == s.Owner.Name && move.To == m.Name && move.Group != (call.Group{}) {
					shown++
				}
			}
		}
		if taken < groups || shown == 0 || shown > groups/4 {
			s.Failf("%d of %d takeovers are shown", shown, taken)
		}
	}}
	if failure := s.Take(1); failure != "" {
		t.Fatal(failure)
	}
}
