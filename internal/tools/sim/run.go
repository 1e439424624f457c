package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/placement"
	"tagalong/internal/service"
	"tagalong/internal/tools/check"
	"tagalong/internal/tools/history"
	"tagalong/internal/version"
)

// Stats counts what happened, to show that a run met what it was meant to.
type Stats map[string]int64

// Result is the end of one seed.
type Result struct {
	Seed      uint64
	Failure   string // empty if all was well
	Simulated time.Duration
	Stats     Stats
	Digest    uint32 // of every frame and result, and its time
}

// What a healed cluster is allowed.
const (
	failOverWithin = 6 * time.Second // with one node still failing
	progressWithin = 20 * time.Second
	convergeWithin = 30 * time.Second
	repairWithin   = 40 * time.Second
)

// Run plays one seed. If trace isn't nil, it gets a line for all that happens.
func Run(seed uint64, trace io.Writer) Result { return runOn(seed, trace, false) }

func runOn(seed uint64, trace io.Writer, goroutines bool) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	p := drawPlan(rng)
	switch {
	case seed >= ClocksFrom:
		p = planWrongClocks(rng)
	case seed >= SheetsFrom:
		p = p.withSheets(seed)
	case seed >= RecoveriesFrom:
		p = p.withRecoveries(rng)
	case seed >= SlipsFrom:
		p = p.withSlips()
	case seed >= LevelsFrom:
		p = p.withOtherLevels(rng)
	case seed >= TradeFrom:
		p = p.withTraders(rng).withPursuedUpgrade(seed)
	case seed >= FedFrom:
		p = p.withFeeds(seed)
	case seed >= TrustedDisksFrom:
		p = p.withTrustedDisks()
	case seed >= TwoDisksFrom:
		p = p.withTwoBadDisks(rng)
	}
	p.lanes = lanesOf(seed)
	w := newWorld(p, rng, trace)
	w.onGoroutines, w.watchesLanes = goroutines, seed%watchedEvery == 0 && !goroutines
	w.tracef("world", "plan: %+v", w.plan)
	failure := w.try(func() {
		if w.found(); seed >= ClocksFrom {
			w.upsetClocks()
			return
		} else if w.recovers {
			w.playRecoveries()
			return
		}
		for _, kind := range w.kinds {
			release := 0
			if seed%3 == 0 {
				release = 3
			}
			w.addGroupAt(release, seed%4 == 1, kind.function, kind.level)
		}
		if seed%5 < 2 && slices.ContainsFunc(w.kinds, func(k groupKind) bool { return k.level == call.Causal }) {
			w.slowRadio()
		}
		if w.twoBadDisks {
			w.placeOnFive()
		}
		var feeds *follower
		var traders *trade
		if w.trades {
			traders = w.follow().openTrade()
		} else if w.fed {
			feeds = w.follow()
			feeds.meddle()
		}
		if w.otherLevels && seed%3 == 1 {
			w.writeAcrossACut()
		}
		var visitors *outing
		if w.visited {
			visitors = w.openPlaces(feeds)
		}
		checkTime := w.watchTime()
		w.nemesis.begin(w)
		w.nemesis.allowSlips()
		if w.visited {
			visitors.begin()
		}
		for range w.players {
			w.newClient(pick(rng, w.machines...)).play()
		}
		w.within(time.Hour, func() bool { return w.now >= w.nemesis.until })
		checkTime()
		w.nemesis.heal()
		w.nemesis.takeBack()
		if w.answerDoubts(); w.trades {
			traders.mend()
		}
		if w.otherLevels {
			w.judgeFirstReads()
		}
		for _, name := range w.outages {
			w.serveThrough(name, pick(rng, w.machines...))
		}
		var plazas []call.Group
		if w.conclude(); w.visited {
			plazas = visitors.conclude()
		}
		switch {
		case w.trades:
			traders.settle()
			traders.catchUp(doomedTrader)
		case w.fed:
			feeds.catchUp(plazas...)
		case seed%lotteryEvery == 0:
			w.playLottery(pick(rng, w.machines...), pick(rng, w.machines...))
		case seed%lifespansEvery == 1 && !w.wrongClocks:
			w.playLifespans()
		case seed%restoreEvery == 2 && w.machines[0].disk.format() >= version.Fourth:
			w.playRestore()
		case seed%ladderEvery == 0:
			w.playLadder()
		}
	})
	return Result{Seed: seed, Failure: failure, Simulated: w.now - w.skipped, Stats: w.stats, Digest: w.digest}
}

