package sim

import (
	"cmp"
	"maps"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/session"
)

func TestSeedsWithSheets(t *testing.T) {
	t.Parallel()
	summary := sweep(t, SheetsFrom, *seeds/5)
	for _, name := range []string{"local writes", "stale IDs", "writes settled", "sessions given up", "sessions lost with a sheet"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}

// square is a stage with a plaza on owner, a and b. It has sites at c and d.
type square struct {
	*stage
	plaza *plaza
}

func (s *stage) square() square {
	s.demand("deploy", s.placesDeployment(0))
	q := square{s, s.newPlaza("square")}
	q.mustWrite(q.at(s.owner, ""), "clear", argument{Key: "first"}, call.SavedYes)
	own := s.g
	s.g = &group{Group: q.plaza.Group, level: call.Causal}
	s.settleOn(s.owner, s.a, s.b)
	s.g = own
	q.openSites()
	return q
}

func (q square) openSites() {
	for range 2 {
		q.look(q.at(q.c, ""))
		q.look(q.at(q.d, ""))
		q.pass(300 * ms)
	}
}

func (q square) at(entry *machine, player string) *visitor {
	v := q.plaza.newVisitor(player)
	v.entry = entry
	return v
}

// cut waits until a site knows that it is cut off.
func (q square) cut(site *machine) (heal func()) {
	heal = q.isolate(site)
	q.pass(4 * time.Second)
	return heal
}

func (q square) try(v *visitor, m *move) call.Reply {
	return outcome(q.world, func(then func(call.Reply)) { v.write(m, then) })
}

func (q square) want(reply call.Reply, saved call.Saved) {
	if reply.Err != nil || reply.Saved != saved {
		q.failf("a call gives %v with saved=%d, and not %d", reply.Err, reply.Saved, saved)
	}
}

func (q square) wantError(reply call.Reply, code call.Code) {
	if reply.Err == nil || reply.Err.Code != code {
		q.failf("a call gives %s, %v with saved=%d, and not %s", reply.Result, reply.Err, reply.Saved, code)
	}
}

func (q square) mustWrite(v *visitor, method string, arg argument, saved call.Saved) *move {
	m := v.begin(method, arg)
	q.want(q.try(v, m), saved)
	return m
}

// set writes a visitor's own key, or else k.
func (q square) set(v *visitor, saved call.Saved) *move {
	return q.mustWrite(v, "set", ownKey(v), saved)
}

func ownKey(v *visitor) argument {
	if v.caller.ID == "" {
		return argument{Key: "k"}
	}
	return argument{Key: v.caller.ID, Lat: 600_000}
}

// lose makes a write whose caller hears nothing. With no entry, its attempt is still on its way.
func (q square) lose(v *visitor, m *move, entry *machine) *move {
	if v.unsettled = m; entry != nil {
		q.arrive(m, entry)
	}
	return m
}

func (q square) arrive(m *move, entry *machine) call.Reply { return q.callAt(entry, m.Request) }

func (q square) look(v *visitor) call.Reply {
	return outcome(q.world, func(then func(call.Reply)) { v.read(false, then) })
}

// watch gives the place of a reply to come.
func (q square) watch(v *visitor) *call.Reply {
	shown := new(call.Reply)
	req := call.Request{Group: q.plaza.Group, Method: "all", Argument: []byte("{}"), Watch: true, After: v.version, Timeout: 20 * time.Second}
	v.call(req, func(reply call.Reply) { *shown, v.version = reply, reply.Version })
	return shown
}

func (q square) mustSee(v *visitor, want map[string]*move) {
	reply := q.look(v)
	if q.want(reply, 0); !maps.EqualFunc(valuesOf(reply.Result), want, func(n int, m *move) bool { return n == m.number }) {
		q.failf("%s shows %s", v.entry.Name, reply.Result)
	}
}

// mustEndWith heals all, and demands that every node then shows these writes, and that the sessions have lost nothing.
func (q square) mustEndWith(want map[string]*move, sessions ...*visitor) {
	q.heal()
	for _, v := range sessions {
		if v.comeHome(); v.lost > 0 {
			q.failf("a session is lost")
		}
	}
	q.plaza.mustAgree(sessions...)
	q.mustSee(q.at(q.owner, ""), want)
}

func (q square) mustBeLost(v *visitor) {
	v.entry = q.owner
	q.await(progressWithin, func() string {
		if reply := q.look(v); reply.Err == nil {
			q.failf("a session that has lost a write reads %s", reply.Result)
		} else if v.lost == 0 {
			return "a session isn't told of its loss: " + reply.Err.Error()
		}
		return ""
	})
}

// deploy has the new code write the plaza.
func (q square) deploy(release int) {
	q.demand("deploy", q.placesDeployment(release))
	q.pass(500 * ms)
	q.mustWrite(q.at(q.owner, ""), "clear", argument{Key: "first"}, call.SavedYes)
}

// age lets so much time pass that deleted keys' stamps and request records are forgotten.
func (q square) age() {
	q.sleep(16 * time.Minute)
	q.pass(5 * time.Second)
	q.mustWrite(q.at(q.owner, ""), "clear", argument{Key: "first"}, call.SavedYes)
}

func (q square) export() (archive []byte) {
	q.operate("an export", func(at *node.Node, done func(*call.Error)) {
		at.Export(q.plaza.Group, func(got []byte, err *call.Error) { archive = got; done(err) })
	})
	return archive
}

func (q square) operate(what string, run func(*node.Node, func(*call.Error))) {
	if err := q.command(q.owner, run); err != nil {
		q.failf("%s fails: %v", what, err)
	}
}

func (q square) restore(archive []byte) {
	q.plaza.imported = true
	q.operate("an import", func(at *node.Node, done func(*call.Error)) { at.Import(q.plaza.Group, archive, done) })
}

// padSheet makes c's sheet so large that stallOffers can tell it from other frames.
func (q square) padSheet() *move {
	return q.mustWrite(q.at(q.c, ""), "set", argument{Key: "pad", Limit: 60 << 10}, local)
}

func (q square) stallOffers() (end func()) {
	q.net.lag = func(from, _ *machine, size int) time.Duration {
		if from == q.c && size > 60<<10 {
			return time.Hour
		}
		return 0
	}
	return q.once(func() { q.net.lag = nil })
}

func onSquare(name string, play func(square), catches ...string) story {
	return story{name, causal, func(s *stage) { play(s.square()) }, catches}
}

const local, yes = call.SavedLocal, call.SavedYes

// Stamps at the owner.
var _ = sheetsStories.tell(
	onSquare("a write with a lower ID is stale, and may be raised", func(q square) {
		slow, other := q.at(q.owner, ""), q.at(q.c, "")
		slow.skew = -5 * time.Second
		last := q.set(other, yes)
		stale := slow.begin("set", argument{Key: "k"})
		reply := q.try(slow, stale)
		if q.wantError(reply, call.StaleID); reply.Err.MaybeApplied || reply.Err.StampMs != epoch.Add(other.lastID).UnixMilli() {
			q.failf("it gets %+v", reply.Err)
		}
		behind := slow.begin("clear", argument{Key: "behind"})
		behind.Order.After = []call.Earlier{{ID: stale.ID, Nonce: 1}}
		q.wantError(q.try(slow, behind), call.OutOfTurn)
		q.mustSee(slow, map[string]*move{"k": last})
		raised := slow.begin("set", argument{Key: "k"})
		raised.Raise, raised.portable = true, false
		q.want(q.try(slow, raised), yes)
		q.mustEndWith(map[string]*move{"k": raised}, slow, other)
	}, "a stale write wins", "a stale write just loses", "a stale write is fenced off"),

	onSquare("a write that reads beats a sheet's copy of the write that it read", func(q square) {
		q.cut(q.c)
		first, slow := q.at(q.c, ""), q.at(q.owner, "")
		q.arrive(q.set(first, local), q.owner)
		slow.skew = -time.Minute
		q.look(slow)
		q.mustEndWith(map[string]*move{"k": q.mustWrite(slow, "swap", argument{Key: "k"}, yes)}, first, slow)
	}, "a write is not raised", "the last merge wins"),

	onSquare("a write that reads beats its client's earlier one on a sheet", func(q square) {
		q.cut(q.c)
		v := q.at(q.c, "")
		q.set(v, local)
		v.startAfresh("")
		v.entry = q.owner
		q.mustEndWith(map[string]*move{"k": q.mustWrite(v, "swap", argument{Key: "k"}, yes)}, v)
	}, "a raised write ignores its own ID"),

	onSquare("a false ID locks no other player out", func(q square) {
		liar := q.at(q.owner, "liar")
		liar.skew = 9 * time.Second
		q.mustWrite(liar, "set", argument{Key: "ann", Lat: 600_000}, yes)
		q.pass(100 * ms)
		own := q.set(q.at(q.owner, "ann"), yes)
		server := q.at(q.owner, "")
		server.skew = time.Hour
		q.wantError(q.try(server, server.begin("set", argument{Key: "ann"})), call.BadRequest)
		q.mustEndWith(map[string]*move{"ann": own})
	}, "a player stamps any key by its ID", "an ID may be far ahead"),

	onSquare("a player's late write that reads doesn't replace its next", func(q square) {
		ann := q.at(q.owner, "ann")
		late := ann.begin("swap", ownKey(ann))
		next := q.set(ann, yes)
		q.wantError(q.arrive(late, q.owner), call.StaleID)
		q.mustEndWith(map[string]*move{"ann": next}, ann)
	}, "a player's own key is raised"),

	onSquare("a local key takes no add", func(q square) {
		q.wantError(q.callAt(q.owner, invoking(q.plaza.Group, "add", `{"key":"p/n"}`, "")), call.FunctionError)
		q.want(q.callAt(q.owner, invoking(q.plaza.Group, "add", `{"key":"n"}`, "")), yes)
	}),

	onSquare("a lifetime runs from the ID's date", func(q square) {
		ann := q.at(q.owner, "ann")
		ann.skew = -10 * time.Second
		q.mustWrite(ann, "set", argument{Key: "ann", Lat: 12_000}, yes)
		q.pass(3 * time.Second)
		q.mustEndWith(nil)
	}, "a lifetime runs from the node's clock"),

	onSquare("a patch beats a sheet's earlier write, and leaves the rest of it", func(q square) {
		server := q.at(q.owner, "")
		q.set(server, yes)
		q.cut(q.c)
		server.entry = q.c
		server.startAfresh("")
		q.set(server, local)
		ann := q.at(q.c, "ann")
		kept := q.set(ann, local)
		archive, _ := state.ParseArchive(q.export())
		patch, _ := state.EncodePatch(&service.Contents{Keys: []service.Key{}}, archive.Contents(time.Time{}).Version)
		q.operate("a patch", func(at *node.Node, done func(*call.Error)) {
			at.Patch(q.plaza.Group, patch, func(_ service.Patched, err *call.Error) { done(err) })
		})
		q.plaza.newVisitor("").begin("clear", argument{Key: "k"}) // which stands for the patch
		q.mustEndWith(map[string]*move{"ann": kept}, ann)
	}, "a patch stamps nothing"),

	onSquare("stamps come back with the time", func(q square) {
		q.plaza.stamped = false
		setClocks(q.machines, time.Hour)
		q.pass(time.Second)
		q.acceptClocks(q.machines)
		ann := q.at(q.owner, "ann")
		ann.skew = time.Hour
		ahead := ann.begin("clear", ownKey(ann))
		ahead.Sent = epoch.Add(q.now + time.Hour)
		q.want(q.try(ann, ahead), yes)
		setClocks(q.machines, 0)
		q.pass(time.Second)
		q.acceptClocks(q.machines)
		q.mustEndWith(map[string]*move{"ann": q.mustWrite(q.at(q.owner, ""), "set", argument{Key: "ann"}, yes)})
	}, "a stamp stays ahead after a jump"),
)

// The sheet.
var _ = sheetsStories.tell(
	onSquare("players see each other in a cut, and all agree after it", func(q square) {
		ann, bob, far := q.at(q.c, "ann"), q.at(q.c, "bob"), q.at(q.d, "far")
		q.set(ann, yes)
		q.cut(q.c)
		want := map[string]*move{}
		for range 3 {
			want["ann"], want["bob"] = q.set(ann, local), q.set(bob, local)
			q.mustSee(ann, want)
			q.mustSee(q.at(q.c, ""), want)
		}
		if want["far"] = q.set(far, yes); q.c.status().Sheets != 1 {
			q.failf("the site counts %d sheets", q.c.status().Sheets)
		}
		q.mustEndWith(want, ann, bob, far)
		if again := q.arrive(want["ann"], q.owner); again.Saved != yes || again.Node != q.c.Name {
			q.failf("a repeat gets %+v", again)
		}
	}, "a write that ran in a cut counts as saved", "a sheet goes in by parts", "a sheet leaves no records", "index overlooks pending writes"),

	onSquare("the first write of a cut is taken back from the owner", func(q square) {
		ann := q.at(q.c, "ann")
		q.set(ann, yes)
		q.isolate(q.c)
		q.mustEndWith(map[string]*move{"ann": q.set(ann, local)}, ann)
	}, "a forwarded write never comes back"),

	onSquare("a site takes the first write of a group", func(q square) {
		q.plaza = q.newPlaza("new")
		q.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(q.plaza.Group, call.Causal, done) })
		q.openSites()
		q.cut(q.c)
		ann := q.at(q.c, "ann")
		q.mustEndWith(map[string]*move{"ann": q.set(ann, local)}, ann)
	}),

	onSquare("a site takes only what is portable", func(q square) {
		q.cut(q.c)
		server, ann := q.at(q.c, ""), q.at(q.c, "ann")
		undated, raised := server.begin("set", argument{Key: "k"}), server.begin("set", argument{Key: "k"})
		undated.ID, raised.Raise = "not a UUID", true
		for _, m := range []*move{server.begin("swap", argument{Key: "k"}), server.begin("both", argument{Key: "k", Item: "other"}), undated, raised} {
			q.wantError(q.try(server, m), call.NoQuorum)
		}
		for _, arg := range []argument{{Key: "ann"}, {Key: "ann", Lat: 16 * 60_000}, {Key: "bob", Lat: 1000}, {Key: "ann", Lat: 1000, Limit: 2048}} {
			q.wantError(q.try(ann, ann.begin("set", arg)), call.NoQuorum)
		}
		q.mustEndWith(nil, server, ann)
	}, "a write that reads is portable", "a write of several keys is portable"),

	onSquare("a full sheet takes only writes that don't grow it", func(q square) {
		q.cut(q.c)
		server, want := q.at(q.c, ""), map[string]*move{}
		for i := range 5 {
			key := strconv.Itoa(i % 4)
			want[key] = q.mustWrite(server, "set", argument{Key: key, Limit: 60 << 10}, local)
		}
		q.wantError(q.try(server, server.begin("set", argument{Key: "more", Limit: 60 << 10})), call.NoQuorum)
		q.mustEndWith(want, server)
	}),

	onSquare("a session that has seen a sheet waits for it elsewhere", func(q square) {
		q.cut(q.c)
		ann, bob := q.at(q.c, "ann"), q.at(q.c, "bob")
		first := q.set(ann, local)
		q.look(bob)
		heal := q.cut(q.d)
		bob.entry = q.d
		q.wantError(q.try(bob, bob.begin("set", ownKey(bob))), call.SessionBehind)
		heal()
		for _, bob.entry = range []*machine{q.d, q.owner} {
			q.wantError(q.look(bob), call.SessionBehind)
		}
		q.wantError(outcome(q.world, bob.flush), call.SessionBehind)
		q.mustEndWith(map[string]*move{"ann": first}, ann)
	}, "a token's sheets are ignored", "a token omits the sheet", "a local write ignores its token", "a sheet that is out counts as lost"),

	onSquare("a watch shows a sheet's writes and their ends, and goes on after the cut", func(q square) {
		ann, watcher := q.at(q.c, "ann"), q.at(q.c, "bob")
		q.look(watcher)
		mustShow := func(cause func() *move) {
			shown := q.watch(watcher)
			q.pass(100 * ms)
			want := cmp.Or(cause(), new(move)).number
			if !q.within(5*time.Second, func() bool { return shown.Result != nil }) || valuesOf(shown.Result)["ann"] != want {
				q.failf("the watch shows %s, %v", shown.Result, shown.Err)
			}
		}
		var heal func()
		mustShow(func() *move { heal = q.isolate(q.c); return q.set(ann, local) })
		mustShow(func() *move { return q.mustWrite(ann, "set", argument{Key: "ann", Lat: 2000}, local) })
		mustShow(func() *move { return nil })
		var last *move
		for range 5 {
			q.look(watcher)
			q.pass(5 * time.Second) // an end is news for a while
			mustShow(func() *move { last = q.set(ann, local); return last })
		}
		quiet := q.watch(watcher)
		if q.pass(call.WatchWindow + time.Second); valuesOf(quiet.Result)["ann"] != last.number {
			q.failf("a window with no write ends with %s, %v", quiet.Result, quiet.Err)
		}
		mustShow(func() *move { heal(); return last })
		mustShow(func() *move { return q.set(ann, yes) })
	}, "a watch that has seen a sheet is held"),

	onSquare("one of a crowd of watchers has written at a site that is out", func(q square) {
		heal := q.cut(q.c)
		ann, other := q.at(q.c, "ann"), q.at(q.owner, "")
		own := q.set(ann, local)
		ann.entry, other.token = q.owner, session.WithoutSheets(ann.token)
		q.watch(other)
		q.watch(other)
		shown := q.watch(ann)
		q.pass(200 * ms)
		heal()
		if q.pass(5 * time.Second); valuesOf(shown.Result)["ann"] != own.number {
			q.failf("a watcher misses its own write: %s, %v", shown.Result, shown.Err)
		}
	}, "watchers share whatever their sessions"),

	onSquare("a site answers only what is on its disk", func(q square) {
		q.cut(q.c)
		ann, answers := q.at(q.c, "ann"), 0
		free := q.once(q.c.stallDisk())
		ann.write(ann.begin("set", ownKey(ann)), func(call.Reply) { answers++ })
		q.pass(100 * ms)
		q.at(q.c, "bob").read(false, func(call.Reply) { answers++ })
		if q.pass(300 * ms); answers > 0 {
			q.failf("a write is shown before it is synced")
		}
		if q.pass(4 * time.Second); answers < 2 || ann.unsettled == nil {
			q.failf("calls outlast their timeouts, or the write is said not to be applied")
		}
		free()
		q.mustEndWith(map[string]*move{"ann": q.plaza.moves[len(q.plaza.moves)-1]})
	}, "a site shows an unsynced sheet"),

	onSquare("a site goes on after its process has ended", func(q square) {
		q.keepsMemory = true
		q.cut(q.c)
		ann, bob := q.at(q.c, "ann"), q.at(q.c, "bob")
		want := map[string]*move{"ann": q.set(ann, local)}
		q.restart(q.c)
		q.pass(5 * time.Second)
		q.mustSee(ann, want)
		want["bob"] = q.set(bob, local)
		q.mustEndWith(want, ann, bob)
	}),

	onSquare("a site whose disk may be old answers nothing, and hands its sheet in", func(q square) {
		q.cut(q.c)
		ann := q.at(q.c, "ann")
		saved := q.set(ann, local)
		q.c.crashKeeping(0)
		q.c.watermark = env.Watermark{}
		q.c.start()
		q.pass(5 * time.Second)
		if reply := q.look(q.at(q.c, "")); reply.Err == nil {
			q.failf("it shows %s", reply.Result)
		}
		q.mustEndWith(map[string]*move{"ann": saved}, ann)
	}, "a copy outlasts an unclean start"),

	onSquare("a site's volume moves, and an old copy is started on the first machine", func(q square) {
		q.remember()
		q.c.crash()
		first := q.c.watermark
		q.c.watermark = env.Watermark{}
		q.c.start()
		q.await(repairWithin, q.weakness)
		q.openSites()
		q.cut(q.c)
		q.set(q.at(q.c, "ann"), local)
		old := q.c.disk.afterCrash(0)
		q.set(q.at(q.c, "bob"), local)
		q.c.crashKeeping(0)
		q.c.disk, q.c.watermark = old, first
		q.c.start()
		q.pass(5 * time.Second)
		if reply := q.look(q.at(q.c, "")); reply.Err == nil {
			q.failf("it shows %s", reply.Result)
		}
	}, "watermark speaks for a run elsewhere"),

	onSquare("a sheet comes back shorter, and is cut off again", func(q square) {
		heal := q.cut(q.c)
		ann, bob := q.at(q.c, "ann"), q.at(q.c, "bob")
		first, pad := q.set(ann, local), q.padSheet()
		old := q.c.disk.afterCrash(0)
		q.set(bob, local)
		q.c.crashKeeping(0)
		q.c.disk, q.c.watermark = old, env.Watermark{}
		q.c.start()
		// It fetches a copy, but its offers don't get through.
		stall := q.stallOffers()
		heal()
		q.pass(3 * time.Second)
		q.openSites()
		q.cut(q.c)
		eve := q.at(q.c, "eve")
		q.wantError(q.try(eve, eve.begin("set", ownKey(eve))), call.NoQuorum)
		stall()
		q.heal()
		q.mustBeLost(bob)
		q.mustEndWith(map[string]*move{"ann": first, "pad": pad}, ann)
	}, "a site adds to a sheet that may be old", "a lost sheet is awaited"),

	onSquare("a sheet is on a disk that is retired", func(q square) {
		q.cut(q.c)
		ann := q.at(q.c, "ann")
		q.set(ann, local)
		q.c.replaceDisk(newDisk())
		q.operate("a removal", func(at *node.Node, done func(*call.Error)) { at.SetStanding(q.c.Name, member.Removed, done) })
		q.mustBeLost(ann)
		q.heal()
		q.demand("reinstating", func(at *node.Node, done func(*call.Error)) { at.SetStanding(q.c.Name, member.Active, done) })
	}),

	onSquare("a token names more of a sheet than there is", func(q square) {
		heal := q.cut(q.c)
		ann, liar := q.at(q.c, "ann"), q.at(q.owner, "liar")
		pad := q.padSheet()
		q.set(ann, local)
		token, _ := session.Parse(ann.token)
		token.Past.Sheets[0].Count++
		stall := q.stallOffers()
		heal()
		liar.token = token.String()
		q.mustBeLost(liar)
		q.isolate(q.c)
		second := q.set(ann, local)
		ann.entry = q.owner
		q.wantError(q.look(ann), call.SessionBehind)
		stall()
		q.mustEndWith(map[string]*move{"ann": second, "pad": pad}, ann)
	}, "a denial counts for later calls"),
)

