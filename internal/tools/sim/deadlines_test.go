package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
)

// Players make a few calls some kilometres from home, where the default deadline is met with little to spare, and then as many far away.
func TestPlacementHeedsTheDeadlineAndTheConditions(t *testing.T) {
	t.Parallel()
	type outcome struct{ near, far, voters int } // moves, and the voters of all groups at their births
	const players = 10
	play := func(deadline time.Duration, conditions string) (o outcome) {
		inMetro(t, 24, func(w *metro) {
			manifest := functions["kv"].manifest()
			manifest.Deadline = deadline
			w.demand("deploy", func(at *node.Node, done func(*call.Error)) {
				code := function.Code{Module: at.Functions()[2].Code.Module + " with a deadline", Export: "kv"}
				at.Deploy("kv", code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
			})
			w.demand("set", func(at *node.Node, done func(*call.Error)) {
				at.SetSetting(service.ConditionsSetting, []byte(conditions), done)
			})
			w.pass(5 * time.Second)
			for i := range players {
				g, a := &group{Group: named("kv", fmt.Sprint("p", i))}, w.newApp()
				home, far := w.trip(24, 30)
				nearby := w.away(home, 2, 8)
				for nearby == nil {
					home, far = w.trip(24, 30)
					nearby = w.away(home, 2, 8)
				}
				visit := func(at *machine) service.GroupInfo {
					for range 2 {
						a.write(at, g.Group, nil)
						w.pass(1100 * ms)
					}
					info, _ := w.inspect(at, g)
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
