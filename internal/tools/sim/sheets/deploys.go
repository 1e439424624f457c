package sheets

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// shortenLists has a site's sheets give up their lists at their second write.
func shortenLists(q stage.Square, site *sim.Machine) {
	site.MostListed = 1
	q.RestartCleanly(site)
	q.Pass(2 * time.Second)
	q.OpenSites()
}

// openEmpty goes on with a plaza that nobody has written.
func openEmpty(q stage.Square) stage.Square {
	q.Plaza = q.NewPlaza("new")
	q.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(q.Plaza.Group, call.Causal, done) })
	q.Settle()
	return q
}

// loseSheet demands that c drops its sheet once all is healed, and that a session which has seen it is told.
func loseSheet(q stage.Square, v *sim.Visitor) {
	q.Heal()
	mustDropOneSheet(q)
	mustBeLost(q, v)
}

// twoCodes has one request on a sheet of the old code at c, and on one of the new code at d. It heals them in turn, and the second must lose its sheet.
func twoCodes(oldFirst bool, short func(stage.Square) *sim.Machine) func(stage.Square) {
	return func(q stage.Square) {
		if short != nil {
			shortenLists(q, short(q))
		}
		heals := []func(){cut(q, q.C)}
		deploy(q, 1)
		q.Look(q.At(q.D, ""))
		q.Pass(2 * time.Second)
		heals = append(heals, cut(q, q.D))
		sites, server := []*sim.Machine{q.C, q.D}, q.At(q.C, "")
		twice, replacing := server.Begin("set", sim.Argument{Key: "k"}), []*sim.Move{}
		for _, site := range sites {
			q.Want(arrive(q, twice, site), stage.Local)
			q.Pass(5 * ms)
			replacing = append(replacing, q.Set(q.At(site, ""), stage.Local))
		}
		first := map[bool]int{true: 0, false: 1}[oldFirst]
		heals[first]()
		q.Pass(5 * time.Second)
		mustEndWith(q, map[string]*sim.Move{"k": replacing[first]})
		if stage.Status(sites[1-first]).Counters.SheetsDropped != 1 {
			q.Failf("both codes' runs of one request are saved")
		}
	}
}

// firstWrites cuts c off before a deploy and d after it. Once they have been written, it lets c hand in.
func firstWrites(q stage.Square, release int, write func()) {
	heal := cut(q, q.C)
	q.Demand("deploy", q.PlacesDeployment(release))
	q.Look(q.At(q.D, ""))
	q.Pass(2 * time.Second)
	cut(q, q.D)
	write()
	heal()
	q.Pass(5 * time.Second)
}