// Writes that were given up.
var _ = sheetsStories.tell(
	onSquare("presence goes on after an update that was lost as the cut began", func(q square) {
		ann := q.at(q.c, "ann")
		q.cut(q.c)
		q.lose(ann, ann.begin("set", ownKey(ann)), q.owner)
		q.want(outcome(q.world, ann.settle), local)
		q.set(ann, local)
		q.lose(ann, ann.begin("set", ownKey(ann)), nil)
		ann.startAfresh("")
		q.want(outcome(q.world, ann.settle), 0)
		q.mustEndWith(map[string]*move{"ann": q.set(ann, local)}, ann)
	}),

	onSquare("a site takes nothing behind a given-up write that only the owner runs", func(q square) {
		server := q.at(q.c, "")
		q.cut(q.c)
		swap := q.lose(server, server.begin("swap", argument{Key: "k"}), nil)
		q.wantError(outcome(q.world, server.settle), call.NoQuorum)
		next := server.begin("set", argument{Key: "k"})
		next.Order.After = []call.Earlier{{ID: swap.ID, Nonce: 1}}
		q.wantError(q.arrive(next, q.c), call.OutOfTurn)
		server.startAfresh("")
		q.wantError(outcome(q.world, server.settle), call.NoQuorum)
		q.mustEndWith(nil, server)
		q.wantError(q.arrive(swap, q.owner), call.Timeout)
	}, "a site settles a write that only the owner runs"),

	onSquare("a given-up write is on a sheet", func(q square) { settleBesideASheet(q, func() {}) }, "a given-up portable write is fenced off"),

	onSquare("a given-up write is on a sheet, and its ID expires", func(q square) {
		settleBesideASheet(q, func() {
			q.mustWrite(q.at(q.owner, ""), "clear", argument{Key: "first"}, yes)
			q.sleep(11 * time.Minute)
			q.mustWrite(q.at(q.owner, ""), "clear", argument{Key: "first"}, yes)
		})
	}, "a given-up write is settled by its age"),
)

