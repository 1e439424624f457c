package clocks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// afterFreeze wakes an owner that has missed 25 s with all its clocks. It gives a player there whose clock lags by as much.
func afterFreeze(q stage.Square) *sim.Visitor {
	loseProbes(q.Stage, 25*time.Second, q.Owner)
	q.Freeze(q.Owner, func() { q.Pass(25 * time.Second) }, false)
	v := q.At(q.Owner, "ann")
	v.Skew = q.Owner.Skew
	return v
}

// placing is a write of a player's own key, for twenty seconds.
func placing(v *sim.Visitor, method string) call.Request {
	req := v.Begin(method, sim.Argument{Key: v.Caller.ID, Lat: 20_000}).Request
	req.Sent, req.Timeout = sim.Epoch.Add(v.Now+v.Entry.Skew), 3*time.Second
	return req
}

// mustStayPlaced demands that a write succeeds, and that its key is there five seconds later.
func mustStayPlaced(q stage.Square, req call.Request) {
	q.MustWork(q.CallAt(q.Owner, req).Err)
	q.Owner.Skew = 0
	q.Pass(5 * time.Second)
	if seen := q.CallAt(q.Owner, stage.Invoking(req.Group, "all", "{}", "")); sim.ValuesOf(seen.Result)["ann"] == 0 {
		q.Failf("five seconds after a write for twenty, a read gives %s, %v", seen.Result, seen.Err)
	}
}

// moveOn leaves the square for a new group at the owner. That has no sites, which would take it from a frozen node.
func moveOn(q stage.Square, g call.Group, level call.Level) {
	q.Plaza.Group = g
	q.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
	q.Demand("move", stage.Moving(g, q.Owner))
	q.Pass(5 * time.Second)
}

// wakeUnaware freezes a voter with all its clocks, and keeps it from finding out until the cuts heal.
func wakeUnaware(q stage.Square, justBefore func()) {
	q.Drop(stage.Anyone, stage.Anyone, wire.Enlist) // so it stays a voter
	q.Drop(stage.Anyone, q.A, wire.Pong)
	for _, m := range q.AllOf(member.Regional) {
		q.Drop(m, q.A, wire.Ping)
	}
	q.Freeze(q.A, func() { q.Pass(100 * time.Second); justBefore() }, false)
	q.Pass(10 * ms)
}

// clearUnaware has that voter take over, and delete the key of a player whose clock lags like its own.
func clearUnaware(q stage.Square) {
	late := q.At(q.A, "ann")
	q.A.Campaign(&sim.TrackedGroup{Group: q.Plaza.Group, Level: call.Causal})
	q.Pass(20 * ms)
	q.After(50*ms, q.Heal)
	late.Skew = q.A.Skew
	q.CallAt(q.A, placing(late, "clear"))
	q.A.Skew = 0
	q.Pass(5 * time.Second)
}

var _ = Stories.Tell(
	stage.OnSquare("a portable write asks no peer for the time", func(q stage.Square) {
		q.Drop(stage.Anyone, q.Owner, wire.Pong)
		q.Set(q.At(q.Owner, "ann"), stage.Yes)
	}),

	stage.OnSquare("an owner wakes from a freeze, and sets a local key by a write that reads", func(q stage.Square) {
		moveOn(q, stage.Named(q.Plaza.Function, "hall"), call.Causal)
		mustStayPlaced(q, placing(afterFreeze(q), "swap"))
	}, "any write of a local key is dated by its ID"),

	stage.OnSquare("an owner wakes from a freeze, and takes a portable write whose ID is right", func(q stage.Square) {
		moveOn(q, stage.Named(q.Plaza.Function, "hall"), call.Causal)
		v := afterFreeze(q)
		v.Skew = 0
		mustStayPlaced(q, placing(v, "set"))
	}, "a frozen node judges an ID by itself"),

	stage.OnSquare("an owner wakes from a freeze, and sets a local key in a strict group", func(q stage.Square) {
		moveOn(q, stage.Named(q.Plaza.Function, "hall"), call.Strict)
		mustStayPlaced(q, placing(afterFreeze(q), "set"))
	}, "a strict group's lifetimes count as dated by IDs"),

	stage.OnSquare("an owner wakes from a freeze, and a portable write begins a life span", func(q stage.Square) {
		manifest := sim.Functions[q.Plaza.Function].Manifest()
		manifest.LocalKeys, manifest.Lifespan = "p/", 20*time.Second
		q.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy("stall", function.Code{Module: "stall", Export: q.Plaza.Function}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		q.Pass(time.Second)
		moveOn(q, stage.Named("stall", "corner"), call.Causal)
		v := afterFreeze(q)
		v.Caller = call.Caller{}
		req := v.Begin("set", sim.Argument{Key: "ann"}).Request
		req.Sent, req.Timeout = callerAhead(q.Stage, v.Skew), 3*time.Second
		mustStayPlaced(q, req)
		q.MustEnd(req.Group)
	}, "a portable write begins a life span with no corroboration"),

	stage.OnSquare("a voter wakes from a freeze, takes over, and meets a stamp that was made meanwhile", func(q stage.Square) {
		q.Jump(0)
		wakeUnaware(q, func() {})
		newer := q.Set(q.At(q.Owner, "ann"), stage.Yes)
		clearUnaware(q)
		if seen := q.CallAt(q.Owner, stage.Invoking(q.Plaza.Group, "all", "{}", "")); sim.ValuesOf(seen.Result)["ann"] != newer.Number {
			q.Failf("a write with an older ID has won: a read gives %s, %v", seen.Result, seen.Err)
		}
	}, "a frozen node forgives stamps"),

	stage.OnSquare("an era's first write waits for a peer, though it is portable", func(q stage.Square) {
		q.Demand("deploy", q.PlacesDeployment(1))
		q.Pass(500 * ms)
		heal, ann := q.Drop(stage.Anyone, q.Owner, wire.Pong), q.At(q.Owner, "ann")
		if reply := q.Try(ann, ann.Begin("set", stage.OwnKey(ann))); reply.Err == nil && reply.Node == q.Owner.Name {
			q.Failf("it is saved, though no peer has answered")
		}
		heal()
		q.Pass(2 * time.Second)
		q.Set(q.At(q.Owner, "bob"), stage.Yes)
	}, "an era's first write is dated by its ID"),

	stage.OnSquare("a voter wakes from a freeze, takes over, and begins an era with a delete", func(q stage.Square) {
		server := q.At(q.Owner, "")
		wakeUnaware(q, func() {
			server.Unsettled = server.Begin("set", sim.Argument{Key: "k"})
			q.MustWork(q.CallAt(q.Owner, server.Unsettled.Request).Err)
			q.MustWork(q.Command(q.Owner, q.PlacesDeployment(sim.MovedRelease)))
		})
		q.Look(q.At(q.Owner, "")) // which catches the voter up
		q.Within(time.Second, func() bool {
			return q.A.Disk.VoterOf(q.Plaza.Group).Header.Position == q.Owner.Disk.VoterOf(q.Plaza.Group).Header.Position
		})
		clearUnaware(q)
		q.Sleep(16 * time.Minute) // so the first write's record is forgotten
		q.Pass(5 * time.Second)
		q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, call.SavedYes)
		if reply := sim.Outcome(q.World, server.Settle); reply.Err == nil || reply.Err.Code != call.RequestExpired {
			q.Failf("a write that was saved before the deploy is given up, and gives %s, %v", reply.Result, reply.Err)
		}
	}, "a frozen node begins an era"),
)
