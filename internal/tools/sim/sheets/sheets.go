package sheets

import (
	"cmp"
	"maps"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// cut waits until a site knows that it is cut off.
func cut(q stage.Square, site *sim.Machine) (heal func()) {
	heal = q.Isolate(site)
	q.Pass(4 * time.Second)
	return heal
}

func wantError(q stage.Square, reply call.Reply, code call.Code) {
	if reply.Err == nil || reply.Err.Code != code {
		q.Failf("a call gives %s, %v with saved=%d, and not %s", reply.Result, reply.Err, reply.Saved, code)
	}
}

// lose makes a write whose caller hears nothing. With no entry, its attempt is still on its way.
func lose(q stage.Square, v *sim.Visitor, m *sim.Move, entry *sim.Machine) *sim.Move {
	if v.Unsettled = m; entry != nil {
		arrive(q, m, entry)
	}
	return m
}

func arrive(q stage.Square, m *sim.Move, entry *sim.Machine) call.Reply {
	return q.CallAt(entry, m.Request)
}

// watch gives the place of a reply to come.
func watch(q stage.Square, v *sim.Visitor) *call.Reply {
	shown := new(call.Reply)
	req := call.Request{Group: q.Plaza.Group, Method: "all", Argument: []byte("{}"), Watch: true, After: v.Version, Timeout: 20 * time.Second}
	v.Call(req, func(reply call.Reply) { *shown, v.Version = reply, reply.Version })
	return shown
}

func mustSee(q stage.Square, v *sim.Visitor, want map[string]*sim.Move) {
	reply := q.Look(v)
	if q.Want(reply, 0); !maps.EqualFunc(sim.ValuesOf(reply.Result), want, func(n int, m *sim.Move) bool { return n == m.Number }) {
		q.Failf("%s shows %s", v.Entry.Name, reply.Result)
	}
}

// mustEndWith heals all, and demands that every node then shows these writes, and that the sessions have lost nothing.
func mustEndWith(q stage.Square, want map[string]*sim.Move, sessions ...*sim.Visitor) {
	q.Heal()
	for _, v := range sessions {
		if v.ComeHome(); v.Lost > 0 {
			q.Failf("a session is lost")
		}
	}
	q.Plaza.MustAgree(sessions...)
	mustSee(q, q.At(q.Owner, ""), want)
}

func mustBeLost(q stage.Square, v *sim.Visitor) {
	v.Entry = q.Owner
	q.Await(sim.ProgressWithin, func() string {
		if reply := q.Look(v); reply.Err == nil {
			q.Failf("a session that has lost a write reads %s", reply.Result)
		} else if v.Lost == 0 {
			return "a session isn't told of its loss: " + reply.Err.Error()
		}
		return ""
	})
}

// deploy has the new code write the plaza.
func deploy(q stage.Square, release int) {
	q.Demand("deploy", q.PlacesDeployment(release))
	q.Pass(500 * ms)
	q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, call.SavedYes)
}

// age lets so much time pass that deleted keys' stamps and request records are forgotten.
func age(q stage.Square) {
	q.Sleep(16 * time.Minute)
	q.Pass(5 * time.Second)
	q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, call.SavedYes)
}

func export(q stage.Square) (archive []byte) {
	operate(q, "an export", func(at *node.Node, done func(*call.Error)) {
		at.Export(q.Plaza.Group, func(got []byte, err *call.Error) { archive = got; done(err) })
	})
	return archive
}

func operate(q stage.Square, what string, run func(*node.Node, func(*call.Error))) {
	if err := q.Command(q.Owner, run); err != nil {
		q.Failf("%s fails: %v", what, err)
	}
}

func restore(q stage.Square, archive []byte) {
	q.Plaza.Imported = true
	operate(q, "an import", func(at *node.Node, done func(*call.Error)) { at.Import(q.Plaza.Group, archive, done) })
}

// padSheet makes c's sheet so large that stallOffers can tell it from other frames.
func padSheet(q stage.Square) *sim.Move {
	return q.MustWrite(q.At(q.C, ""), "set", sim.Argument{Key: "pad", Limit: 60 << 10}, stage.Local)
}

func stallOffers(q stage.Square) (end func()) {
	q.Net.Lag = func(from, _ *sim.Machine, size int) time.Duration {
		if from == q.C && size > 60<<10 {
			return time.Hour
		}
		return 0
	}
	return q.Once(func() { q.Net.Lag = nil })
}

