package sheets

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.OnSquare("a player writes to hundreds of groups at a cut-off site", func(q stage.Square) {
		q.C.Crash()
		q.C.MemoryMiB = 128
		q.C.Start()
		q.Pass(2 * time.Second)
		tile := func(i int) call.Group {
			return call.Group{Function: q.Plaza.Function, Name: fmt.Sprint("tile", i)}
		}
		const tiles = 600
		inAll := func(entry *sim.Machine, method string, arg sim.Argument) (local int) {
			for i := range tiles {
				req := call.Request{Group: tile(i), Method: method, Argument: sim.Encode(arg), ID: q.TimedID(0), FreshID: true, Caller: q.At(entry, "eve").Caller, Timeout: time.Second}
				q.Send(entry, req, func(r call.Reply) {
					if r.Err == nil && r.Saved == stage.Local {
						local++
					}
				})
				q.Pass(time.Millisecond)
			}
			q.Pass(2 * time.Second)
			return local
		}
		for range 2 {
			inAll(q.C, "set", sim.Argument{Key: "eve", Lat: 600_000})
		}
		q.OpenSites()
		q.Isolate(q.C)
		q.Pass(2 * time.Second)
		if taken := inAll(q.C, "set", sim.Argument{Key: "eve", Lat: 600_000, Limit: 1800}); taken == 0 || taken == tiles {
			q.Failf("the site has taken %d of her writes", taken)
		}
		ann := q.At(q.C, "ann")
		own := stage.OwnKey(ann)
		own.Limit = 1800
		q.MustWrite(ann, "set", own, stage.Local)
	}),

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
