package sheets

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a causal group's timer is due at an owner whose tenure has ended", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const due = catalog.Tenure + 20*time.Second
		a := stage.NewAuctionAt(s, call.Causal)
		a.Call(s.Owner, "repeat", sim.Argument{Key: "alarm", Lat: due.Milliseconds()})
		for _, regional := range s.AllOf(member.Regional) {
			s.Drop(s.Owner, regional)
			s.Drop(regional, s.Owner)
		}
		if s.Pass(due + sim.ProgressWithin); s.Stats["ticks"] == 0 {
			s.Failf("the timer has not run")
		}
	}},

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
