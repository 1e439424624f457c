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
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/history"
)

// Stats counts what happened, to show that a run met what it was meant to.
type Stats map[string]int64

// Result is the end of one seed.
type Result struct {
	Seed      uint64
	Features  []string
	Failure   string // empty if all was well
	Simulated time.Duration
	Stats     Stats
	Digest    uint32 // of every frame and result, and its time
}

// What a healed cluster is allowed.
const (
	FailOverWithin = 6 * time.Second // with one node still failing
	ProgressWithin = 20 * time.Second
	ConvergeWithin = 30 * time.Second
	RepairWithin   = 40 * time.Second
)

// FiveRegionalsFrom is the first of the seeds in which the root and the directory have five voters.
const FiveRegionalsFrom = 1 << 31

func (p Plan) withFiveRegionals(rng *rand.Rand) Plan {
	p.leastRegionals = Pick(rng, 5, 5, 6)
	if p.recovers || p.freezes {
		p.City = SmallCity(p.City.RoundTrips, 1, p.leastRegionals, len(p.City.OfKind(member.Edge)), 1)
	} else {
		p.City = SmallCity(Pick(rng, city.Near, city.Far), Pick(rng, 1, 2, 3), p.leastRegionals, 1+rng.IntN(4), 1+rng.IntN(2))
	}
	return p
}

// Run plays one seed. If trace isn't nil, it gets a line for all that happens.
func Run(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	p, features := DrawPlan(rng), FeaturesOf(seed)
	var names []string
	for _, f := range features {
		names = append(names, f.Name)
		if f.plan != nil {
			p = f.plan(p, rng)
		}
	}
	p.Lanes = LanesOf(seed)
	w := NewWorld(p, rng, trace)
	w.watchesLanes = seed%watchedEvery == 0 && !racing
	w.Tracef("world", "features: %q, plan: %+v", names, w.Plan)
	failure := w.Try(func() {
		w.Found()
		switch {
		case w.freezes:
			w.upsetClocks()
		case w.recovers:
			w.playRecoveries()
		default:
			w.playClients()
		}
		w.playEndings(features)
	})
	return Result{Seed: seed, Features: names, Failure: failure, Simulated: w.Now - w.skipped, Stats: w.Stats, Digest: w.digest}
}

// playClients has all the plan's callers meet its faults, and judges what they saw.
func (w *World) playClients() {
	release := Pick(w.Rand, 0, 0, 3)
	for _, kind := range w.Kinds {
		w.addGroupAt(release, w.mints, kind.Function, kind.Level)
	}
	if w.Chance(0.4) && slices.ContainsFunc(w.Kinds, func(k GroupKind) bool { return k.Level == call.Causal }) {
		w.SlowRadio()
	}
	if w.twoBadDisks {
		w.placeOnFive()
	}
	if w.Fed {
		w.feeds = w.Follow()
	}
	if w.otherLevels && w.Chance(0.33) {
		w.writeAcrossACut()
	}
	var visitors *outing
	if w.visited {
		visitors = w.openPlaces(w.feeds)
	}
	if w.meddles {
		w.feeds.meddle()
	}
	var traders *trade
	var others []call.Group // whose feeds are judged, beside those in the history
	if w.trades {
		traders, others = w.feeds.openTrade(), []call.Group{doomedTrader}
	}
	checkTime := w.watchTime()
	w.Nemesis.Begin(w)
	w.Nemesis.allowSlips()
	if w.pursued {
		w.After(w.UpTo(w.Length/2), w.Nemesis.pursueUpgrade)
	}
	if w.visited {
		visitors.begin()
	}
	for range w.Players {
		w.NewClient(Pick(w.Rand, w.Machines...)).Play()
	}
	w.Within(time.Hour, func() bool { return w.Now >= w.Nemesis.Until })
	checkTime()
	w.Nemesis.Heal()
	w.Nemesis.takeBack()
	w.answerDoubts()
	if w.trades {
		traders.mend()
	}
	if w.otherLevels {
		w.judgeFirstReads()
	}
	for _, name := range w.outages {
		w.serveThrough(name, Pick(w.Rand, w.Machines...))
	}
	w.Conclude()
	if w.visited {
		others = append(others, visitors.conclude()...)
	}
	if w.trades {
		traders.settle()
	}
	if w.Fed {
		w.feeds.CatchUp(others...)
	}
}

