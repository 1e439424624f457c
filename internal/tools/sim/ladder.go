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
	LadderFunction = "ladder"
	ladderRungs    = 12
	// BrokenLadder begins the name of a module whose last step fails.
	BrokenLadder = "broken"
)

func LadderExport(rung int) string { return fmt.Sprint(LadderFunction, " ", rung) }

func RungKey(rung int) string { return fmt.Sprint("rung/", rung) }

// countOn fails the run unless the group is new, or is on a rung.
func countOn(c *Invocation, rung int) int64 {
	counts := Collect(c, "rung/", function.Counter)
	if _, there := counts[strconv.Itoa(rung)]; len(counts) > 1 || len(counts) == 1 && !there {
		c.World.Failf("%s of %s expects %s on rung %d, and finds %v", c.Method, c.Code.Export, c.Group, rung, counts)
	}
	return counts[strconv.Itoa(rung)]
}

func LadderAt(rung int) Native {
	add := func(c *Invocation, n int64) Object {
		countOn(c, rung)
		return Object{"count": c.Add(RungKey(rung), n)}
	}
	methods := map[string]Method{
		"count": {false, func(c *Invocation) Object { return Object{"count": countOn(c, rung)} }},
		"touch": {true, func(c *Invocation) Object { return add(c, 0) }},
		"add":   {true, func(c *Invocation) Object { return add(c, 1) }},
		"stir": {true, func(c *Invocation) Object {
			c.Emit(function.Effect{Op: function.SetTimer, Key: "touch", Method: "touch", Value: []byte("{}"), At: c.Millis() + c.Arg.Lat})
			c.Emit(function.Effect{Op: function.Send, To: call.Group{Function: LadderFunction, Name: c.Arg.Key}, Method: "touch", Value: []byte("{}")})
			return add(c, 1)
		}},
	}
	for step := range rung {
		methods[function.MigrationMethod(strconv.Itoa(step+1))] = Method{true, func(c *Invocation) Object {
			if step+1 == rung && strings.HasPrefix(c.Code.Module, BrokenLadder) {
				return nil
			}
			if len(Collect(c, "rung/", AsText)) == 0 {
				c.World.Failf("%s is new, and gets %s", c.Group, c.Method)
			}
			c.World.Stats["steps of migrations"]++
			c.Add(RungKey(step+1), countOn(c, step))
			c.Emit(function.Effect{Op: function.Delete, Key: RungKey(step)})
			return Object{}
		}}
	}
	return Native{Level: call.Strict, Methods: methods}
}

func init() {
	for rung := range ladderRungs + 1 {
		Functions[LadderExport(rung)] = LadderAt(rung)
	}
}

// LadderRelease is some code for a rung.
type LadderRelease struct {
	Rung   int
	Module string
}

func (r LadderRelease) Deploy(at *node.Node, done func(*call.Error)) { r.under(new(Plan))(at, done) }

