package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// takeoverLimit is how long a side with a majority may take to answer again.
const takeoverLimit = 8 * time.Second

// An episode brings about a fault, tries the promises that it puts at stake, and heals it.
var episodes = map[string]func(*run) error{
	"kill":    func(r *run) error { return r.loseDomain("kill", 0) },
	"pause":   func(r *run) error { return r.loseDomain("pause", 0) },
	"isolate": func(r *run) error { return r.loseDomain("partition", 0) },
	"outage": func(r *run) error {
		return r.loseDomain(pick(r.random, []string{"kill", "pause", "partition"}), 37*time.Second)
	},
	"oneway":  (*run).oneWay,
	"rolling": (*run).roll,
	"split":   (*run).split,
	"moved":   (*run).moveFolders,
	"fork":    (*run).fork,
	"cutoff":  (*run).cutOff,
	"storm":   (*run).storm,
	"wipe":    (*run).wipe,
	"restore": (*run).restore,
	"damage":  (*run).damage,
	"beside":  (*run).restartBesideOutage,
	"stopped": (*run).restoreStopped,
	"rewind":  func(r *run) error { return r.rewind(1, false) },
	"stall":   (*run).stall,
	"stutter": (*run).stutter,
	"killall": func(r *run) error { return r.during("kill", r.everyone, r.linger(time.Second)) },
	"crash":   func(r *run) error { return r.upAgain(syscall.SIGKILL) },
	"stop":    func(r *run) error { return r.upAgain(syscall.SIGTERM) },
}

// doubles put two disks back at once. Only quiet cities get them, since a busy group could lose both copies of a write.
var doubles = map[string]func(*run) error{
	"twice":  func(r *run) error { return r.rewind(2, true) },
	"sudden": func(r *run) error { return r.rewind(2, false) },
}

// strike deals episodes from a shuffled deck, so each kind comes once before any comes twice.
func (r *run) strike(length time.Duration) error {
	deck := slices.Sorted(maps.Keys(episodes))
	if *only != "" && !cities[r.name].quiet {
		deck = strings.Split(*only, ",")
	} else if own := cities[r.name].faults; own != "" {
		deck = strings.Split(own, ",")
	}
	time.Sleep(2 * time.Second)
	for _, name := range r.everyone {
		if err := r.copyFolder(name); err != nil {
			return err
		}
	}
	for {
		r.random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		for _, name := range deck {
			if r.now() > length {
				return r.noneCrashed()
			}
			episode := episodes[name]
			if episode == nil && cities[r.name].quiet {
				episode = doubles[name]
			}
			if episode == nil {
				return fmt.Errorf("no such fault: %s", name)
			}
			if err := errors.Join(episode(r), r.noneCrashed()); err != nil {
				return fmt.Errorf("%s at %.1f s: %w", name, r.now().Seconds(), err)
			}
			time.Sleep(time.Duration(1000+r.random.IntN(4000)) * time.Millisecond)
		}
	}
}

func (r *run) noneCrashed() error {
	now, err := r.cluster.readRoster()
	if err != nil {
		return err
	}
	for _, n := range now.Nodes {
		if syscall.Kill(n.PID, 0) != nil {
			return fmt.Errorf("%s has ended by itself", n.Name)
		}
	}
	return nil
}

func (r *run) linger(upTo time.Duration) func() error {
	return func() error {
		time.Sleep(time.Duration(r.random.Int64N(int64(upTo))))
		return nil
	}
}

// during keeps a fault in force for as long as meanwhile takes.
func (r *run) during(kind string, nodes []string, meanwhile func() error) error {
	end, err := r.begin(kind, nodes)
	if err != nil {
		return err
	}
	failure := meanwhile()
	return errors.Join(failure, end())
}

