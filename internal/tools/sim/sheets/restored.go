package sheets

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.OnSquare("a cut-off site misses a restore, serves no session that has seen it, and catches up", func(q stage.Square) {
	archive := q.Saved(q.Plaza.Group)
	q.Set(q.At(q.Owner, "ann"), stage.Yes)
	q.Pass(2 * time.Second)
	heal, bob := cut(q, q.C), q.At(q.Owner, "bob")
	q.Plaza.Imported = true
	barrier := q.BeginRestore()
	operate(q, "an import", func(at *node.Node, done func(*call.Error)) { at.Under(barrier).Import(q.Plaza.Group, archive, done) })
	mustSee(q, bob, nil)
	bob.Entry = q.C
	wantError(q, q.Look(bob), call.SessionBehind)
	heal()
	q.Await(sim.ProgressWithin, func() string {
		if seen := q.Look(q.At(q.C, "")); seen.Err != nil || len(sim.ValuesOf(seen.Result)) > 0 {
			return "a read with no session shows " + string(seen.Result)
		}
		return ""
	})
}))