// Stamps at the owner.
var _ = Stories.Tell(
	stage.OnSquare("a write with a lower ID is stale, and may be raised", func(q stage.Square) {
		slow, other := q.At(q.Owner, ""), q.At(q.C, "")
		slow.Skew = -5 * time.Second
		last := q.Set(other, stage.Yes)
		stale := slow.Begin("set", sim.Argument{Key: "k"})
		reply := q.Try(slow, stale)
		if wantError(q, reply, call.StaleID); reply.Err.MaybeApplied || reply.Err.StampMs != sim.Epoch.Add(other.LastID).UnixMilli() {
			q.Failf("it gets %+v", reply.Err)
		}
		behind := slow.Begin("clear", sim.Argument{Key: "behind"})
		behind.Order.After = []call.Earlier{{ID: stale.ID, Nonce: 1}}
		wantError(q, q.Try(slow, behind), call.OutOfTurn)
		mustSee(q, slow, map[string]*sim.Move{"k": last})
		raised := slow.Begin("set", sim.Argument{Key: "k"})
		raised.Raise, raised.Portable = true, false
		q.Want(q.Try(slow, raised), stage.Yes)
		mustEndWith(q, map[string]*sim.Move{"k": raised}, slow, other)
	}, "a stale write wins", "a stale write just loses", "a stale write is fenced off"),

	stage.OnSquare("a write that reads beats a sheet's copy of the write that it read", func(q stage.Square) {
		cut(q, q.C)
		first, slow := q.At(q.C, ""), q.At(q.Owner, "")
		arrive(q, q.Set(first, stage.Local), q.Owner)
		slow.Skew = -time.Minute
		q.Look(slow)
		wantError(q, q.Try(slow, slow.Begin("swap", sim.Argument{Key: "k"})), call.StaleID)
		raised := slow.Begin("swap", sim.Argument{Key: "k"})
		raised.Raise = true
		q.Want(q.Try(slow, raised), stage.Yes)
		mustEndWith(q, map[string]*sim.Move{"k": raised}, first, slow)
	}, "a write is not raised", "the last merge wins"),

	stage.OnSquare("a write that reads beats its client's earlier one on a sheet", func(q stage.Square) {
		cut(q, q.C)
		v := q.At(q.C, "")
		q.Set(v, stage.Local)
		v.StartAfresh("")
		v.Entry = q.Owner
		raised := v.Begin("swap", sim.Argument{Key: "k"})
		raised.Raise = true
		q.Want(q.Try(v, raised), stage.Yes)
		mustEndWith(q, map[string]*sim.Move{"k": raised}, v)
	}, "a raised write ignores its own ID"),

	stage.OnSquare("a false ID locks no other player out", func(q stage.Square) {
		liar := q.At(q.Owner, "liar")
		liar.Skew = 9 * time.Second
		q.MustWrite(liar, "set", sim.Argument{Key: "ann", Lat: 600_000}, stage.Yes)
		q.Pass(100 * ms)
		own := q.Set(q.At(q.Owner, "ann"), stage.Yes)
		server := q.At(q.Owner, "")
		server.Skew = time.Hour
		wantError(q, q.Try(server, server.Begin("set", sim.Argument{Key: "ann"})), call.BadRequest)
		mustEndWith(q, map[string]*sim.Move{"ann": own})
	}, "a player stamps any key by its ID", "an ID may be far ahead"),

	stage.OnSquare("a player's late write that reads doesn't replace its next", func(q stage.Square) {
		ann := q.At(q.Owner, "ann")
		late := ann.Begin("swap", stage.OwnKey(ann))
		next := q.Set(ann, stage.Yes)
		wantError(q, arrive(q, late, q.Owner), call.StaleID)
		mustEndWith(q, map[string]*sim.Move{"ann": next}, ann)
	}, "a player's own key is raised"),

	stage.OnSquare("a local key takes no add", func(q stage.Square) {
		wantError(q, q.CallAt(q.Owner, stage.Invoking(q.Plaza.Group, "add", `{"key":"p/n"}`, "")), call.FunctionError)
		q.Want(q.CallAt(q.Owner, stage.Invoking(q.Plaza.Group, "add", `{"key":"n"}`, "")), stage.Yes)
	}),

	stage.OnSquare("a lifetime runs from the ID's date", func(q stage.Square) {
		ann := q.At(q.Owner, "ann")
		ann.Skew = -10 * time.Second
		q.MustWrite(ann, "set", sim.Argument{Key: "ann", Lat: 12_000}, stage.Yes)
		q.Pass(3 * time.Second)
		mustEndWith(q, nil)
	}, "a lifetime runs from the node's clock"),

	stage.OnSquare("a patch beats a sheet's earlier write, and leaves the rest of it", func(q stage.Square) {
		server := q.At(q.Owner, "")
		q.Set(server, stage.Yes)
		cut(q, q.C)
		server.Entry = q.C
		server.StartAfresh("")
		q.Set(server, stage.Local)
		ann := q.At(q.C, "ann")
		kept := q.Set(ann, stage.Local)
		archive, _ := state.ParseArchive(export(q))
		patch, _ := state.EncodePatch(&service.Contents{Keys: []service.Key{}}, archive.Contents(time.Time{}).Version)
		operate(q, "a patch", func(at *node.Node, done func(*call.Error)) {
			at.Patch(q.Plaza.Group, patch, func(_ service.Patched, err *call.Error) { done(err) })
		})
		q.Plaza.NewVisitor("").Begin("clear", sim.Argument{Key: "k"}) // which stands for the patch
		mustEndWith(q, map[string]*sim.Move{"ann": kept}, ann)
	}, "a patch stamps nothing"),

	stage.OnSquare("stamps come back with the time", func(q stage.Square) {
		q.Plaza.Stamped = false
		sim.SetClocks(q.Machines, time.Hour)
		q.Pass(time.Second)
		q.AcceptClocks(q.Machines)
		ann := q.At(q.Owner, "ann")
		ann.Skew = time.Hour
		ahead := ann.Begin("clear", stage.OwnKey(ann))
		ahead.Sent = sim.Epoch.Add(q.Now + time.Hour)
		q.Want(q.Try(ann, ahead), stage.Yes)
		sim.SetClocks(q.Machines, 0)
		q.Pass(time.Second)
		q.AcceptClocks(q.Machines)
		mustEndWith(q, map[string]*sim.Move{"ann": q.MustWrite(q.At(q.Owner, ""), "set", sim.Argument{Key: "ann"}, stage.Yes)})
	}, "a stamp stays ahead after a jump"),
)

