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

// hearPeers has a cut-off site hear its peers, until it has noticed. Its own frames must be dropped.
func hearPeers(q stage.Square, site *sim.Machine, hear func()) (again func()) {
	if hear(); !q.Within(30*time.Second, func() bool { return !stage.Status(site).Isolated }) {
		q.Failf("the site hasn't come back in touch")
	}
	again = q.Drop(stage.Anyone, site)
	q.Pass(4 * time.Second)
	return again
}

// longCut draws restarts and one-way heals, perhaps while the time lags. After each, the site must serve.
func longCut(q stage.Square) {
	if q.Chance(0.5) {
		lag(q)
	}
	q.KeepsMemory = true
	q.Pass(3 * time.Second)
	q.MustWrite(q.At(q.C, "bob"), "set", sim.Argument{Key: "bob", Lat: 10_000}, stage.Yes)
	defer q.Drop(q.C, stage.Anyone)()
	hear := q.Drop(stage.Anyone, q.C)
	q.Pass(10 * time.Second)
	for range 3 {
		if q.Chance(0.5) {
			restartAfter(q, q.C, q.UpTo(30*time.Second), func() {})
		} else {
			hear = hearPeers(q, q.C, hear)
		}
		goesOnAlone(q, q.C)
	}
	hear()
}

var _ = Stories.Tell(
	stage.OnSquare("a site serves throughout a long cut, whatever restarts and one-way heals it has", longCut),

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
		defer hearPeers(q, q.C, hear)()
		goesOnAlone(q, q.C)
	}, "a site that hears a peer forgets its time"),
)