func (r *run) begin(kind string, nodes []string) (end func() error, _ error) {
	do, undo := append([]string{"fault", kind}, nodes...), append([]string{"fault", "start"}, nodes...)
	switch kind {
	case "pause":
		undo[1] = "resume"
	case "stall":
		do, undo = append(do, "--share", pick(r.random, []string{"0.1", "0.3", "0.5"})), append(slices.Clone(do), "--share", "0")
	case "partition":
		do, undo = []string{"fault", kind, strings.Join(nodes, ",")}, []string{"fault", "heal"}
	case "oneway":
		do, undo = []string{"fault", "partition", "--one-way", strings.Join(nodes, ",")}, []string{"fault", "heal"}
	}
	f := fault{Kind: kind, Nodes: nodes, From: r.now()}
	if _, err := r.cluster.command(do...); err != nil {
		return nil, err
	}
	f.Sure = r.now()
	return func() error {
		f.Until = r.now()
		_, err := r.cluster.command(undo...)
		f.To = r.now()
		r.record.Faults = append(r.record.Faults, f)
		return err
	}, nil
}

// settle waits until every node is ready, so that the next fault is the only one.
func (r *run) settle() error {
	for _, name := range r.everyone {
		if !within(30*time.Second, func() bool { return r.cluster.ready(name) }) {
			return fmt.Errorf("%s is not ready after 30 s", name)
		}
	}
	return nil
}

func (r *run) except(nodes []string) []string {
	return r.cluster.names(func(n node) bool { return !slices.Contains(nodes, n.Name) })
}

// victim is a voter of a busy group, and the owner half of the time.
func (r *run) victim() string {
	l, ok := r.cluster.inspect(pick(r.random, r.everyone), pick(r.random, kinds).named("hot").name)
	switch {
	case !ok:
		return pick(r.random, r.everyone)
	case r.random.IntN(2) == 0:
		return l.Owner
	}
	return pick(r.random, l.Replicas)
}

func (r *run) some() []string {
	nodes := slices.Clone(r.everyone)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:1+r.random.IntN(len(nodes)/2)]
}

// loseDomain takes out one domain. No group has two voters there, so all must go on at every other node, and new ones be born.
func (r *run) loseDomain(kind string, atLeast time.Duration) error {
	if err := r.settle(); err != nil {
		return err
	}
	domain := r.cluster.running.Load().node(r.victim()).Domain
	nodes := r.cluster.names(func(n node) bool { return n.Domain == domain })
	mintedBefore := r.unborn(r.everyone)
	return r.during(kind, nodes, func() error {
		groups := slices.Concat(mintedBefore, r.unborn(r.except(nodes)), []group{kinds[0].named("born", r.now().Milliseconds())})
		for _, kind := range kinds {
			groups = append(groups, kind.named("hot"), pick(r.random, r.idle))
		}
		r.mustWork(majorityWorks, groups, r.except(nodes), fmt.Sprint("during a ", kind, " of ", nodes))
		time.Sleep(atLeast)
		return r.linger(5 * time.Second)()
	})
}