// The sheet.
var _ = Stories.Tell(
	stage.OnSquare("players see each other in a cut, and all agree after it", func(q stage.Square) {
		ann, bob, far := q.At(q.C, "ann"), q.At(q.C, "bob"), q.At(q.D, "far")
		q.Set(ann, stage.Yes)
		cut(q, q.C)
		want := map[string]*sim.Move{}
		for range 3 {
			want["ann"], want["bob"] = q.Set(ann, stage.Local), q.Set(bob, stage.Local)
			mustSee(q, ann, want)
			mustSee(q, q.At(q.C, ""), want)
		}
		if want["far"] = q.Set(far, stage.Yes); stage.Status(q.C).Sheets != 1 {
			q.Failf("the site counts %d sheets", stage.Status(q.C).Sheets)
		}
		mustEndWith(q, want, ann, bob, far)
		if again := arrive(q, want["ann"], q.Owner); again.Saved != stage.Yes || again.Node != q.C.Name {
			q.Failf("a repeat gets %+v", again)
		}
	}, "a write that ran in a cut counts as saved", "a sheet goes in by parts", "a sheet leaves no records", "index overlooks pending writes"),

	stage.OnSquare("the first write of a cut is taken back from the owner", func(q stage.Square) {
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Yes)
		q.Isolate(q.C)
		mustEndWith(q, map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}, ann)
	}, "a forwarded write never comes back"),

	stage.OnSquare("a site takes the first write of a group", func(q stage.Square) {
		q.Plaza = q.NewPlaza("new")
		q.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(q.Plaza.Group, call.Causal, done) })
		q.OpenSites()
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		mustEndWith(q, map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}, ann)
	}),

	stage.OnSquare("a site takes only what is portable", func(q stage.Square) {
		cut(q, q.C)
		server, ann := q.At(q.C, ""), q.At(q.C, "ann")
		undated, raised := server.Begin("set", sim.Argument{Key: "k"}), server.Begin("set", sim.Argument{Key: "k"})
		undated.ID, raised.Raise = "not a UUID", true
		for _, m := range []*sim.Move{server.Begin("swap", sim.Argument{Key: "k"}), server.Begin("both", sim.Argument{Key: "k", Item: "other"}), undated, raised} {
			wantError(q, q.Try(server, m), call.NoQuorum)
		}
		for _, arg := range []sim.Argument{{Key: "ann"}, {Key: "ann", Lat: 16 * 60_000}, {Key: "bob", Lat: 1000}, {Key: "ann", Lat: 1000, Limit: 2048}} {
			wantError(q, q.Try(ann, ann.Begin("set", arg)), call.NoQuorum)
		}
		mustEndWith(q, nil, server, ann)
	}, "a write that reads is portable", "a write of several keys is portable"),

	stage.OnSquare("a full sheet takes only writes that don't grow it", func(q stage.Square) {
		cut(q, q.C)
		server, want := q.At(q.C, ""), map[string]*sim.Move{}
		for i := range 5 {
			key := strconv.Itoa(i % 4)
			want[key] = q.MustWrite(server, "set", sim.Argument{Key: key, Limit: 60 << 10}, stage.Local)
		}
		wantError(q, q.Try(server, server.Begin("set", sim.Argument{Key: "more", Limit: 60 << 10})), call.NoQuorum)
		mustEndWith(q, want, server)
	}),

	stage.OnSquare("a session that has seen a sheet waits for it elsewhere", func(q stage.Square) {
		cut(q, q.C)
		ann, bob := q.At(q.C, "ann"), q.At(q.C, "bob")
		first := q.Set(ann, stage.Local)
		q.Look(bob)
		heal := cut(q, q.D)
		bob.Entry = q.D
		wantError(q, q.Try(bob, bob.Begin("set", stage.OwnKey(bob))), call.SessionBehind)
		heal()
		for _, bob.Entry = range []*sim.Machine{q.D, q.Owner} {
			wantError(q, q.Look(bob), call.SessionBehind)
		}
		wantError(q, sim.Outcome(q.World, bob.Flush), call.SessionBehind)
		mustEndWith(q, map[string]*sim.Move{"ann": first}, ann)
	}, "a token's sheets are ignored", "a token omits the sheet", "a local write ignores its token", "a sheet that is out counts as lost"),

	stage.OnSquare("a watch shows a sheet's writes and their ends, and goes on after the cut", func(q stage.Square) {
		ann, watcher := q.At(q.C, "ann"), q.At(q.C, "bob")
		q.Look(watcher)
		mustShow := func(cause func() *sim.Move) {
			shown := watch(q, watcher)
			q.Pass(100 * ms)
			want := cmp.Or(cause(), new(sim.Move)).Number
			if !q.Within(5*time.Second, func() bool { return shown.Result != nil }) || sim.ValuesOf(shown.Result)["ann"] != want {
				q.Failf("the watch shows %s, %v", shown.Result, shown.Err)
			}
		}
		var heal func()
		mustShow(func() *sim.Move { heal = q.Isolate(q.C); return q.Set(ann, stage.Local) })
		mustShow(func() *sim.Move { return q.MustWrite(ann, "set", sim.Argument{Key: "ann", Lat: 2000}, stage.Local) })
		mustShow(func() *sim.Move { return nil })
		var last *sim.Move
		for range 5 {
			q.Look(watcher)
			q.Pass(5 * time.Second) // an end is news for a while
			mustShow(func() *sim.Move { last = q.Set(ann, stage.Local); return last })
		}
		quiet := watch(q, watcher)
		if q.Pass(call.WatchWindow + time.Second); sim.ValuesOf(quiet.Result)["ann"] != last.Number {
			q.Failf("a window with no write ends with %s, %v", quiet.Result, quiet.Err)
		}
		mustShow(func() *sim.Move { heal(); return last })
		mustShow(func() *sim.Move { return q.Set(ann, stage.Yes) })
	}, "a watch that has seen a sheet is held"),

	stage.OnSquare("one of a crowd of watchers has written at a site that is out", func(q stage.Square) {
		heal := cut(q, q.C)
		ann, other := q.At(q.C, "ann"), q.At(q.Owner, "")
		own := q.Set(ann, stage.Local)
		ann.Entry, other.Token = q.Owner, session.WithoutSheets(ann.Token)
		watch(q, other)
		watch(q, other)
		shown := watch(q, ann)
		q.Pass(200 * ms)
		heal()
		if q.Pass(5 * time.Second); sim.ValuesOf(shown.Result)["ann"] != own.Number {
			q.Failf("a watcher misses its own write: %s, %v", shown.Result, shown.Err)
		}
	}, "watchers share whatever their sessions"),

	stage.OnSquare("a site answers only what is on its disk", func(q stage.Square) {
		cut(q, q.C)
		ann, answers := q.At(q.C, "ann"), 0
		free := q.Once(q.C.StallDisk())
		ann.Write(ann.Begin("set", stage.OwnKey(ann)), func(call.Reply) { answers++ })
		q.Pass(100 * ms)
		q.At(q.C, "bob").Read(false, func(call.Reply) { answers++ })
		if q.Pass(300 * ms); answers > 0 {
			q.Failf("a write is shown before it is synced")
		}
		if q.Pass(4 * time.Second); answers < 2 || ann.Unsettled == nil {
			q.Failf("calls outlast their timeouts, or the write is said not to be applied")
		}
		free()
		mustEndWith(q, map[string]*sim.Move{"ann": q.Plaza.Moves[len(q.Plaza.Moves)-1]})
	}, "a site shows an unsynced sheet"),

	stage.OnSquare("a site goes on after its process has ended", func(q stage.Square) {
		q.KeepsMemory = true
		cut(q, q.C)
		ann, bob := q.At(q.C, "ann"), q.At(q.C, "bob")
		want := map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}
		q.Restart(q.C)
		q.Pass(5 * time.Second)
		mustSee(q, ann, want)
		want["bob"] = q.Set(bob, stage.Local)
		mustEndWith(q, want, ann, bob)
	}),

	stage.OnSquare("a site that has only read goes on after its process has ended", func(q stage.Square) {
		q.KeepsMemory = true
		want, reader := map[string]*sim.Move{}, q.At(q.C, "")
		for _, name := range []string{"ann", "bob"} { // the second comes once the node has no other cause to sync
			want[name] = q.Set(q.At(q.Owner, name), stage.Yes)
			q.Look(reader)
			q.Pass(3 * time.Second)
		}
		mustSee(q, reader, want)
		q.Isolate(q.C)
		q.Restart(q.C)
		q.Pass(5 * time.Second)
		mustSee(q, reader, want)
	}, "a site never syncs its copy"),

	stage.OnSquare("a site whose disk may be old answers nothing, and hands its sheet in", func(q stage.Square) {
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		saved := q.Set(ann, stage.Local)
		q.C.CrashKeeping(0)
		q.C.Watermark = env.Watermark{}
		q.C.Start()
		q.Pass(5 * time.Second)
		if reply := q.Look(q.At(q.C, "")); reply.Err == nil {
			q.Failf("it shows %s", reply.Result)
		}
		mustEndWith(q, map[string]*sim.Move{"ann": saved}, ann)
	}, "a copy outlasts an unclean start"),

	stage.OnSquare("a site's volume moves, and an old copy is started on the first machine", func(q stage.Square) {
		q.Remember()
		q.C.Crash()
		first := q.C.Watermark
		q.C.Watermark = env.Watermark{}
		q.C.Start()
		q.Await(sim.RepairWithin, q.Weakness)
		q.OpenSites()
		cut(q, q.C)
		q.Set(q.At(q.C, "ann"), stage.Local)
		old := q.C.Disk.AfterCrash(0)
		q.Set(q.At(q.C, "bob"), stage.Local)
		q.C.CrashKeeping(0)
		q.C.Disk, q.C.Watermark = old, first
		q.C.Start()
		q.Pass(5 * time.Second)
		if reply := q.Look(q.At(q.C, "")); reply.Err == nil {
			q.Failf("it shows %s", reply.Result)
		}
	}, "watermark speaks for a run elsewhere"),

	stage.OnSquare("a sheet comes back shorter, and is cut off again", func(q stage.Square) {
		heal := cut(q, q.C)
		ann, bob := q.At(q.C, "ann"), q.At(q.C, "bob")
		first, pad := q.Set(ann, stage.Local), padSheet(q)
		old := q.C.Disk.AfterCrash(0)
		q.Set(bob, stage.Local)
		q.C.CrashKeeping(0)
		q.C.Disk, q.C.Watermark = old, env.Watermark{}
		q.C.Start()
		// It fetches a copy, but its offers don't get through.
		stall := stallOffers(q)
		heal()
		q.Pass(3 * time.Second)
		q.OpenSites()
		cut(q, q.C)
		eve := q.At(q.C, "eve")
		wantError(q, q.Try(eve, eve.Begin("set", stage.OwnKey(eve))), call.NoQuorum)
		stall()
		q.Heal()
		mustBeLost(q, bob)
		mustEndWith(q, map[string]*sim.Move{"ann": first, "pad": pad}, ann)
	}, "a site adds to a sheet that may be old", "a lost sheet is awaited"),

	stage.OnSquare("a sheet is on a disk that is retired", func(q stage.Square) {
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Local)
		q.C.ReplaceDisk(sim.NewDisk())
		operate(q, "a removal", func(at *node.Node, done func(*call.Error)) { at.SetStanding(q.C.Name, member.Removed, done) })
		mustBeLost(q, ann)
		q.Heal()
		q.Demand("reinstating", func(at *node.Node, done func(*call.Error)) { at.SetStanding(q.C.Name, member.Active, done) })
	}),

	stage.OnSquare("a token names more of a sheet than there is", func(q stage.Square) {
		heal := cut(q, q.C)
		ann, liar := q.At(q.C, "ann"), q.At(q.Owner, "liar")
		pad := padSheet(q)
		q.Set(ann, stage.Local)
		token, _ := session.Parse(ann.Token)
		token.Past.Sheets[0].Count++
		stall := stallOffers(q)
		heal()
		liar.Token = token.String()
		mustBeLost(q, liar)
		q.Isolate(q.C)
		second := q.Set(ann, stage.Local)
		ann.Entry = q.Owner
		wantError(q, q.Look(ann), call.SessionBehind)
		stall()
		mustEndWith(q, map[string]*sim.Move{"ann": second, "pad": pad}, ann)
	}, "a denial counts for later calls"),
)