// Try gives the failure that ends a story, be it a node's panic.
func (w *World) Try(story func()) (failed string) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			return
		case failure:
			failed = string(cause)
		default:
			failed = fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())
		}
		w.Tracef("world", "FAILS: %s", failed)
	}()
	story()
	return ""
}

// Found starts the cluster, and deploys the functions that its plan needs.
func (w *World) Found() {
	for _, m := range w.Machines {
		if w.WrongClocks {
			m.Rate = Pick(w.Rand, 0.99, 1.01, 0.99+0.02*w.Rand.Float64())
			w.SetClock(m, Pick(w.Rand, 0, w.DrawSkew()))
		}
		m.Boot(m.Name == w.Seeds[0].Name)
	}
	w.Await(ProgressWithin, w.Weakness)
}

func Deployment(name string, release int) func(*node.Node, func(*call.Error)) {
	return new(Plan).Deployment(name, release)
}

func (p *Plan) Deployment(name string, release int) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) {
		code := function.Code{Module: "release" + strconv.Itoa(release), Export: exportOf(name, release)}
		manifest := p.manifestOf(code.Export)
		if _, hooked := manifest.Methods[function.MigrateMethod]; hooked { // no such code can be rolled back to, so it is built anew
			code.Module += fmt.Sprint(" of ", at.Time().UnixMicro())
		}
		at.Deploy(name, code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// Command runs an operator's command at a node, and the world until it ends.
func (w *World) Command(at *Machine, run func(*node.Node, func(*call.Error))) *call.Error {
	return Outcome(w, func(done func(*call.Error)) { at.Operate(run, done) })
}

// Demand repeats a command until it works.
func (w *World) Demand(what string, run func(*node.Node, func(*call.Error))) {
	w.Await(ProgressWithin, func() string {
		if err := w.Command(Pick(w.Rand, w.Machines...), run); err != nil {
			return fmt.Sprintf("%s fails: %v", what, err)
		}
		return ""
	})
}

// AddGroup leaves a group to be born by its first call, if its level allows that.
func (w *World) AddGroup(function string, level call.Level) *TrackedGroup {
	return w.addGroupAt(0, false, function, level)
}

// addGroupAt is addGroup for a function that begins with the given release. The name is minted if that is wanted and the level allows.
func (w *World) addGroupAt(release int, minted bool, function string, level call.Level) *TrackedGroup {
	if len(w.GroupsOf(function)) == 0 {
		w.Demand("deploy", w.Deployment(function, release))
	}
	name := "g" + strconv.Itoa(len(w.Groups))
	if minted && level == Functions[function].Level {
		name = w.Mint(Pick(w.Rand, w.Machines...), function)
	}
	return w.AddNamed(call.Group{Function: function, Name: name}, level)
}

func (w *World) AddNamed(name call.Group, level call.Level) *TrackedGroup {
	g := &TrackedGroup{Group: name, Level: level}
	if level != Functions[name.Function].Level {
		w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, level, done) })
	}
	w.Groups = append(w.Groups, g)
	w.Records = append(w.Records, history.Record{Group: &history.Group{Name: g.String(), Level: level}})
	return g
}