// roll restarts the voters of an idle group and then the regionals, each as soon as the one before is ready.
func (r *run) roll() error {
	l, _ := r.cluster.inspect(pick(r.random, r.everyone), pick(r.random, r.idle).name)
	for _, name := range append(l.Replicas, r.cluster.names(func(n node) bool { return n.Kind == "regional" })...) {
		if err := r.settle(); err != nil {
			return err
		}
		err := r.during("kill", []string{name}, func() error {
			r.mustWork(majorityWorks, r.idle, r.except([]string{name}), "in a rolling restart, without "+name)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mustWork has a new client write to each group, and read it, at one of the entries.
func (r *run) mustWork(p promise, groups []group, entries []string, when string) {
	each(groups, func(g group) {
		c := r.newClient("")
		c.entry = pick(c.random, entries)
		done := c.use(g)
		r.try(p, done.ok(), "%s: %v", when, done)
	})
}

// sureWrite is one that its function never refuses.
func (c *client) sureWrite(g group) call {
	w := c.write(g)
	if w.Method == "spend" {
		w.Method = "grant"
	}
	return w
}

// use writes to a group and reads it. It returns the call that failed, or else the read.
func (c *client) use(g group) *call {
	var done *call
	w := c.sureWrite(g)
	wrote := within(takeoverLimit, func() bool {
		if done = c.do(w, 2*time.Second); done.Code == "stale_id" { // another client has written the key meanwhile, so this ID never will
			w = c.sureWrite(g)
		}
		return done.ok()
	})
	if !wrote {
		return done
	}
	return c.insist(c.read(g), takeoverLimit)
}

// split cuts the cluster in two. Each idle strict group must work on the side that has most of its voters, and only there.
func (r *run) split() error {
	if err := r.settle(); err != nil {
		return err
	}
	type attempt struct {
		group
		voters       []string
		major, minor *client
		won, lost    *call
		beyond       []string // the nodes on minor's side
		worksBeyond  atomic.Bool
	}
	cut := r.some()
	var attempts []*attempt
	for _, g := range r.idle {
		l, ok := r.cluster.inspect(pick(r.random, r.everyone), g.name)
		if !ok || g.level != "strict" {
			continue
		}
		major, minor := r.except(cut), cut
		if 2*len(slices.DeleteFunc(slices.Clone(l.Replicas), func(n string) bool { return !slices.Contains(cut, n) })) > len(l.Replicas) {
			major, minor = minor, major
		}
		a := &attempt{group: g, voters: l.Replicas, beyond: minor, major: r.newClient(pick(r.random, major)), minor: r.newClient(pick(r.random, minor))}
		a.major.do(a.major.read(g), time.Second) // the directory may end up on the other side
		attempts = append(attempts, a)
	}
	err := r.during("partition", cut, func() error {
		each(attempts, func(a *attempt) {
			a.lost, a.won = a.minor.do(a.minor.sureWrite(a.group), time.Second), a.major.use(a.group)
			if !a.won.ok() && !a.lost.ok() { // minor had one second, and perhaps no route
				each(a.beyond, func(entry string) { a.worksBeyond.CompareAndSwap(false, r.newClient(entry).use(a.group).ok()) })
			}
		})
		return r.linger(6 * time.Second)()
	})
	each(attempts, func(a *attempt) {
		// The other side can work only if the voters changed just before the cut, as the read above can make them.
		l, _ := r.cluster.inspect(a.major.entry, a.name)
		changed := !slices.Equal(slices.Sorted(slices.Values(l.Replicas)), slices.Sorted(slices.Values(a.voters)))
		r.try(majorityWorks, a.won.ok() || changed && (a.lost.ok() || a.worksBeyond.Load()), "with voters %v, later %v, and %v cut off: %v", a.voters, l.Replicas, cut, a.won)
		r.try(oneOwner, !a.lost.ok() || changed, "with voters %v and %v cut off: %v", a.voters, cut, a.lost)
	})
	return err
}

// cutOff isolates a site right after its first call to some causal groups. It must take their portable writes, and keep them through a crash.
func (r *run) cutOff() error {
	if err := r.settle(); err != nil {
		return err
	}
	site := pick(r.random, r.everyone)
	type visit struct {
		group
		*client
		known, writes bool // whether the group exists before the first call; whether that call is a write
	}
	var visits []visit
	for i := range 4 {
		v := visit{kinds[5+i/2].named("cut", r.now().Milliseconds(), "-", i), r.newClient(site), i < 2, i%2 == 0}
		if other := r.newClient(pick(r.random, r.except([]string{site}))); v.known && !other.insist(other.create(v.group), takeoverLimit).ok() {
			return errors.New("a healthy cluster made no group")
		}
		visits = append(visits, v)
	}
	each(visits, func(v visit) {
		first := v.read(v.group)
		if v.writes {
			first = v.write(v.group)
		}
		r.try(answers, v.insist(first, takeoverLimit).ok(), "the first call to %s at %s", v.name, site)
		r.exists(v.group)
	})
	return r.during("partition", []string{site}, func() error {
		each(visits, func(v visit) {
			for range 2 {
				done := v.do(v.writeOfKind(v.group, true), 5*time.Second)
				r.try(localWrites, done.Saved == "local", "right after the site's first call: %v", done)
			}
			done := v.do(v.writeOfKind(v.group, false), 3*time.Second)
			r.try(localWrites, done.Status/100 == 5, "a write that only the owner may run: %v", done)
		})
		if err := r.during("kill", []string{site}, r.linger(time.Second)); err != nil {
			return err
		}
		each(visits, func(v visit) { // only its process has ended, so it goes on
			done := v.insist(v.read(v.group), takeoverLimit)
			r.try(localWrites, done.ok(), "after the cut-off site's restart: %v", done)
			done = v.do(v.writeOfKind(v.group, true), 5*time.Second)
			r.try(localWrites, done.Saved == "local", "after the cut-off site's restart: %v", done)
		})
		return nil
	})
}

func (r *run) oneWay() error { return r.during("oneway", r.some(), r.linger(5*time.Second)) }

// storm lays short faults over each other, with no regard for majorities.
func (r *run) storm() error {
	for range 3 {
		killed := r.some()
		paused := pick(r.random, r.except(killed))
		err := r.during("partition", r.some(), func() error {
			_ = r.linger(time.Second)()
			return r.during("pause", []string{paused}, func() error { return r.during("kill", killed, r.linger(2*time.Second)) })
		})
		if err != nil {
			return err
		}
		_ = r.linger(time.Second)()
	}
	return nil
}

// stutter stops the voters of busy groups for moments, some too short for a verdict, and kills some as they catch up.
func (r *run) stutter() error {
	for range 12 {
		name := []string{r.victim()}
		err := r.during("pause", name, r.linger(150*time.Millisecond))
		if err == nil && r.random.IntN(4) == 0 {
			err = errors.Join(r.during("kill", name, r.linger(time.Millisecond)), r.settle())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// stall starves some nodes of their time, for long enough that they may send clients and groups away. Every node must go on answering.
func (r *run) stall() error {
	if err := r.settle(); err != nil {
		return err
	}
	nodes := slices.Compact([]string{r.victim(), pick(r.random, r.everyone)})
	return r.during("stall", nodes, func() error {
		for range 2 {
			_ = r.linger(6 * time.Second)()
			r.mustWork(majorityWorks, r.idle, r.everyone, fmt.Sprint("during stalls of ", nodes))
		}
		return nil
	})
}

// wipe empties a node. Sometimes that is the first regional, and a second `up` starts it.
func (r *run) wipe() error {
	name, viaUp := r.victim(), r.random.IntN(3) == 0
	if viaUp {
		name = r.everyone[0]
	}
	return r.loseDisk("wipe", name, viaUp, func() error {
		_, err := r.cluster.command("fault", "wipe", name)
		return err
	})
}

// restore starts a node from a copy of its folder: one from the start of the run, or one taken seconds before it is killed.
func (r *run) restore() error {
	name := r.victim()
	if r.random.IntN(3) > 0 {
		if err := r.copyFolder(name); err != nil {
			return err
		}
		_ = r.linger(5 * time.Second)()
	}
	return r.loseDisk("restore", name, r.random.IntN(4) == 0, func() error { return r.putBack(name) })
}

func (r *run) putBack(name string) error {
	folder := r.cluster.running.Load().node(name).DataDir
	return errors.Join(os.RemoveAll(folder), exec.Command("cp", "-a", r.copyOf(name), folder).Run())
}

func (r *run) noteLoss(kind, name string) {
	r.record.Faults = append(r.record.Faults, fault{kind, []string{name}, r.now(), r.now(), r.now(), r.now()})
}

func (r *run) copyOf(name string) string { return filepath.Join(r.cluster.dir, "old-"+name) }

func (r *run) copyFolder(name string) error {
	return r.during("pause", []string{name}, func() error { return r.copyNow(name) })
}

func (r *run) copyNow(name string) error {
	return errors.Join(os.RemoveAll(r.copyOf(name)), exec.Command("cp", "-a", r.cluster.running.Load().node(name).DataDir, r.copyOf(name)).Run())
}

// loseDisk brings the node back with a changed disk, and then requires full strength within 40 s.
func (r *run) loseDisk(kind, name string, viaUp bool, change func() error) error {
	if err := r.settle(); err != nil {
		return err
	}
	lose := func() error {
		return r.during("kill", []string{name}, func() error {
			r.noteLoss(kind, name)
			if err := change(); err != nil || !viaUp {
				return err
			}
			return r.upAgain(syscall.SIGKILL)
		})
	}
	var err error
	switch other := []string{pick(r.random, r.except([]string{name}))}; {
	case viaUp || r.random.IntN(3) == 0:
		err = lose()
	case r.random.IntN(2) == 0: // with writes that only it holds
		err = r.during("partition", []string{name}, func() error { return errors.Join(r.linger(3*time.Second)(), lose()) })
	default: // with a peer that has missed writes, and is then among the few to ask
		err = r.during("partition", other, func() error { return errors.Join(r.linger(3*time.Second)(), lose(), r.linger(3*time.Second)()) })
	}
	if err := errors.Join(err, r.awaitStrength(kind, name)); err != nil {
		return err
	}
	return r.proveStrength(name)
}

func (r *run) awaitStrength(kind, name string) error {
	if err := r.settle(); err != nil {
		return err
	}
	ready := r.now()
	status, err := r.cluster.command("status", "--wait", "40s")
	r.try(fullStrength, err == nil, "%.1f s after the %s of %s: %v\n%s", (r.now() - ready).Seconds(), kind, name, err, status)
	return nil
}

// proveStrength takes the cluster at its word: idle groups that list the node must outlive the largest minority of their other voters.
func (r *run) proveStrength(name string) error {
	var killed []string
	layouts := map[group]layout{}
	for _, g := range r.idle {
		l, ok := r.cluster.inspect(name, g.name)
		r.try(fullStrength, ok && len(l.Replicas) >= 3 && slices.Contains(l.Replicas, l.Owner), "%s is laid out as %+v", g.name, l)
		layouts[g] = l
		if others := slices.DeleteFunc(slices.Clone(l.Replicas), func(n string) bool { return n == name }); len(others) > 0 &&
			(killed == nil || len(others) < len(l.Replicas) && r.random.IntN(3) == 0) {
			killed = others[:max(1, len(others)/2)]
		}
	}
	var groups []group
	for g, l := range layouts {
		if left := slices.DeleteFunc(l.Replicas, func(n string) bool { return slices.Contains(killed, n) }); 2*len(left) > len(l.Replicas) {
			groups = append(groups, g)
		}
	}
	return r.during("kill", killed, func() error {
		r.mustWork(fullStrength, groups, r.except(killed), fmt.Sprint("after the repair of ", name, ", without ", killed))
		return nil
	})
}

// upAgain ends `up` with the signal, and runs it again on the same folder.
func (r *run) upAgain(signal syscall.Signal) error {
	before, err := r.cluster.readRoster()
	if err != nil {
		return err
	}
	// A pid may pass to another process, so each node is held by a handle from before it ends.
	processes := map[string]*os.Process{}
	for _, n := range before.Nodes {
		if processes[n.Name], err = os.FindProcess(n.PID); err != nil {
			return err
		}
	}
	f := fault{Kind: "up", Nodes: r.everyone, From: r.now()}
	clean := r.cluster.stop(signal)
	r.try(answers, clean || signal == syscall.SIGKILL, "`up` exits with 0 on %v", signal)
	for _, n := range before.Nodes {
		r.try(answers, within(10*time.Second, func() bool { return processes[n.Name].Signal(syscall.Signal(0)) != nil }), "%s ends with `up`", n.Name)
	}
	err = r.cluster.up()
	f.To = r.now()
	r.record.Faults = append(r.record.Faults, f)
	if err == nil {
		r.mustWork(answers, r.idle[:len(kinds)], r.everyone, "after a second `up`")
	}
	return err
}
