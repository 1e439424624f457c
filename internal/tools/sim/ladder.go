package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// A ladder keeps one count, under the name of its rung. Each migration moves it a rung up, and each method demands to find it on the rung of its own code.
const (
	ladderFunction = "ladder"
	ladderRungs    = 12
	// ladderEvery so many of the seeds that have no other ending end on a ladder.
	ladderEvery = 2
	// brokenLadder begins the name of a module whose last step fails.
	brokenLadder = "broken"
)

func ladderExport(rung int) string { return fmt.Sprint(ladderFunction, " ", rung) }

func rungKey(rung int) string { return fmt.Sprint("rung/", rung) }

// countOn fails the run unless the group is new, or is on a rung.
func countOn(c *invocation, rung int) int64 {
	counts := collect(c, "rung/", function.Counter)
	if _, there := counts[strconv.Itoa(rung)]; len(counts) > 1 || len(counts) == 1 && !there {
		c.world.failf("%s of %s expects %s on rung %d, and finds %v", c.Method, c.Code.Export, c.Group, rung, counts)
	}
	return counts[strconv.Itoa(rung)]
}

func ladderAt(rung int) native {
	add := func(c *invocation, n int64) object {
		countOn(c, rung)
		return object{"count": c.add(rungKey(rung), n)}
	}
	methods := map[string]method{
		"count": {false, func(c *invocation) object { return object{"count": countOn(c, rung)} }},
		"touch": {true, func(c *invocation) object { return add(c, 0) }},
		"add":   {true, func(c *invocation) object { return add(c, 1) }},
		"stir": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.SetTimer, Key: "touch", Method: "touch", Value: []byte("{}"), At: c.now() + c.arg.Lat})
			c.emit(function.Effect{Op: function.Send, To: call.Group{Function: ladderFunction, Name: c.arg.Key}, Method: "touch", Value: []byte("{}")})
			return add(c, 1)
		}},
	}
	for step := range rung {
		methods[function.MigrationMethod(strconv.Itoa(step+1))] = method{true, func(c *invocation) object {
			if step+1 == rung && strings.HasPrefix(c.Code.Module, brokenLadder) {
				return nil
			}
			if len(collect(c, "rung/", asText)) == 0 {
				c.world.failf("%s is new, and gets %s", c.Group, c.Method)
			}
			c.world.stats["steps of migrations"]++
			c.add(rungKey(step+1), countOn(c, step))
			c.emit(function.Effect{Op: function.Delete, Key: rungKey(step)})
			return object{}
		}}
	}
	return native{level: call.Strict, methods: methods}
}

func init() {
	for rung := range ladderRungs + 1 {
		functions[ladderExport(rung)] = ladderAt(rung)
	}
}

// ladderRelease is some code for a rung.
type ladderRelease struct {
	rung   int
	module string
}

func (r ladderRelease) deploy(at *node.Node, done func(*call.Error)) {
	manifest := functions[ladderExport(r.rung)].manifest()
	for step := range r.rung {
		manifest.Migrations = append(manifest.Migrations, strconv.Itoa(step+1))
	}
	at.Deploy(ladderFunction, function.Code{Module: r.module, Export: ladderExport(r.rung)}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
}

// ladder is an operator and some callers.
type ladder struct {
	*world
	groups       []call.Group
	saved, tried map[call.Group]int64  // adds
	versions     map[call.Group]uint64 // the highest seen
	releases     []ladderRelease       // that have been tried
	reached      int                   // the highest rung that is known to be deployed
	archives     map[call.Group][]byte
}

// imported is the group that takes the others' archives, and whose count therefore proves nothing.
var imported = call.Group{Function: ladderFunction, Name: "imported"}

// mayListMigrations is false while an upgrade is unfinished.
func (w *world) mayListMigrations() bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.format() < version.Fourth })
}

// playLadder deploys steps, and tries to roll them back, amid calls, watches, timers, messages, imports, moves, cuts and crashes.
func (w *world) playLadder() {
	if !w.mayListMigrations() {
		return
	}
	l := &ladder{
		world: w, saved: map[call.Group]int64{}, tried: map[call.Group]int64{}, versions: map[call.Group]uint64{},
		archives: map[call.Group][]byte{}, releases: []ladderRelease{{0, "ladder"}},
	}
	w.demand("deploy", l.releases[0].deploy)
	for level := call.Strict; level <= call.Causal; level++ {
		for _, name := range []string{"busy ", "idle "} {
			g := call.Group{Function: ladderFunction, Name: name + level.String()}
			w.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
			l.groups = append(l.groups, g)
		}
	}
	l.groups = append(l.groups, imported)
	w.slowCalls, w.slowTime = pick(w.rand, 0, 0.3), between(w.rand, 50*time.Millisecond, 800*time.Millisecond)
	for until := w.now + 15*time.Second; w.now < until; w.pass(w.upTo(30 * time.Millisecond)) {
		if m := pick(w.rand, w.machines...); w.chance(0.07) {
			pick(w.rand, l.release, l.release, l.rollBack, l.export, l.importOne, l.move, l.move, l.upset)(m)
		} else if g := pick(w.rand, l.groups...); !strings.HasPrefix(g.Name, "idle") || w.chance(0.02) {
			l.call(m, g)
		}
	}
	w.slowCalls = 0
	w.pass(5 * time.Second)
	l.conclude()
}