// Weakness names something that keeps the cluster from being whole.
func (w *World) Weakness() string {
	var members []member.Member
	var catalog uint64
	for _, m := range w.Machines {
		if m.Process == nil {
			return m.Name + " is down"
		}
		status := Ask(m.Process, (*node.Node).Status)
		if !status.Ready || status.Isolated || status.UnderStrength > 0 || status.Remnants > 0 || len(status.Awaiting) > 0 {
			return fmt.Sprintf("%s has status %+v", m.Name, status)
		}
		known := Ask(m.Process, (*node.Node).Members)
		if slices.ContainsFunc(known, func(k member.Member) bool { return k.Name == m.Name && k.Standing == member.Removed }) {
			continue // it hears no news, and status asks nothing of it
		}
		if len(known) != len(w.Machines) || members != nil && !reflect.DeepEqual(known, members) {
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
func (w *World) serveThrough(fault string, failing *Machine) {
	// A node that has restarted, or a group that has lost a disk, needs to hear from the failing node first.
	if w.Stats["crashes"] > 0 || w.Stats["disks lost"] > 0 {
		w.Pass(time.Second)
		for _, g := range w.Groups {
			w.Await(RepairWithin, func() string { return w.Misplacement(g) })
		}
		w.Await(RepairWithin, w.Weakness)
	}
	w.Tracef("world", "OUTAGE: %s at %s", fault, failing.Name)
	end := Faults[fault](&w.Nemesis, failing)
	others := slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return m == failing || m == w.Nemesis.Drained })
	for _, g := range w.Groups {
		for _, write := range []bool{true, false} {
			c := w.Stranger()
			c.Must(c.Invent(g, write), Pick(w.Rand, others...), FailOverWithin)
		}
	}
	w.Pass(w.outageLingers)
	w.Tracef("world", "END of the outage")
	end()
}

// Conclude holds a healed cluster to all its promises.
func (w *World) Conclude() {
	drained := w.Nemesis.Drained
	if w.clocksWereWrong { // a removed node is told no time
		w.returnToClocks(slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return m == drained }))
	}
	if w.trades {
		w.Await(settledWithin, w.Post.Asleep)
	} else {
		w.Await(ProgressWithin, w.Post.Asleep)
	}
	if drained != nil {
		w.Demand("reinstating "+drained.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(drained.Name, member.Active, done) })
		if w.clocksWereWrong {
			w.returnToClocks(w.Machines)
		}
	}
	w.awaitDebts()
	for _, g := range w.Groups {
		c := Pick(w.Rand, w.Clients...)
		c.MustSave(c.Invent(g, true))
	}
	w.Await(RepairWithin, w.Weakness)
	w.serveEveryClient()
	w.awaitAudit()
	for _, g := range w.Groups {
		w.Await(RepairWithin, func() string { return w.Misplacement(g) })
	}

	for _, g := range w.Groups {
		if entry := Pick(w.Rand, w.Machines...); g.Level == call.Causal && w.Policy != placement.Regional && entry != w.Nemesis.Drained {
			w.MustServeLocally(g, entry)
		}
	}

	// Most runs have converged long before they must, so the wait is spent only on those that seem not to have.
	lastWrite := w.Now
	for _, wait := range []time.Duration{100 * time.Millisecond, 3 * time.Second, ConvergeWithin} {
		w.Pass(max(lastWrite+wait-w.Now, 0))
		// A run with feeds goes on and is judged again, so no read is final while a write may yet be answered.
		early := w.Fed && w.openWrites > 0 && wait < ConvergeWithin
		finals := w.FinalReads()
		report := w.Judge()
		if report.Passed() && !early {
			w.tally(report)
			return
		}
		for _, op := range finals {
			op.Final = false
		}
		if report.Passed() {
			w.Stats["final reads beside a write"]++
		} else if rule := report.Findings[0].Rule; wait == ConvergeWithin || rule == check.CausalOrder || rule == check.Linearizable {
			w.Failf("%s", report.Findings[0])
		}
	}
}

// MustServeLocally demands that an entry which keeps being called comes to answer by itself, and that little is copied for it.
func (w *World) MustServeLocally(g *TrackedGroup, entry *Machine) {
	copied := func() (bytes int64) {
		for _, m := range w.Machines {
			if m.Process != nil {
				bytes += int64(Ask(m.Process, (*node.Node).Status).Counters.BytesCopied)
			}
		}
		return bytes
	}
	before := copied()
	w.Await(FailOverWithin, func() string {
		c := w.Stranger()
		if op := c.Must(c.Invent(g, false), entry, ProgressWithin); op.Node != entry.Name {
			return fmt.Sprintf("reads of %s at %s still run at %s", g.Group, entry.Name, op.Node)
		}
		return ""
	})
	// Other copies and voters may still be catching up.
	const recordBytes = 200
	size := int64(len(w.Groups)*w.Keys*w.ValueBytes + w.Serial*recordBytes + 64<<10)
	if spent := copied() - before; spent > 2*size*int64(len(w.Machines)) {
		w.Failf("%d bytes were copied while %s got a copy of %s", spent, entry.Name, g.Group)
	}
}

// Judge checks the history so far. Attempts still in flight count as unanswered.
func (w *World) Judge() check.Report {
	return check.Records(context.Background(), append(w.functionRecords(), w.Records...), check.Options{MinAnswered: -1})
}