func (r LadderRelease) under(p *Plan) func(*node.Node, func(*call.Error)) {
	manifest := p.manifestOf(LadderExport(r.Rung))
	for step := range r.Rung {
		manifest.Migrations = append(manifest.Migrations, strconv.Itoa(step+1))
	}
	return func(at *node.Node, done func(*call.Error)) {
		at.Deploy(LadderFunction, function.Code{Module: r.Module, Export: LadderExport(r.Rung)}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// ladder is an operator and some callers.
type ladder struct {
	*World
	groups       []call.Group
	saved, tried map[call.Group]int64  // adds
	versions     map[call.Group]uint64 // the highest seen
	releases     []LadderRelease       // that have been tried
	reached      int                   // the highest rung that is known to be deployed
	archives     map[call.Group][]byte
}

// imported is the group that takes the others' archives, and whose count therefore proves nothing.
var imported = call.Group{Function: LadderFunction, Name: "imported"}

// mayListMigrations is false while an upgrade is unfinished.
func (w *World) mayListMigrations() bool {
	return !slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Disk.Format() < version.Fourth })
}

// playLadder deploys steps, and tries to roll them back, amid calls, watches, timers, messages, imports, moves, cuts and crashes.
func (w *World) playLadder() {
	if !w.mayListMigrations() {
		return
	}
	l := &ladder{
		World: w, saved: map[call.Group]int64{}, tried: map[call.Group]int64{}, versions: map[call.Group]uint64{},
		archives: map[call.Group][]byte{}, releases: []LadderRelease{{0, "ladder"}},
	}
	w.Demand("deploy", l.releases[0].under(&w.Plan))
	for level := call.Strict; level <= call.Causal; level++ {
		for _, name := range []string{"busy ", "idle "} {
			g := call.Group{Function: LadderFunction, Name: name + level.String()}
			w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
			l.groups = append(l.groups, g)
		}
	}
	l.groups = append(l.groups, imported)
	w.followEnding(l.groups...)
	w.SlowCalls, w.SlowTime = Pick(w.Rand, 0, 0.3), Between(w.Rand, 50*time.Millisecond, 800*time.Millisecond)
	for until := w.Now + 15*time.Second; w.Now < until; w.Pass(w.UpTo(30 * time.Millisecond)) {
		if m := Pick(w.Rand, w.Machines...); w.Chance(0.07) {
			Pick(w.Rand, l.release, l.release, l.rollBack, l.export, l.importOne, l.move, l.move, l.upset)(m)
		} else if g := Pick(w.Rand, l.groups...); !strings.HasPrefix(g.Name, "idle") || w.Chance(0.02) {
			l.call(m, g)
		}
	}
	w.SlowCalls = 0
	w.Pass(5 * time.Second)
	if saved := l.archives[l.groups[0]]; saved != nil && w.Chance(0.4) {
		old, _ := state.ParseArchive(saved) // it is a node's own
		old.Exact = true
		w.restoreOne(imported, old.Bytes(), w.UpTo(2*time.Second))
		w.Stats["restores of ladders"]++
	}
	l.conclude()
}

func (l *ladder) call(entry *Machine, g call.Group) {
	req := call.Request{Group: g, Method: "count", Argument: Encode(Argument{Key: Pick(l.Rand, l.groups...).Name, Lat: l.Rand.Int64N(2000)}), Timeout: 2 * time.Second}
	if l.Chance(0.15) {
		req.Method, req.ID = Pick(l.Rand, "add", "add", "stir"), l.TimedID(0)
		l.tried[g]++
	} else if l.Chance(0.2) {
		req.Watch, req.After = true, l.versions[g]
	}
	l.Send(entry, req, func(reply call.Reply) {
		l.versions[g] = max(l.versions[g], reply.Version)
		if reply.Err == nil && req.ID != "" {
			l.saved[g]++
		}
	})
}

func (l *ladder) release(at *Machine) {
	last := l.releases[len(l.releases)-1]
	l.ship(at, LadderRelease{min(last.Rung+l.Rand.IntN(3), ladderRungs), fmt.Sprint(Pick(l.Rand, "sound", "sound", "sound", BrokenLadder), l.Unique())})
}

func (l *ladder) rollBack(at *Machine) { l.ship(at, Pick(l.Rand, l.releases...)) }

func (l *ladder) ship(at *Machine, r LadderRelease) {
	if !slices.Contains(l.releases, r) {
		l.releases = append(l.releases, r)
	}
	reached := l.reached
	at.Operate(r.under(&l.Plan), func(err *call.Error) {
		switch {
		case err == nil && r.Rung < reached:
			l.Failf("code with %d migrations is deployed after code with %d", r.Rung, reached)
		case err == nil:
			l.reached = max(l.reached, r.Rung)
		case err.Code == call.Conflict && r.Rung >= l.releases[len(l.releases)-1].Rung:
			l.Failf("code that has every migration is refused: %v", err)
		case err.Code == call.Conflict:
			l.Stats["rollbacks refused"]++
		}
	})
}

func (l *ladder) export(at *Machine) {
	g := Pick(l.Rand, l.groups[:2]...) // which are strict, as a new group is
	at.Operate(func(n *node.Node, done func(*call.Error)) {
		n.Export(g, func(archive []byte, err *call.Error) {
			if err == nil {
				l.archives[g] = archive
			}
			done(err)
		})
	}, func(*call.Error) {})
}

// importOne may first make an archive another cluster's, whose code or whose steps this one has never had.
func (l *ladder) importOne(at *Machine) {
	if len(l.archives) == 0 {
		return
	}
	archive, _ := state.ParseArchive(l.archives[Pick(l.Rand, slices.SortedFunc(maps.Keys(l.archives), func(a, b call.Group) int { return strings.Compare(a.Name, b.Name) })...)])
	if l.Chance(0.5) {
		archive.Writer.Module = "unknown"
	}
	foreign := l.Chance(0.2)
	if foreign {
		archive.Migrations = append(archive.Migrations, "unknown")
	}
	at.Operate(func(n *node.Node, done func(*call.Error)) { n.Import(imported, archive.Bytes(), done) }, func(err *call.Error) {
		if err == nil && foreign {
			l.Failf("an archive that has had %q is imported", archive.Migrations)
		} else if err == nil {
			l.Stats["imports onto a ladder"]++
		}
	})
}

func (l *ladder) move(at *Machine) { l.moveAtRandom(at, Pick(l.Rand, l.groups...)) }

func (w *World) moveAtRandom(at *Machine, g call.Group) {
	if to := Pick(w.Rand, w.Machines...); w.Chance(0.5) {
		at.Campaign(&TrackedGroup{Group: g})
	} else {
		at.Operate(func(n *node.Node, done func(*call.Error)) { n.Move(g, to.Name, done) }, func(*call.Error) {})
	}
}

// upset cuts a machine off for a while, so that it misses some deploys, or restarts it.
func (w *World) upset(m *Machine) {
	if w.Chance(0.7) {
		w.After(w.UpTo(4*time.Second), w.Sever(&Cut{Blocks: func(from, to *Machine) bool { return (from == m) != (to == m) }}))
	} else {
		m.Crash()
		m.Start()
	}
}

// conclude mends any broken step, and demands that each group has kept its adds through all of them.
func (l *ladder) conclude() {
	l.Demand("deploy", LadderRelease{ladderRungs, "last"}.under(&l.Plan))
	for _, g := range l.groups {
		var result struct{ Count int64 }
		l.Await(ProgressWithin, func() string {
			reply := l.CallAt(Pick(l.Rand, l.Machines...), call.Request{Group: g, Method: "touch", Argument: []byte("{}"), ID: l.TimedID(0)})
			if reply.Err != nil || json.Unmarshal(reply.Result, &result) != nil {
				return fmt.Sprintf("%s gives %v", g, reply.Err)
			}
			return ""
		})
		if g != imported && (result.Count < l.saved[g] || result.Count > l.tried[g]) {
			l.Failf("%s counts %d, after %d adds of which %d were saved", g, result.Count, l.tried[g], l.saved[g])
		}
	}
}
