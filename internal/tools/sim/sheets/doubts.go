package sheets

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// A write in doubt holds up its client's later ones until an owner can settle it. So none may be left in doubt that can't run.

func givenUpAsUnsure(v *sim.Visitor, method string) call.Request {
	req := v.Begin(method, stage.OwnKey(v)).Request
	req.Order.GivenUp, req.Order.Unsure, req.Order.NeverSure = true, true, true
	return req
}

var _ = Stories.Tell(
	stage.OnSquare("the owner refuses a write whose session is at a cut-off site, and leaves no doubt", func(q stage.Square) {
		defer cut(q, q.C)()
		v := q.At(q.C, "ann")
		q.Set(v, stage.Local)
		v.Entry = q.D
		for _, timeout := range []time.Duration{125 * time.Millisecond, time.Second, 3 * time.Second} {
			swap := v.Begin("swap", stage.OwnKey(v))
			swap.Timeout = timeout
			reply := q.Try(v, swap)
			if wantError(q, reply, call.SessionBehind); reply.Err.MaybeApplied {
				q.Failf("a write with %v is left in doubt", timeout)
			}
		}
	}, "a write waits for a sheet until it is in doubt"),

	stage.OnSquare("a cut-off site settles a first call that is a read", func(q stage.Square) {
		defer cut(q, q.C)()
		q.Want(q.CallAt(q.C, givenUpAsUnsure(q.At(q.C, "ann"), "all")), 0)
	}, "only an owner settles a read"),

	stage.OnSquare("a cut-off site doesn't settle a first call that only the owner runs", func(q stage.Square) {
		defer cut(q, q.C)()
		wantError(q, q.CallAt(q.C, givenUpAsUnsure(q.At(q.C, "ann"), "swap")), call.NoQuorum)
	}, "an entry settles what may have been a write"),
)
