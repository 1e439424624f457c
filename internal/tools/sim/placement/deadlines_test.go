package placement

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// Players make a few calls some kilometres from home, where the default deadline is met with little to spare, and then as many far away.
func TestPlacementHeedsTheDeadlineAndTheConditions(t *testing.T) {
	t.Parallel()
	type outcome struct{ near, far, voters int } // moves, and the voters of all groups at their births
	const players = 10
	play := func(deadline time.Duration, conditions string) (o outcome) {
		stage.InMetro(t, 24, func(w *stage.Metro) {
			manifest := sim.Functions["kv"].Manifest()
			manifest.Deadline = deadline
			w.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
				code := function.Code{Module: at.Functions()[2].Code.Module + " with a deadline", Export: "kv"}
				at.Deploy("kv", code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			})
			w.Demand("set", func(at *node.Node, done func(*call.Error)) {
				at.SetSetting(service.ConditionsSetting, []byte(conditions), done)
			})
			w.Pass(5 * time.Second)
			for i := range players {
				g, a := &sim.TrackedGroup{Group: stage.Named("kv", fmt.Sprint("p", i))}, w.NewApp()
				home, far := w.Trip(24, 30)
				nearby := w.Away(home, 2, 8)
				for nearby == nil {
					home, far = w.Trip(24, 30)
					nearby = w.Away(home, 2, 8)
				}
				visit := func(at *sim.Machine) service.GroupInfo {
					for range 2 {
						a.Write(at, g.Group, nil)
						w.Pass(1100 * ms)
					}
					info, _ := w.Inspect(at, g)
					return info
				}
				o.voters += len(visit(home).Replicas)
				near := int(visit(nearby).Moves)
				o.near, o.far = o.near+near, o.far+int(visit(far).Moves)-near
			}
		})
		t.Logf("%v, %s: %+v", deadline, conditions, o)
		return o
	}
	usual, lax, tight := play(0, `{}`), play(200*ms, `{}`), play(24*ms, `{}`)
	slowRadio, noOutages := play(0, `{"radio_ms": 18}`), play(0, `{"outage_share": 0}`)
	if usual.far < players*9/10 || lax.near+lax.far > usual.far/2 || lax.voters >= usual.voters {
		t.Error("a long deadline should save moves and voters")
	}
	if tight.near <= usual.near || slowRadio.near <= usual.near {
		t.Error("a short deadline, or a slow radio, should keep groups nearer")
	}
	if noOutages.voters >= usual.voters {
		t.Error("edges that are never out should save voters")
	}
}