// Writes that were given up.
var _ = Stories.Tell(
	stage.OnSquare("presence goes on after an update that was lost as the cut began", func(q stage.Square) {
		ann := q.At(q.C, "ann")
		cut(q, q.C)
		lose(q, ann, ann.Begin("set", stage.OwnKey(ann)), q.Owner)
		q.Want(sim.Outcome(q.World, ann.Settle), stage.Local)
		q.Set(ann, stage.Local)
		lose(q, ann, ann.Begin("set", stage.OwnKey(ann)), nil)
		ann.StartAfresh("")
		q.Want(sim.Outcome(q.World, ann.Settle), 0)
		mustEndWith(q, map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}, ann)
	}),

	stage.OnSquare("a site takes nothing behind a given-up write that only the owner runs", func(q stage.Square) {
		server := q.At(q.C, "")
		cut(q, q.C)
		swap := lose(q, server, server.Begin("swap", sim.Argument{Key: "k"}), nil)
		wantError(q, sim.Outcome(q.World, server.Settle), call.NoQuorum)
		next := server.Begin("set", sim.Argument{Key: "k"})
		next.Order.After = []call.Earlier{{ID: swap.ID, Nonce: 1}}
		wantError(q, arrive(q, next, q.C), call.OutOfTurn)
		server.StartAfresh("")
		wantError(q, sim.Outcome(q.World, server.Settle), call.NoQuorum)
		mustEndWith(q, nil, server)
		wantError(q, arrive(q, swap, q.Owner), call.Timeout)
	}, "a site settles a write that only the owner runs"),

	stage.OnSquare("a given-up write is on a sheet", func(q stage.Square) { settleBesideASheet(q, func() {}) }, "a given-up portable write is fenced off"),

	stage.OnSquare("a given-up write is on a sheet, and its ID expires", func(q stage.Square) {
		settleBesideASheet(q, func() {
			q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, stage.Yes)
			q.Sleep(11 * time.Minute)
			q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, stage.Yes)
		})
	}, "a given-up write is settled by its age"),
)

