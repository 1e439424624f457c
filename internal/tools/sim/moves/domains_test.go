package moves

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestGroupsGoBackWithinTheBudgetOfMoves(t *testing.T) {
	const groups, mostAtOnce = 600, 100 + 200 // a burst, and a second's budget
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 3, 2, 1), func(s *stage.Stage) {
		s.Found()
		s.AddGroup("kv", call.Strict)
		home, neighbour := s.ByName["e1"], s.ByName["e2"]
		callAll := func(entry *sim.Machine, wait time.Duration) {
			for i := range groups {
				request := stage.Invoking(stage.Named("kv", "p"+strconv.Itoa(i)), "add", `{"key":"n","n":1}`, "")
				entry.Process.Post(func() { entry.Process.Node.Call(request, func(call.Reply) {}) })
				s.Pass(ms)
			}
			s.Pass(wait)
		}
		moves := func() uint64 { return sim.Ask(neighbour.Process, (*node.Node).Status).Counters.Moves }
		callAll(home, 3*time.Second)
		resume := home.Pause()
		s.Pass(time.Second)
		callAll(neighbour, time.Second)
		resume()
		s.Pass(4 * time.Second)
		if callAll(home, 400*ms); moves() > mostAtOnce {
			s.Failf("%d groups go back in a second", moves())
		}
		for range 6 {
			callAll(home, 400*ms)
		}
		if moves() < groups*9/10 {
			s.Failf("only %d groups go back", moves())
		}
	})
}
