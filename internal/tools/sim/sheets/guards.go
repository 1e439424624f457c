package sheets

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.OnSquare("a player's calls name sheets of a node that doesn't exist", func(q stage.Square) {
		const calls = 300
		eve := q.At(q.Owner, "eve")
		token, _ := session.Parse(q.Look(eve).Session)
		token.Past.Sheets = session.SheetMarks{{Count: 1}}
		mark := &token.Past.Sheets[0]
		mark.Born, mark.Node, mark.Incarnation = q.Owner.Disk.VoterOf(q.Plaza.Group).Header.Born, 12345, 1
		waiting := calls
		for i := range calls {
			entry := q.Machines[i%len(q.Machines)]
			req := call.Request{Group: q.Plaza.Group, Method: "$flush", Caller: eve.Caller, Session: token.String(), Timeout: 20 * time.Second}
			entry.Process.Post(func() {
				entry.Process.Node.Call(req, func(r call.Reply) {
					wantError(q, r, call.SessionBehind)
					waiting--
				})
			})
			q.Pass(10 * time.Millisecond)
		}
		if q.Pass(5 * time.Second); waiting > calls/4 {
			q.Failf("%d of one player's calls wait", waiting)
		}
		q.Set(q.At(q.Owner, "ann"), stage.Yes)
		q.Pass(20 * time.Second)
	}),
)
