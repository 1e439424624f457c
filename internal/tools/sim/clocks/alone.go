package clocks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// These are about the time at a site that is cut off.

// goesOnAlone demands that a site takes a put, and serves reads before and after its key's end.
func goesOnAlone(q stage.Square, site *sim.Machine) {
	v := q.At(site, "ann")
	q.Want(q.Try(v, v.Begin("set", sim.Argument{Key: "ann", Lat: 5000})), stage.Local)
	mustShow(q, site, "ann", true)
	q.Pass(8 * time.Second)
	mustShow(q, site, "ann", false)
}

func restartAfter(q stage.Square, site *sim.Machine, stop time.Duration, meanwhile func()) {
	site.CrashKeeping(0)
	meanwhile()
	q.Pass(stop)
	site.Start()
	q.Pass(4 * time.Second)
}

var _ = Stories.Tell(
	stage.OnSquare("a cut-off site's process is down for a while, and goes on by its machine's count", func(q stage.Square) {
		q.KeepsMemory = true
		q.Pass(3 * time.Second)
		defer cutOff(q, q.C)()
		q.Set(q.At(q.C, "bob"), stage.Local)
		restartAfter(q, q.C, 30*time.Second, func() {})
		goesOnAlone(q, q.C)
	}, "a restarted site forgets its time"),

	stage.OnSquare("a cut-off site restarts with a clock that has been set ahead, and takes writes but ends no key", func(q stage.Square) {
		q.KeepsMemory = true
		q.Pass(3 * time.Second)
		defer cutOff(q, q.C)()
		q.Set(q.At(q.C, "bob"), stage.Local)
		restartAfter(q, q.C, 30*time.Second, func() { q.C.Skew += time.Hour })
		q.Set(q.At(q.C, "ann"), stage.Local)
		if seen := q.CallAt(q.C, stage.Invoking(q.Plaza.Group, "all", "{}", "")); seen.Err == nil || seen.Err.Code == call.FunctionError {
			q.Failf("it can't tell whether it was frozen, and a read gives %s, %v", seen.Result, seen.Err)
		}
		q.C.Skew -= time.Hour
	}, "a node that has started knows of no time beyond its floor"),

	stage.OnSquare("a cut-off site hears its peers for a moment, and keeps its time", func(q stage.Square) {
		q.MustWrite(q.At(q.C, "bob"), "set", sim.Argument{Key: "bob", Lat: 20_000}, stage.Yes)
		defer q.Drop(q.C, stage.Anyone)()
		hear := q.Drop(stage.Anyone, q.C)
		q.Pass(20 * time.Second)
		if hear(); !stage.Status(q.C).Isolated || !q.Within(30*time.Second, func() bool { return !stage.Status(q.C).Isolated }) {
			q.Failf("the site hasn't come back in touch")
		}
		defer q.Drop(stage.Anyone, q.C)()
		q.Pass(4 * time.Second)
		goesOnAlone(q, q.C)
	}, "a site that hears a peer forgets its time"),
)