// settleBesideASheet demands that a write which a cut-off site has taken unheard shows no later than its client's next.
func settleBesideASheet(q stage.Square, meanwhile func()) {
	cut(q, q.C)
	server := q.At(q.Owner, "")
	first := lose(q, server, server.Begin("set", sim.Argument{Key: "k"}), q.C)
	meanwhile()
	sim.Outcome(q.World, server.Settle)
	want := map[string]*sim.Move{"k": first, "next": q.MustWrite(server, "set", sim.Argument{Key: "next"}, stage.Yes)}
	mustSee(q, server, want)
	mustEndWith(q, want, server)
}

// Barriers, and forgetting.
var _ = Stories.Tell(
	stage.OnSquare("a migration waits for no site, and drops its sheet", func(q stage.Square) {
		dropSheet(q, func() {
			q.Demand("deploy", q.PlacesDeployment(sim.MigratingRelease))
			q.Pass(500 * ms)
			mustSee(q, q.At(q.Owner, ""), nil)
		})
	}, "a sheet passes a barrier", "a site keeps a sheet that doesn't fit"),

	stage.OnSquare("an export and an import wait for no site, and the import drops its sheet", func(q stage.Square) {
		dropSheet(q, func() { restore(q, export(q)) })
	}),

	stage.OnSquare("a delete waits for no site, and drops its sheet", func(q stage.Square) {
		heal := cut(q, q.C)
		ann := q.At(q.C, "ann")
		q.Set(ann, stage.Local)
		operate(q, "a delete", func(at *node.Node, done func(*call.Error)) { at.Delete(q.Plaza.Group, done) })
		heal()
		mustDropOneSheet(q)
		wantError(q, q.Look(ann), call.NotFound)
	}),

	stage.OnSquare("an import undoes a sheet that was merged", func(q stage.Square) {
		heal := cut(q, q.C)
		ann := q.At(q.C, "ann")
		merged := q.Set(ann, stage.Local)
		archive := export(q)
		heal()
		mustEndWith(q, map[string]*sim.Move{"ann": merged})
		restore(q, archive)
		mustBeLost(q, ann)
	}, "an import keeps the sessions of merged sheets"),

	stage.OnSquare("an import brings back a sheet as far as it was merged", func(q stage.Square) {
		heal := cut(q, q.C)
		ann, bob := q.At(q.C, "ann"), q.At(q.C, "bob")
		want := map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}
		heal()
		mustEndWith(q, want)
		archive := export(q)
		cut(q, q.C)
		q.Set(bob, stage.Local)
		q.Heal()
		q.Plaza.MustAgree()
		restore(q, archive)
		mustBeLost(q, bob)
		mustEndWith(q, want, ann)
	}, "a restore loses every sheet's sessions"),

	stage.OnSquare("a write that a sheet has replaced comes again after a deploy", func(q stage.Square) {
		cut(q, q.C)
		server := q.At(q.C, "")
		replaced, last := q.Set(server, stage.Local), q.Set(server, stage.Local)
		mustEndWith(q, map[string]*sim.Move{"k": last}, server)
		deploy(q, sim.MovedRelease)
		wantError(q, arrive(q, replaced, q.Owner), call.RequestExpired)
	}, "a merge notes no replaced write"),

	stage.OnSquare("a write that a sheet with no list has replaced comes again after a deploy", func(q stage.Square) {
		shortenLists(q, q.C)
		cut(q, q.C)
		server := q.At(q.C, "")
		replaced, last := q.Set(server, stage.Local), q.Set(server, stage.Local)
		mustEndWith(q, map[string]*sim.Move{"k": last}, server)
		deploy(q, sim.MovedRelease)
		wantError(q, arrive(q, replaced, q.Owner), call.RequestExpired)
	}, "an era leaves the IDs of sheets unexpired"),

	stage.OnSquare("a player's write that a sheet has replaced comes again after a deploy, beside as old ones that never ran", func(q stage.Square) {
		shortenLists(q, q.C)
		cut(q, q.C)
		ann, bob, server := q.At(q.C, "ann"), q.At(q.Owner, "bob"), q.At(q.Owner, "")
		bobs, otherMethod := bob.Begin("set", stage.OwnKey(bob)), server.Begin("clear", sim.Argument{Key: "second"})
		q.Pass(10 * ms)
		replaced, last := q.Set(ann, stage.Local), q.Set(ann, stage.Local)
		mustEndWith(q, map[string]*sim.Move{"ann": last}, ann)
		deploy(q, sim.MovedRelease)
		wantError(q, arrive(q, replaced, q.Owner), call.RequestExpired)
		q.Want(q.Try(bob, bobs), call.SavedYes)
		q.Want(q.Try(server, otherMethod), call.SavedYes)
	}, "a player's replaced write runs again in a later era"),

	stage.OnSquare("a write that a sheet has replaced comes again as the first after a deploy", func(q stage.Square) {
		shortenLists(q, q.C)
		cut(q, q.C)
		v := q.At(q.C, sim.Pick(q.Rand, "", "ann"))
		replaced, last := q.Set(v, stage.Local), q.Set(v, stage.Local)
		mustEndWith(q, map[string]*sim.Move{stage.OwnKey(v).Key: last}, v)
		q.Demand("deploy", q.PlacesDeployment(sim.MovedRelease))
		q.Pass(500 * ms)
		wantError(q, arrive(q, replaced, q.Owner), call.RequestExpired)
	}, "an era's first write is judged by the last era"),

	stage.OnSquare("a write that a site has settled as stale comes again after a deploy", func(q stage.Square) {
		server, other := q.At(q.C, ""), q.At(q.Owner, "")
		stale := lose(q, server, server.Begin("set", sim.Argument{Key: "k"}), nil)
		q.Pass(10 * ms)
		last := q.Set(other, stage.Yes)
		q.OpenSites()
		cut(q, q.C)
		q.Want(sim.Outcome(q.World, server.Settle), stage.Local)
		mustEndWith(q, map[string]*sim.Move{"k": last}, server)
		deploy(q, sim.MovedRelease)
		wantError(q, arrive(q, stale, q.Owner), call.RequestExpired)
	}, "a sheet omits an ID that it settled as stale"),

	stage.OnSquare("a saved write is given up, and settled long after a deploy", func(q stage.Square) {
		server := q.At(q.Owner, "")
		saved := lose(q, server, server.Begin("set", sim.Argument{Key: "k"}), q.Owner)
		deploy(q, sim.MovedRelease)
		age(q)
		wantError(q, sim.Outcome(q.World, server.Settle), call.RequestExpired)
		mustEndWith(q, map[string]*sim.Move{"k": saved}, server)
	}, "an ID from an earlier era runs again"),

	stage.OnSquare("a deleted key beats a sheet's earlier put, a quarter of an hour less a minute later", func(q stage.Square) {
		server := putThenDelete(q)
		q.Sleep(14 * time.Minute)
		mustEndWith(q, nil, server)
	}, "a stamp is forgotten early"),

	stage.OnSquare("a server's put outlasts the stamp of a later delete", func(q stage.Square) {
		server := putThenDelete(q)
		age(q)
		q.Heal()
		mustBeLost(q, server)
		mustEndWith(q, nil)
	}, "an absent key has no floor", "an old put is dropped alone"),

	stage.OnSquare("players bear a cut that outlasts stamps", func(q stage.Square) {
		cut(q, q.C)
		ann, bob := q.At(q.C, "ann"), q.At(q.C, "bob")
		q.Set(ann, stage.Local)
		q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "first"}, stage.Yes)
		age(q)
		mustEndWith(q, map[string]*sim.Move{"bob": q.Set(bob, stage.Local)}, ann, bob)
	}, "a brief put below the floor drops its sheet"),
)

func dropSheet(q stage.Square, barrier func()) {
	heal := cut(q, q.C)
	ann := q.At(q.C, "ann")
	q.Set(ann, stage.Local)
	barrier()
	mustBeLost(q, ann)
	heal()
	mustDropOneSheet(q)
	mustEndWith(q, nil)
}

func mustDropOneSheet(q stage.Square) {
	q.Await(sim.ProgressWithin, func() string {
		if status := stage.Status(q.C); status.Sheets > 0 || status.Counters.SheetsDropped != 1 {
			return "the site doesn't drop its sheet"
		}
		return ""
	})
}

func putThenDelete(q stage.Square) *sim.Visitor {
	cut(q, q.C)
	server := q.At(q.C, "")
	q.Set(server, stage.Local)
	q.MustWrite(q.At(q.Owner, ""), "clear", sim.Argument{Key: "k"}, stage.Yes)
	return server
}