// settleBesideASheet demands that a write which a cut-off site has taken unheard shows no later than its client's next.
func settleBesideASheet(q square, meanwhile func()) {
	q.cut(q.c)
	server := q.at(q.owner, "")
	first := q.lose(server, server.begin("set", argument{Key: "k"}), q.c)
	meanwhile()
	outcome(q.world, server.settle)
	want := map[string]*move{"k": first, "next": q.mustWrite(server, "set", argument{Key: "next"}, yes)}
	q.mustSee(server, want)
	q.mustEndWith(want, server)
}

// Barriers, and forgetting.
var _ = sheetsStories.tell(
	onSquare("a deploy waits for no site, and drops its sheet", func(q square) {
		dropSheet(q, func() { q.deploy(movedRelease) })
	}, "a sheet passes a barrier", "a site keeps a sheet that doesn't fit"),

	onSquare("a migration waits for no site, and drops its sheet", func(q square) {
		dropSheet(q, func() {
			q.demand("deploy", q.placesDeployment(migratingRelease))
			q.pass(500 * ms)
			q.mustSee(q.at(q.owner, ""), nil)
		})
	}),

	onSquare("an export and an import wait for no site, and the import drops its sheet", func(q square) {
		dropSheet(q, func() { q.restore(q.export()) })
	}),

	onSquare("a delete waits for no site, and drops its sheet", func(q square) {
		heal := q.cut(q.c)
		ann := q.at(q.c, "ann")
		q.set(ann, local)
		q.operate("a delete", func(at *node.Node, done func(*call.Error)) { at.Delete(q.plaza.Group, done) })
		heal()
		q.mustDropOneSheet()
		q.wantError(q.look(ann), call.NotFound)
	}),

	onSquare("an import undoes a sheet that was merged", func(q square) {
		heal := q.cut(q.c)
		ann := q.at(q.c, "ann")
		merged := q.set(ann, local)
		archive := q.export()
		heal()
		q.mustEndWith(map[string]*move{"ann": merged})
		q.restore(archive)
		q.mustBeLost(ann)
	}, "an import keeps the sessions of merged sheets"),

	onSquare("a write that a sheet has replaced comes again after a deploy", func(q square) {
		q.cut(q.c)
		server := q.at(q.c, "")
		replaced, last := q.set(server, local), q.set(server, local)
		q.mustEndWith(map[string]*move{"k": last}, server)
		q.deploy(movedRelease)
		q.wantError(q.arrive(replaced, q.owner), call.RequestExpired)
	}, "an era leaves the IDs of sheets unexpired"),

	onSquare("a player's write that a sheet has replaced comes again after a deploy, beside as old ones that never ran", func(q square) {
		q.cut(q.c)
		ann, bob, server := q.at(q.c, "ann"), q.at(q.owner, "bob"), q.at(q.owner, "")
		bobs, otherMethod := bob.begin("set", ownKey(bob)), server.begin("clear", argument{Key: "second"})
		q.pass(10 * ms)
		replaced, last := q.set(ann, local), q.set(ann, local)
		q.mustEndWith(map[string]*move{"ann": last}, ann)
		q.deploy(movedRelease)
		q.wantError(q.arrive(replaced, q.owner), call.RequestExpired)
		q.want(q.try(bob, bobs), call.SavedYes)
		q.want(q.try(server, otherMethod), call.SavedYes)
	}, "a player's replaced write runs again in a later era"),

	onSquare("a write that a site has settled as stale comes again after a deploy", func(q square) {
		server, other := q.at(q.c, ""), q.at(q.owner, "")
		stale := q.lose(server, server.begin("set", argument{Key: "k"}), nil)
		q.pass(10 * ms)
		last := q.set(other, yes)
		q.openSites()
		q.cut(q.c)
		q.want(outcome(q.world, server.settle), local)
		q.mustEndWith(map[string]*move{"k": last}, server)
		q.deploy(movedRelease)
		q.wantError(q.arrive(stale, q.owner), call.RequestExpired)
	}, "a sheet omits an ID that it settled as stale"),

	onSquare("a saved write is given up, and settled long after a deploy", func(q square) {
		server := q.at(q.owner, "")
		saved := q.lose(server, server.begin("set", argument{Key: "k"}), q.owner)
		q.deploy(movedRelease)
		q.age()
		q.wantError(outcome(q.world, server.settle), call.RequestExpired)
		q.mustEndWith(map[string]*move{"k": saved}, server)
	}, "an ID from an earlier era runs again"),

	onSquare("a deleted key beats a sheet's earlier put, a quarter of an hour less a minute later", func(q square) {
		server := putThenDelete(q)
		q.sleep(14 * time.Minute)
		q.mustEndWith(nil, server)
	}, "a stamp is forgotten early"),

	onSquare("a server's put outlasts the stamp of a later delete", func(q square) {
		server := putThenDelete(q)
		q.age()
		q.heal()
		q.mustBeLost(server)
		q.mustEndWith(nil)
	}, "an absent key has no floor", "an old put is dropped alone"),

	onSquare("players bear a cut that outlasts stamps", func(q square) {
		q.cut(q.c)
		ann, bob := q.at(q.c, "ann"), q.at(q.c, "bob")
		q.set(ann, local)
		q.mustWrite(q.at(q.owner, ""), "clear", argument{Key: "first"}, yes)
		q.age()
		q.mustEndWith(map[string]*move{"bob": q.set(bob, local)}, ann, bob)
	}, "a brief put below the floor drops its sheet"),
)

func dropSheet(q square, barrier func()) {
	heal := q.cut(q.c)
	ann := q.at(q.c, "ann")
	q.set(ann, local)
	barrier()
	q.mustBeLost(ann)
	heal()
	q.mustDropOneSheet()
	q.mustEndWith(nil)
}

func (q square) mustDropOneSheet() {
	q.await(progressWithin, func() string {
		if status := q.c.status(); status.Sheets > 0 || status.Counters.SheetsDropped != 1 {
			return "the site doesn't drop its sheet"
		}
		return ""
	})
}

func putThenDelete(q square) *visitor {
	q.cut(q.c)
	server := q.at(q.c, "")
	q.set(server, local)
	q.mustWrite(q.at(q.owner, ""), "clear", argument{Key: "k"}, yes)
	return server
}