// Sheets and changes of code.
var _ = Stories.Tell(
	stage.OnSquare("a sheet outlasts two deploys, and the end of its process", func(q stage.Square) {
		q.KeepsMemory = true
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Local)
		want := map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}
		q.Restart(q.C)
		deploy(q, 1)
		deploy(q, 2)
		mustEndWith(q, want, ann)
		q.Pass(time.Second)
		cut(q, q.D)
		bob := q.At(q.D, "bob")
		want["bob"] = q.Set(bob, stage.Local)
		mustEndWith(q, want, bob)
	}, "a deploy drops every sheet", "a merge takes the code back"),

	stage.OnSquare("a group's first write is on a sheet, and new code writes it too", func(q stage.Square) {
		q = openEmpty(q)
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		first := q.Set(ann, stage.Local)
		deploy(q, 1)
		mustEndWith(q, map[string]*sim.Move{"ann": first}, ann)
	}),

	stage.OnSquare("a group's first write is on a sheet, and code with a migration writes it too", func(q stage.Square) {
		q = openEmpty(q)
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Local)
		deploy(q, sim.MigratingRelease)
		loseSheet(q, ann)
	}, "a sheet passes code of another form"),

	stage.OnSquare("a deploy changes the local keys, and the next changes them back", func(q stage.Square) {
		dropSheet(q, func() {
			deploy(q, sim.OtherPrefixRelease)
			deploy(q, 1)
		})
	}, "a sheet passes another prefix"),

	stage.OnSquare("a deploy changes the local keys, and is taken back before it has written the group", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		own := q.Set(server, stage.Local)
		q.Demand("deploy", q.PlacesDeployment(sim.OtherPrefixRelease))
		deploy(q, 1)
		mustEndWith(q, map[string]*sim.Move{"k": own}, server)
	}),

	stage.OnSquare("a group's first writes are on two codes' sheets, and the old comes first", func(q stage.Square) {
		q = openEmpty(q)
		old, later := q.At(q.C, ""), q.At(q.D, "")
		var want map[string]*sim.Move
		firstWrites(q, 1, func() {
			want = map[string]*sim.Move{"k": q.Set(old, stage.Local), "later": q.MustWrite(later, "set", sim.Argument{Key: "later"}, stage.Local)}
		})
		mustEndWith(q, want, old, later)
		if archive, _ := state.ParseArchive(export(q)); archive.WriterVersion != 2 {
			q.Failf("the group holds what version 2 has written, and names %d as its writer", archive.WriterVersion)
		}
	}),

	stage.OnSquare("a group's first writes are on two codes' sheets, which have one request", func(q stage.Square) {
		q = openEmpty(q)
		later := q.At(q.D, "")
		firstWrites(q, sim.MovedRelease, func() { q.Want(arrive(q, q.Set(later, stage.Local), q.C), stage.Local) })
		q.Heal()
		mustBeLost(q, later)
	}),

	stage.OnSquare("a group's first writes are on two codes' sheets, and the later code migrates", func(q stage.Square) {
		q = openEmpty(q)
		later := q.At(q.D, "bob")
		firstWrites(q, sim.MigratingRelease, func() {
			q.Set(q.At(q.C, "ann"), stage.Local)
			q.Set(later, stage.Local)
		})
		q.Heal()
		mustBeLost(q, later)
	}),

	stage.OnSquare("new code runs a request that is on a sheet", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		replaced := q.Set(server, stage.Local)
		q.Set(server, stage.Local)
		deploy(q, 1)
		q.Want(arrive(q, replaced, q.Owner), stage.Yes)
		loseSheet(q, server)
		mustEndWith(q, map[string]*sim.Move{"k": replaced})
	}, "a sheet passes a clash"),

	stage.OnSquare("new code runs a request that is on a sheet, and forgets it", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		own := q.MustWrite(server, "set", sim.Argument{Key: "k", Lat: 600_000}, stage.Local) // which no floor drops
		deploy(q, sim.MovedRelease)
		q.Want(arrive(q, own, q.Owner), stage.Yes)
		age(q)
		loseSheet(q, server)
	}, "a sheet passes other code though its IDs have expired", "a server's sheet passes for a player's"),

	stage.OnSquare("new code fences off a request that is on a sheet, and writes nothing", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.Owner, "")
		lose(q, server, server.Begin("set", sim.Argument{Key: "k"}), q.C)
		q.Demand("deploy", q.PlacesDeployment(sim.ReadingRelease))
		q.Pass(500 * ms)
		q.Want(sim.Outcome(q.World, server.Settle), 0)
		mustEndWith(q, nil, server)
	}, "other code's fence is no clash", "other code's decisions leave no trace"),

	stage.OnSquare("new code calls off a request that is on a sheet", func(q stage.Square) {
		cut(q, q.C)
		ann, server := q.At(q.C, "ann"), q.At(q.Owner, "")
		want := map[string]*sim.Move{"ann": q.Set(ann, stage.Local), "k": lose(q, server, server.Begin("set", sim.Argument{Key: "k"}), q.C)}
		deploy(q, 1)
		server.StartAfresh("")
		q.Want(sim.Outcome(q.World, server.Settle), 0)
		mustEndWith(q, want, ann)
	}),

	stage.OnSquare("two codes' sheets have one request, and the old comes first", twoCodes(true, nil)),
	stage.OnSquare("two codes' sheets have one request, and the new comes first", twoCodes(false, nil)),
	stage.OnSquare("two codes' sheets have one request, and the second has no list", twoCodes(true, siteD), "a sheet with no list follows one of other code"),
	stage.OnSquare("two codes' sheets have one request, and the first has no list", twoCodes(false, siteD)),

	stage.OnSquare("an ID that no sheet has answered runs after a deploy, however old", func(q stage.Square) {
		cut(q, q.C)
		server, other := q.At(q.C, ""), q.At(q.Owner, "")
		early := other.Begin("set", sim.Argument{Key: "early"})
		server.Skew = 5 * time.Second
		ahead := q.Set(server, stage.Local)
		mustEndWith(q, map[string]*sim.Move{"k": ahead}, server)
		deploy(q, 1)
		q.Want(q.Try(other, early), stage.Yes)
	}),

	stage.OnSquare("a site calls a write off, and its attempt meets code that reads", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		late := lose(q, server, server.Begin("set", sim.Argument{Key: "k"}), nil)
		server.StartAfresh("")
		q.Want(sim.Outcome(q.World, server.Settle), 0)
		server.Entry = q.Owner
		later := q.Set(server, stage.Yes)
		deploy(q, sim.ReadingRelease)
		wantError(q, arrive(q, late, q.Owner), call.StaleID)
		mustEndWith(q, map[string]*sim.Move{"k": later}, server)
	}, "a server's ordered write is raised unasked"),

	stage.OnSquare("a write that a sheet has replaced comes again in a copy of its group", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		replaced, last := q.Set(server, stage.Local), q.Set(server, stage.Local)
		mustEndWith(q, map[string]*sim.Move{"k": last}, server)
		archive := export(q)
		q = openEmpty(q)
		restore(q, archive)
		replaced.Group = q.Plaza.Group
		wantError(q, arrive(q, replaced, q.Owner), call.RequestExpired)
	}, "an archive forgets the IDs of sheets"),

	stage.OnSquare("a site drops a sheet, and its next is saved", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		dropped := q.Set(server, stage.Local)
		deploy(q, 1)
		arrive(q, dropped, q.Owner)
		q.Heal()
		mustDropOneSheet(q)
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		mustEndWith(q, map[string]*sim.Move{"k": dropped, "ann": q.Set(ann, stage.Local)}, ann)
		mustBeLost(q, server)
	}, "a site's next sheet vouches for one that it has dropped"),
)

func siteD(q stage.Square) *sim.Machine { return q.D }