// try gives the failure that ends a story, be it a node's panic.
func (w *world) try(story func()) (failed string) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			return
		case failure:
			failed = string(cause)
		default:
			failed = fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())
		}
		w.tracef("world", "FAILS: %s", failed)
	}()
	story()
	return ""
}

// found starts the cluster, and deploys the functions that its plan needs.
func (w *world) found() {
	for _, m := range w.machines {
		if w.wrongClocks {
			m.rate = pick(w.rand, 0.99, 1.01, 0.99+0.02*w.rand.Float64())
			w.setClock(m, pick(w.rand, 0, w.drawSkew()))
		}
		m.boot(m.Name == w.seeds[0].Name)
	}
	w.await(progressWithin, w.weakness)
}

func deployment(name string, release int) func(*node.Node, func(*call.Error)) {
	return new(plan).deployment(name, release)
}

func (p *plan) deployment(name string, release int) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) {
		code := function.Code{Module: "release" + strconv.Itoa(release), Export: exportOf(name, release)}
		manifest := functions[code.Export].manifest()
		if _, hooked := manifest.Methods[function.MigrateMethod]; hooked { // no such code can be rolled back to, so it is built anew
			code.Module += fmt.Sprint(" of ", at.Time().UnixMicro())
		}
		manifest.Feed, manifest.FeedReaders = p.fed, p.feedReaders
		at.Deploy(name, code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// command runs an operator's command at a node, and the world until it ends.
func (w *world) command(at *machine, run func(*node.Node, func(*call.Error))) *call.Error {
	return outcome(w, func(done func(*call.Error)) { at.operate(run, done) })
}

// demand repeats a command until it works.
func (w *world) demand(what string, run func(*node.Node, func(*call.Error))) {
	w.await(progressWithin, func() string {
		if err := w.command(pick(w.rand, w.machines...), run); err != nil {
			return fmt.Sprintf("%s fails: %v", what, err)
		}
		return ""
	})
}

// addGroup leaves a group to be born by its first call, if its level allows that.
func (w *world) addGroup(function string, level call.Level) *group {
	return w.addGroupAt(0, false, function, level)
}

// addGroupAt is addGroup for a function that begins with the given release. The name is minted if that is wanted and the level allows.
func (w *world) addGroupAt(release int, minted bool, function string, level call.Level) *group {
	if len(w.groupsOf(function)) == 0 {
		w.demand("deploy", w.deployment(function, release))
	}
	name := "g" + strconv.Itoa(len(w.groups))
	if minted && level == functions[function].level {
		name = w.mint(pick(w.rand, w.machines...), function)
	}
	return w.addNamed(call.Group{Function: function, Name: name}, level)
}

func (w *world) addNamed(name call.Group, level call.Level) *group {
	g := &group{Group: name, level: level}
	if level != functions[name.Function].level {
		w.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, level, done) })
	}
	w.groups = append(w.groups, g)
	w.records = append(w.records, history.Record{Group: &history.Group{Name: g.String(), Level: level}})
	return g
}

// weakness names something that keeps the cluster from being whole.
func (w *world) weakness() string {
	var members []member.Member
	var catalog uint64
	for _, m := range w.machines {
		if m.process == nil {
			return m.Name + " is down"
		}
		status := ask(m.process, (*node.Node).Status)
		if !status.Ready || status.Isolated || status.UnderStrength > 0 || status.Remnants > 0 || len(status.Awaiting) > 0 {
			return fmt.Sprintf("%s has status %+v", m.Name, status)
		}
		known := ask(m.process, (*node.Node).Members)
		if slices.ContainsFunc(known, func(k member.Member) bool { return k.Name == m.Name && k.Standing == member.Removed }) {
			continue // it hears no news, and status asks nothing of it
		}
		if len(known) != len(w.machines) || members != nil && !reflect.DeepEqual(known, members) {
			return fmt.Sprintf("%s knows the members as %+v, but another as %+v", m.Name, known, members)
		}
		if catalog = cmp.Or(catalog, status.Catalog); status.Catalog != catalog {
			return fmt.Sprintf("%s has version %d of the catalog, but another has %d", m.Name, status.Catalog, catalog)
		}
		members = known
	}
	return ""
}

