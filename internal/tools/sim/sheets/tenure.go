package sheets

import (
	"time"

	"tagalong/internal/node/catalog"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.OnSquare("edges that hold a group's majority are cut off for longer than their tenure", func(q stage.Square) {
		q.Isolate(q.Owner, q.A, q.C)
		entries := []*sim.Machine{q.Owner, q.A, q.C}
		for until := q.Now + catalog.Tenure + 10*time.Second; q.Now < until; q.Pass(20 * time.Second) {
			for _, entry := range entries {
				q.Look(q.At(entry, ""))
			}
		}
		want, sessions := map[string]*sim.Move{}, []*sim.Visitor{}
		for _, entry := range entries {
			v := q.At(entry, "at "+entry.Name)
			want[v.Caller.ID], sessions = q.Set(v, stage.Local), append(sessions, v)
		}
		mustEndWith(q, want, sessions...)
	}),
)
