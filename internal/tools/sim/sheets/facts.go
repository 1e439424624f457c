package sheets

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// takeOver has a write ride the bid that replaces the owner, which is left cut off.
func takeOver(q stage.Square, v *sim.Visitor, m *sim.Move) call.Reply {
	q.Isolate(q.Owner)
	v.Entry = q.A
	reply := q.Try(v, m)
	q.Want(reply, stage.Yes)
	return reply
}

// What an answer reports must hold by then.
var _ = Stories.Tell(
	stage.OnSquare("a write that takes its group over stops an earlier attempt", func(q stage.Square) {
		v := q.At(q.A, "")
		late, next := v.Begin("swap", sim.Argument{Key: "k"}), v.Begin("swap", sim.Argument{Key: "k"})
		next.Order.Stops = []string{late.ID}
		if takeOver(q, v, next).Path&call.Stopped == 0 {
			q.Failf("the write doesn't say that it has stopped the other")
		}
		wantError(q, arrive(q, late, q.A), call.OutOfTurn)
	}, "a bid's draft counts one write more"),

	stage.OnSquare("a site takes writes in an era that began with a takeover", func(q stage.Square) {
		q.Demand("deploy", q.PlacesDeployment(1))
		q.Pass(500 * ms)
		server := q.At(q.A, "")
		takeOver(q, server, server.Begin("clear", sim.Argument{Key: "first"}))
		ann := q.At(q.C, "ann")
		ann.Token = server.Token
		q.Look(ann)
		q.Pass(time.Second)
		cut(q, q.C)
		mustEndWith(q, map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}, ann)
	}),

	stage.OnSquare("a write's stops are lost with its owner's quorum", func(q stage.Square) {
		v := q.At(q.Owner, "")
		late, first, second := v.Begin("swap", sim.Argument{Key: "k"}), v.Begin("swap", sim.Argument{Key: "a"}), v.Begin("swap", sim.Argument{Key: "b"})
		first.Order.Stops, first.Timeout = []string{late.ID}, 100*ms
		second.Order.Stops, second.Order.After, second.Timeout = first.Order.Stops, []call.Earlier{{ID: first.ID, Nonce: 1}}, 20*time.Second
		heal := q.Isolate(q.Owner)
		q.Start(q.Owner, first.Request)
		q.Pass(5 * ms)
		reply := q.Start(q.Owner, second.Request)
		q.Pass(4 * time.Second)
		q.MustWrite(q.At(q.A, ""), "clear", sim.Argument{Key: "first"}, stage.Yes)
		heal()
		q.Within(10*time.Second, func() bool { return reply.Err != nil })
		if wantError(q, *reply, call.OutOfTurn); reply.Path&call.Stopped != 0 {
			wantError(q, arrive(q, late, q.A), call.OutOfTurn)
		}
	}, "a lost write's stops are reported"),

	stage.OnSquare("a site is cut off just after a flush", func(q stage.Square) {
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Yes)
		other := q.Set(q.At(q.Owner, ""), stage.Yes)
		q.Want(sim.Outcome(q.World, ann.Flush), 0)
		cut(q, q.C)
		mustSee(q, ann, map[string]*sim.Move{"k": other, "ann": q.Set(ann, stage.Local)})
	}, "a flush outruns its site's copy"),

	stage.OnSquare("a flush finds that its sheet's group has been deleted", func(q stage.Square) {
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Local)
		operate(q, "a delete", func(at *node.Node, done func(*call.Error)) { at.Delete(q.Plaza.Group, done) })
		ann.Entry = q.Owner
		if wantError(q, sim.Outcome(q.World, ann.Flush), call.SessionLost); ann.Token == "" || session.NamesSheet(ann.Token) {
			q.Failf("the session goes on with %q", ann.Token)
		}
	}),
)