func (l *ladder) call(entry *machine, g call.Group) {
	req := call.Request{Group: g, Method: "count", Argument: encode(argument{Key: pick(l.rand, l.groups...).Name, Lat: l.rand.Int64N(2000)}), Timeout: 2 * time.Second}
	if l.chance(0.15) {
		req.Method, req.ID = pick(l.rand, "add", "add", "stir"), l.timedID(0)
		l.tried[g]++
	} else if l.chance(0.2) {
		req.Watch, req.After = true, l.versions[g]
	}
	l.send(entry, req, func(reply call.Reply) {
		l.versions[g] = max(l.versions[g], reply.Version)
		if reply.Err == nil && req.ID != "" {
			l.saved[g]++
		}
	})
}

func (l *ladder) release(at *machine) {
	last := l.releases[len(l.releases)-1]
	l.ship(at, ladderRelease{min(last.rung+l.rand.IntN(3), ladderRungs), fmt.Sprint(pick(l.rand, "sound", "sound", "sound", brokenLadder), l.unique())})
}

func (l *ladder) rollBack(at *machine) { l.ship(at, pick(l.rand, l.releases...)) }

func (l *ladder) ship(at *machine, r ladderRelease) {
	if !slices.Contains(l.releases, r) {
		l.releases = append(l.releases, r)
	}
	reached := l.reached
	at.operate(r.deploy, func(err *call.Error) {
		switch {
		case err == nil && r.rung < reached:
			l.failf("code with %d migrations is deployed after code with %d", r.rung, reached)
		case err == nil:
			l.reached = max(l.reached, r.rung)
		case err.Code == call.Conflict && r.rung >= l.releases[len(l.releases)-1].rung:
			l.failf("code that has every migration is refused: %v", err)
		case err.Code == call.Conflict:
			l.stats["rollbacks refused"]++
		}
	})
}

func (l *ladder) export(at *machine) {
	g := pick(l.rand, l.groups[:2]...) // which are strict, as a new group is
	at.operate(func(n *node.Node, done func(*call.Error)) {
		n.Export(g, func(archive []byte, err *call.Error) {
			if err == nil {
				l.archives[g] = archive
			}
			done(err)
		})
	}, func(*call.Error) {})
}

// importOne may first make an archive another cluster's, whose code or whose steps this one has never had.
func (l *ladder) importOne(at *machine) {
	if len(l.archives) == 0 {
		return
	}
	archive, _ := state.ParseArchive(l.archives[pick(l.rand, slices.SortedFunc(maps.Keys(l.archives), func(a, b call.Group) int { return strings.Compare(a.Name, b.Name) })...)])
	if l.chance(0.5) {
		archive.Writer.Module = "unknown"
	}
	foreign := l.chance(0.2)
	if foreign {
		archive.Migrations = append(archive.Migrations, "unknown")
	}
	at.operate(func(n *node.Node, done func(*call.Error)) { n.Import(imported, archive.Bytes(), done) }, func(err *call.Error) {
		if err == nil && foreign {
			l.failf("an archive that has had %q is imported", archive.Migrations)
		} else if err == nil {
			l.stats["imports onto a ladder"]++
		}
	})
}

func (l *ladder) move(at *machine) {
	g, to := pick(l.rand, l.groups...), pick(l.rand, l.machines...)
	if l.chance(0.5) {
		at.campaign(&group{Group: g})
	} else {
		at.operate(func(n *node.Node, done func(*call.Error)) { n.Move(g, to.Name, done) }, func(*call.Error) {})
	}
}

// upset cuts a machine off for a while, so that it misses some deploys, or restarts it.
func (l *ladder) upset(m *machine) {
	if l.chance(0.7) {
		l.after(l.upTo(4*time.Second), l.sever(&cut{blocks: func(from, to *machine) bool { return (from == m) != (to == m) }}))
	} else {
		m.crash()
		m.start()
	}
}

// conclude mends any broken step, and demands that each group has kept its adds through all of them.
func (l *ladder) conclude() {
	l.demand("deploy", ladderRelease{ladderRungs, "last"}.deploy)
	for _, g := range l.groups {
		var result struct{ Count int64 }
		l.await(progressWithin, func() string {
			reply := l.callAt(pick(l.rand, l.machines...), call.Request{Group: g, Method: "touch", Argument: []byte("{}"), ID: l.timedID(0)})
			if reply.Err != nil || json.Unmarshal(reply.Result, &result) != nil {
				return fmt.Sprintf("%s gives %v", g, reply.Err)
			}
			return ""
		})
		if g != imported && (result.Count < l.saved[g] || result.Count > l.tried[g]) {
			l.failf("%s counts %d, after %d adds of which %d were saved", g, result.Count, l.tried[g], l.saved[g])
		}
	}
}