// serveThrough demands that, while one node goes on failing, the others serve every group.
func (w *world) serveThrough(fault string, failing *machine) {
	// A node that has restarted, or a group that has lost a disk, needs to hear from the failing node first.
	if w.stats["crashes"] > 0 || w.stats["disks lost"] > 0 {
		w.pass(time.Second)
		for _, g := range w.groups {
			w.await(repairWithin, func() string { return w.misplacement(g) })
		}
		w.await(repairWithin, w.weakness)
	}
	w.tracef("world", "OUTAGE: %s at %s", fault, failing.Name)
	end := faults[fault](&w.nemesis, failing)
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == failing || m == w.nemesis.drained })
	for _, g := range w.groups {
		for _, write := range []bool{true, false} {
			c := w.stranger()
			c.must(c.invent(g, write), pick(w.rand, others...), failOverWithin)
		}
	}
	w.pass(w.outageLingers)
	w.tracef("world", "END of the outage")
	end()
}

// conclude holds a healed cluster to all its promises.
func (w *world) conclude() {
	drained := w.nemesis.drained
	if w.clocksWereWrong { // a removed node is told no time
		w.returnToClocks(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == drained }))
	}
	if w.trades {
		w.await(settledWithin, w.post.asleep)
	} else {
		w.await(progressWithin, w.post.asleep)
	}
	if drained != nil {
		w.demand("reinstating "+drained.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(drained.Name, member.Active, done) })
		if w.clocksWereWrong {
			w.returnToClocks(w.machines)
		}
	}
	for _, g := range w.groups {
		c := pick(w.rand, w.clients...)
		c.mustSave(c.invent(g, true))
	}
	w.await(repairWithin, w.weakness)
	w.serveEveryClient()
	w.awaitAudit()
	for _, g := range w.groups {
		w.await(repairWithin, func() string { return w.misplacement(g) })
	}

	for _, g := range w.groups {
		if entry := pick(w.rand, w.machines...); g.level == call.Causal && w.policy != placement.Regional && entry != w.nemesis.drained {
			w.mustServeLocally(g, entry)
		}
	}

	// Most runs have converged long before they must, so the wait is spent only on those that seem not to have.
	lastWrite := w.now
	for _, wait := range []time.Duration{100 * time.Millisecond, 3 * time.Second, convergeWithin} {
		w.pass(max(lastWrite+wait-w.now, 0))
		// A run with feeds goes on and is judged again, so no read is final while a write may yet be answered.
		early := w.fed && w.openWrites > 0 && wait < convergeWithin
		finals := w.finalReads()
		report := w.judge()
		if report.Passed() && !early {
			w.tally(report)
			return
		}
		for _, op := range finals {
			op.Final = false
		}
		if report.Passed() {
			w.stats["final reads beside a write"]++
		} else if rule := report.Findings[0].Rule; wait == convergeWithin || rule == check.CausalOrder || rule == check.Linearizable {
			w.failf("%s", report.Findings[0])
		}
	}
}

// mustServeLocally demands that an entry which keeps being called comes to answer by itself, and that little is copied for it.
func (w *world) mustServeLocally(g *group, entry *machine) {
	copied := func() (bytes int64) {
		for _, m := range w.machines {
			if m.process != nil {
				bytes += int64(ask(m.process, (*node.Node).Status).Counters.BytesCopied)
			}
		}
		return bytes
	}
	before := copied()
	w.await(failOverWithin, func() string {
		c := w.stranger()
		if op := c.must(c.invent(g, false), entry, progressWithin); op.Node != entry.Name {
			return fmt.Sprintf("reads of %s at %s still run at %s", g.Group, entry.Name, op.Node)
		}
		return ""
	})
	// Other copies and voters may still be catching up.
	const recordBytes = 200
	size := int64(len(w.groups)*w.keys*w.valueBytes + w.serial*recordBytes + 64<<10)
	if spent := copied() - before; spent > 2*size*int64(len(w.machines)) {
		w.failf("%d bytes were copied while %s got a copy of %s", spent, entry.Name, g.Group)
	}
}

