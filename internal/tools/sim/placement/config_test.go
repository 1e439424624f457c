package placement

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestConfigReachesACityWithEdgesOut(t *testing.T) {
	t.Parallel()
	edges := 96
	if *stage.Large {
		edges = 1200
	}
	c, err := city.Sized(city.Far, edges).Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := sim.Calm(c)
	p.MaxSteps = 1e9
	w := sim.NewWorld(p, rand.New(rand.NewPCG(1, 2)), nil)
	failure := w.Try(func() {
		w.Found()
		w.Pass(time.Second)
		var up []*sim.Machine
		for i, m := range w.Machines {
			if m.BytesSent = 0; i%50 == 49 && m.Kind == member.Edge {
				m.Crash()
			} else {
				up = append(up, m)
			}
		}
		value := sim.Encode(string(bytes.Repeat([]byte("x"), function.MaxConfigBytes-100)))
		began := w.Now
		if err := w.Command(up[0], sim.SetDial(function.ConfigValue{Value: value})); err != nil || w.Now-began > 5*time.Second {
			w.Failf("the change took %v: %v", w.Now-began, err)
		}
		if slices.ContainsFunc(up, func(m *sim.Machine) bool {
			return len(sim.Ask(m.Process, func(n *node.Node) []byte { return n.Setting(function.ConfigSetting) })) == 0
		}) {
			w.Failf("a node in reach lacks the config")
		}
		busiest := slices.MaxFunc(up, func(a, b *sim.Machine) int { return int(a.BytesSent - b.BytesSent) })
		t.Logf("%d of %d nodes had it after %v, and the busiest sent %d MB", len(up), len(w.Machines), w.Now-began, busiest.BytesSent/1e6)
	})
	if failure != "" {
		t.Error(failure)
	}
}
