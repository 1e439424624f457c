package sheets

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// cutLink leaves c with every way to the owner but the direct one, and the owner in its place.
func cutLink(q stage.Square) {
	q.Drop(q.C, q.Owner)
	q.Drop(q.Owner, q.C)
}

// What a site shows.
var _ = Stories.Tell(
	stage.OnSquare("a migration reaches a site whose sheet has its group's first write", func(q stage.Square) {
		q = openEmpty(q)
		q.Drop(q.C, stage.Anyone, wire.Call)
		q.Pass(8 * time.Second)
		ann := q.At(q.C, "ann")
		first := q.Set(ann, stage.Local)
		q.Demand("deploy", q.PlacesDeployment(sim.MigratingRelease))
		q.Pass(5 * time.Second)
		if reply := q.Look(ann); reply.Err != nil || reply.FunctionVersion != 1 {
			q.Failf("version %d reads the sheet of the first, and gives %v", reply.FunctionVersion, reply.Err)
		}
		mustEndWith(q, map[string]*sim.Move{"ann": first}, ann)
	}, "a site prepares a call by its bare copy"),

	stage.OnSquare("a key of a sheet ends, and its site's process too", func(q stage.Square) {
		q.KeepsMemory = true
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.MustWrite(ann, "set", sim.Argument{Key: "ann", Lat: 12_000}, stage.Local)
		q.Pass(20 * time.Second)
		for range 2 {
			q.Restart(q.C)
			q.Pass(3 * time.Second)
			if reply := q.Look(q.At(q.C, "")); len(sim.ValuesOf(reply.Result)) > 0 {
				q.Failf("it shows %s", reply.Result)
			}
		}
	}),

	stage.OnSquare("a cut heals but for the link to the owner", func(q stage.Square) {
		heal := cut(q, q.C)
		ann := q.At(q.C, "ann")
		want := map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}
		cutLink(q)
		heal()
		q.Pass(5 * time.Second)
		want["k"] = q.Set(q.At(q.Owner, ""), stage.Yes)
		mustSee(q, q.At(q.C, ""), want)
		mustEndWith(q, want, ann)
	}, "a site answers alone while it has a sheet"),

	stage.OnSquare("a site with no sheet loses its link to the owner", func(q stage.Square) {
		cutLink(q)
		want := map[string]*sim.Move{"k": q.Set(q.At(q.Owner, ""), stage.Yes)}
		q.Pass(5 * time.Second)
		mustSee(q, q.At(q.C, ""), want)
	}, "a site trusts a copy that gets no updates"),

	stage.OnSquare("a lasting put under an old ID costs nobody else's write", func(q stage.Square) {
		server, ann := q.At(q.C, ""), q.At(q.C, "ann")
		old := server.Begin("set", sim.Argument{Key: "k"})
		q.Pass(10 * ms)
		q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, stage.Yes)
		q.Sleep(14 * time.Minute)
		q.OpenSites()
		cut(q, q.C)
		own := q.Set(ann, stage.Local)
		q.Try(server, old)
		q.Sleep(time.Minute)
		q.Pass(5 * time.Second)
		mustEndWith(q, map[string]*sim.Move{"ann": own}, ann)
	}, "a site takes a lasting put under an old ID"),
)