// judge checks the history so far. Attempts still in flight count as unanswered.
func (w *world) judge() check.Report {
	return check.Records(context.Background(), append(w.functionRecords(), w.records...), check.Options{MinAnswered: -1})
}

// must makes a call until it gets an answer which needs no retry.
func (c *client) must(r *request, entry *machine, limit time.Duration) (op *history.Op) {
	c.await(limit, func() string {
		reply := outcome(c.world, func(then func(call.Reply)) { op = c.attempt(r, entry, 2*time.Second, then) })
		if reply.Saved == call.SavedLocal || !isFinal(reply) {
			return fmt.Sprintf("%s of %s at %s gets error %v, saved=%d", r.method, r.Group, op.Entry, reply.Err, reply.Saved)
		}
		return ""
	})
	return op
}

func (c *client) mustSave(r *request) { c.must(r, pick(c.rand, c.machines...), progressWithin) }

// serveEveryClient demands that no token has become one that is refused for ever.
func (w *world) serveEveryClient() {
	for _, c := range w.clients {
		for _, g := range w.groups {
			if entry := pick(w.rand, w.machines...); g.level == call.Causal {
				c.must(c.invent(g, false), entry, progressWithin)
			}
		}
	}
}

// misplacement says what is wrong with where a group is.
func (w *world) misplacement(g *group) string {
	info, err := w.inspect(pick(w.rand, w.machines...), g)
	if err != nil && err.Code == call.NotFound && len(g.tokens) == 0 {
		return "" // no call has reached it yet
	} else if err != nil {
		return fmt.Sprintf("inspecting %s fails: %v", g.Group, err)
	}
	domains, crowded, regional := map[string]int{}, false, false
	for _, name := range info.Replicas {
		m := w.byName[name]
		domains[m.Domain]++
		crowded, regional = crowded || domains[m.Domain] > len(info.Replicas)/2, regional || m.Kind == member.Regional
	}
	if len(domains) < 3 || crowded || len(slices.Compact(slices.Sorted(slices.Values(info.Replicas)))) < len(info.Replicas) || !regional || !slices.Contains(info.Replicas, info.Owner) || info.Consistency != g.level {
		return fmt.Sprintf("%s is placed badly: %+v", g.Group, info)
	}
	return cmp.Or(w.needlessVoter(g, info.Replicas), w.staleDirectory(g, info.Replicas))
}

func (w *world) inspect(at *machine, g *group) (info service.GroupInfo, err *call.Error) {
	err = w.command(at, func(n *node.Node, done func(*call.Error)) {
		n.Inspect(g.Group, func(got service.GroupInfo, err *call.Error) {
			info = got
			done(err)
		})
	})
	return info, err
}

// finalReads reads every group whole and with no token: a causal one at every node, since each may be a site.
func (w *world) finalReads() (ops []*history.Op) {
	for _, g := range w.groups {
		entries := w.machines
		if g.level == call.Strict {
			entries = []*machine{pick(w.rand, w.machines...)}
		}
		for _, entry := range entries {
			r := &request{group: g, method: functions[g.Function].whole, arg: argument{Limit: 1000}}
			op := w.stranger().must(r, entry, progressWithin)
			op.Final, ops = true, append(ops, op)
		}
	}
	return ops
}

func (w *world) tally(report check.Report) {
	for level := call.Strict; level <= call.Causal; level++ {
		w.stats[level.String()+" requests"] += report.Level(level).Requests
		w.stats[level.String()+" answered"] += report.Level(level).Answered
	}
	for _, m := range w.machines {
		m.tallyProcess()
	}
}

// tallyProcess adds what a process has counted to the run's stats, as it ends.
func (m *machine) tallyProcess() {
	if m.process == nil || m.process.node == nil {
		return
	}
	counters := ask(m.process, (*node.Node).Status).Counters
	for name, n := range map[string]uint64{"moves": counters.Moves, "takeovers": counters.Takeovers, "repairs": counters.Repairs, "evictions": counters.Evictions} {
		m.stats[name] += int64(n)
	}
}
