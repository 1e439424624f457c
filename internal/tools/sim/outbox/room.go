package outbox

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/outbound"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func deployDepots(s *stage.Stage, release int) { s.Demand("deploy", sim.Deployment("depot", release)) }

func holdDepots(s *stage.Stage, d time.Duration, names ...string) {
	for _, name := range names {
		s.Write(stage.Depot(name), "ship", sim.Argument{})
		s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(stage.Depot(name), d, done) })
	}
}

func awaitDone(s *stage.Stage, name string, want int64) {
	s.Await(time.Minute, func() string {
		var got struct{ Done int64 }
		if _ = json.Unmarshal(s.CallAt(s.D, stage.Invoking(stage.Depot(name), "count", "{}", "")).Result, &got); got.Done != want {
			return fmt.Sprintf("depot %s has done %d of %d", name, got.Done, want)
		}
		return ""
	})
}

func mustKeepDepotWithin(s *stage.Stage, name string, bytes int64) {
	if has := mostBytes(s, stage.Depot(name)); has > bytes {
		s.Failf("depot %s has %d bytes", name, has)
	}
}

var _ = Stories.Tell(stage.Story{
	Name: "each group of a ring is full of messages that make more", Kind: stage.Strict,
	Catches: []string{"owed work is refused for room", "a full group takes no message from a fuller one"},
	Play: func(s *stage.Stage) {
		ring := []string{"a", "b", "c"}[:1+s.Rand.IntN(3)]
		deployDepots(s, 0)
		holdDepots(s, time.Hour, ring...)
		for i, name := range ring {
			s.Write(stage.Depot(name), "ship", sim.Argument{Key: ring[(i+1)%len(ring)] + "," + ring[(i+2)%len(ring)], N: 83})
		}
		for _, name := range ring {
			s.B.Operate(func(n *node.Node, done func(*call.Error)) { n.HoldMessages(stage.Depot(name), 0, done) }, func(*call.Error) {})
		}
		for _, name := range ring {
			awaitDone(s, name, 83)
		}
	},
}, stage.Story{
	Name: "groups send through a hub to one that takes nothing for a while", Kind: stage.Strict, Catches: []string{"a full group takes any message"},
	Play: func(s *stage.Stage) {
		deployDepots(s, 0)
		holdDepots(s, time.Hour, "end")
		for _, name := range []string{"a", "b"} {
			s.Write(stage.Depot(name), "ship", sim.Argument{Key: "hub,end", N: 50})
		}
		s.Pass(4 * time.Second)
		mustKeepDepotWithin(s, "hub", call.MaxGroupBytes+200_000)
		holdDepots(s, 0, "end")
		awaitDone(s, "end", 100)
	},
}, stage.Story{
	Name: "a group broadcasts in pages to one that takes nothing for a while", Kind: stage.Strict, Catches: []string{"a group takes any message from itself"},
	Play: func(s *stage.Stage) {
		deployDepots(s, 0)
		holdDepots(s, time.Hour, "end")
		s.Write(stage.Depot("a"), "page", sim.Argument{N: 10})
		s.Pass(3 * time.Second)
		mustKeepDepotWithin(s, "a", call.MaxGroupBytes)
		s.Write(stage.Depot("a"), "note", sim.Argument{})
		holdDepots(s, 0, "end")
		awaitDone(s, "end", 100)
	},
}, stage.Story{
	Name: "two groups' failed messages to each other are mended", Kind: stage.Strict, Catches: []string{"mended messages jam their sender"},
	Play: func(s *stage.Stage) {
		lacking := sim.Functions["depot"].Manifest()
		delete(lacking.Methods, "take")
		s.Demand("deploy", func(n *node.Node, done func(*call.Error)) {
			n.Deploy("depot", function.Code{Module: "lacking", Export: "depot"}, lacking, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		s.Write(stage.Depot("a"), "ship", sim.Argument{Key: "b,a", N: 25})
		s.Write(stage.Depot("b"), "ship", sim.Argument{Key: "a,b", N: 25})
		s.Pass(40 * time.Second)
		deployDepots(s, 0)
		awaitDone(s, "a", 25)
		awaitDone(s, "b", 25)
	},
}, stage.Story{
	Name: "large responses come while their method fails", Kind: stage.Strict, Catches: []string{"requests leave while responses pile up"},
	Play: func(s *stage.Stage) {
		s.Service = func(*outbound.Request) (outbound.Response, time.Duration) {
			return outbound.Response{Status: 200, Body: []byte(strings.Repeat("x", 120_000))}, ms
		}
		nameStore(s, 0)
		deployDepots(s, sim.BrokenRelease)
		s.Write(stage.Depot("a"), "order", sim.Argument{N: 80})
		s.Pass(15 * time.Second)
		mustKeepDepotWithin(s, "a", call.MaxGroupBytes)
		deployDepots(s, 0)
		awaitDone(s, "a", 80)
	},
})

func mostBytes(s *stage.Stage, groups ...call.Group) (most int64) {
	for _, m := range s.Machines {
		for _, g := range groups {
			if voter := m.Disk.VoterOf(g); voter != nil {
				most = max(most, voter.Header.Bytes)
			}
		}
	}
	return most
}