// Must makes a call until it gets an answer which needs no retry.
func (c *Client) Must(r *Request, entry *Machine, limit time.Duration) (op *history.Op) {
	c.Await(limit, func() string {
		reply := Outcome(c.World, func(then func(call.Reply)) { op = c.Attempt(r, entry, 2*time.Second, then) })
		if reply.Saved == call.SavedLocal || !IsFinal(reply) {
			return fmt.Sprintf("%s of %s at %s gets error %v, saved=%d", r.Method, r.Group, op.Entry, reply.Err, reply.Saved)
		}
		return ""
	})
	return op
}

func (c *Client) MustSave(r *Request) { c.Must(r, Pick(c.Rand, c.Machines...), ProgressWithin) }

// serveEveryClient demands that no token has become one that is refused for ever.
func (w *World) serveEveryClient() {
	for _, c := range w.Clients {
		for _, g := range w.Groups {
			if entry := Pick(w.Rand, w.Machines...); g.Level == call.Causal {
				c.Must(c.Invent(g, false), entry, ProgressWithin)
			}
		}
	}
}

// Misplacement says what is wrong with where a group is.
func (w *World) Misplacement(g *TrackedGroup) string {
	info, err := w.Inspect(Pick(w.Rand, w.Machines...), g)
	if err != nil && err.Code == call.NotFound && len(g.tokens) == 0 {
		return "" // no call has reached it yet
	} else if err != nil {
		return fmt.Sprintf("inspecting %s fails: %v", g.Group, err)
	}
	domains, crowded, regional := map[string]int{}, false, info.Backstop != "" && w.ByName[info.Backstop].Kind == member.Regional
	for _, name := range info.Replicas {
		m := w.ByName[name]
		domains[m.Domain]++
		crowded, regional = crowded || domains[m.Domain] > len(info.Replicas)/2, regional || m.Kind == member.Regional
	}
	if len(domains) < 3 || crowded || len(slices.Compact(slices.Sorted(slices.Values(info.Replicas)))) < len(info.Replicas) || !regional || !slices.Contains(info.Replicas, info.Owner) || info.Consistency != g.Level {
		return fmt.Sprintf("%s is placed badly: %+v", g.Group, info)
	}
	if info.Backstop != "" {
		w.Stats["backstops found"]++
	}
	return cmp.Or(w.NeedlessVoter(g, append(slices.Clip(info.Replicas), info.Backstop)), w.idleBackstop(g, info), w.StaleDirectory(g, info.Replicas))
}

func (w *World) Inspect(at *Machine, g *TrackedGroup) (info service.GroupInfo, err *call.Error) {
	err = w.Command(at, func(n *node.Node, done func(*call.Error)) {
		n.Inspect(g.Group, func(got service.GroupInfo, err *call.Error) {
			info = got
			done(err)
		})
	})
	return info, err
}

// FinalReads reads every group whole and with no token: a causal one at every node, since each may be a site.
func (w *World) FinalReads() (ops []*history.Op) {
	for _, g := range w.Groups {
		entries := w.Machines
		if g.Level == call.Strict {
			entries = []*Machine{Pick(w.Rand, w.Machines...)}
		}
		for _, entry := range entries {
			r := &Request{TrackedGroup: g, Method: Functions[g.Function].Whole, Arg: Argument{Limit: 1000}}
			op := w.Stranger().Must(r, entry, ProgressWithin)
			op.Final, ops = true, append(ops, op)
		}
	}
	return ops
}

func (w *World) tally(report check.Report) {
	for level := call.Strict; level <= call.Causal; level++ {
		w.Stats[level.String()+" requests"] += report.Level(level).Requests
		w.Stats[level.String()+" answered"] += report.Level(level).Answered
		if tally := report.Level(level); tally.Requests > 0 {
			w.Stats[level.String()+" seeds"]++
			w.Stats[level.String()+" percents answered"] += 100 * tally.Answered / tally.Requests
		}
	}
	for _, m := range w.Machines {
		m.tallyProcess()
	}
}

// tallyProcess adds what a process has counted to the run's stats, as it ends.
func (m *Machine) tallyProcess() {
	if m.Process == nil || m.Process.Node == nil {
		return
	}
	counters := Ask(m.Process, (*node.Node).Status).Counters
	for name, n := range map[string]uint64{"moves": counters.Moves, "takeovers": counters.Takeovers, "repairs": counters.Repairs, "evictions": counters.Evictions} {
		m.Stats[name] += int64(n)
	}
}
