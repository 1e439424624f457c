package overload

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// firstCalls has new players come at a rate, and counts the outcomes of those who come in the last half of the time.
func firstCalls(town *stage.Town, edges []*sim.Machine, perSecond int, length time.Duration) map[call.Code]int {
	outcomes, players := map[call.Code]int{}, town.Unborn(perSecond*int(length.Seconds()))
	for i, p := range players {
		req := call.Request{Group: p.Group, Method: "add", Argument: []byte(`{"key":"n","n":1}`), Timeout: call.DefaultTimeout}
		town.Send(edges[i%len(edges)], req, func(reply call.Reply) {
			switch {
			case i < len(players)/2:
			case reply.Err == nil:
				outcomes[""]++
			case reply.Err.Code == call.Overloaded && reply.Err.RetryAfter == 0:
				town.Failf("a refusal gives no time to come back: %v", reply.Err)
			default:
				outcomes[reply.Err.Code]++
			}
		})
		town.Pass(time.Second / time.Duration(perSecond))
	}
	town.Pass(2 * call.DefaultTimeout)
	return outcomes
}

func TestADirectoryThatIsOutrunGoesOnBearingAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	town := stage.NewTown(6, 1)
	if failure := town.Try(func() {
		town.Open()
		var edges []*sim.Machine
		for _, m := range town.Machines {
			if m.Kind == member.Edge {
				edges = append(edges, m)
			}
		}
		firstCalls(town, edges, 1000, 3*time.Second) // which bear the shards
		for _, m := range town.Machines {
			if m.Kind == member.Regional {
				m.Cpu = &sim.Cpu{Slowness: 60}
			}
		}
		const few, seconds = 100, 12
		usual, flood := firstCalls(town, edges, few, 4*time.Second), firstCalls(town, edges, 10*few, seconds*time.Second)
		if t.Log(usual, flood); usual[""] < few*2 || flood[""] < few*seconds/4 || flood[call.Overloaded] < flood[call.Timeout]+flood[call.NoQuorum] {
			town.Failf("the outcomes are %v, and %v in the flood", usual, flood)
		}
	}); failure != "" {
		t.Fatal(failure)
	}
}
