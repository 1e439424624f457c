package sheets

import (
	"strconv"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.OnSquare("deletes of absent keys fill a group, until their stamps are forgotten", func(q stage.Square) {
		write := func(method string, n int) call.Reply {
			arg := sim.Argument{Key: strconv.Itoa(n) + strings.Repeat("k", 950<<10)}
			return q.CallAt(q.Owner, call.Request{Group: q.Plaza.Group, Method: method, Argument: sim.Encode(arg), ID: q.TimedID(0)})
		}
		q.Want(write("set", 0), stage.Yes)
		for n := range 3 {
			q.Want(write("clear", 1+n), stage.Yes)
		}
		wantError(q, write("clear", 4), call.FunctionError)
		q.Want(q.CallAt(q.Owner, stage.Invoking(q.Plaza.Group, "add", string(sim.Encode(sim.Argument{Key: strings.Repeat("n", 950<<10)})), "")), stage.Yes)
		q.Want(write("clear", 0), stage.Yes)
		age(q)
		info, _ := q.Inspect(q.Owner, &sim.TrackedGroup{Group: q.Plaza.Group})
		if info.Bytes < 950<<10 || info.Bytes > 951<<10 {
			q.Failf("with one key of 950 KiB, the group counts %d bytes", info.Bytes)
		}
	}, "tombstones take no room", "a full group refuses a delete"),
)
