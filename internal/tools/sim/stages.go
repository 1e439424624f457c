package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// Twins are two functions that are always released together. Each method says what module ran it, and only the newer export has "extra".
var twins = [...]string{"left", "right"}

func init() {
	which := func(c *Invocation) Object { return Object{"module": c.Code.Module} }
	for export, extras := range map[string][]string{"twin": nil, "newer twin": {"extra"}} {
		methods := map[string]Method{
			"show": {false, which},
			"add": {true, func(c *Invocation) Object {
				c.Add("n", 1)
				return which(c)
			}},
			function.MigrationMethod("step"): {true, func(c *Invocation) Object {
				if c.Staged {
					c.World.Failf("staged code migrates %s", c.Group)
				}
				return Object{}
			}},
		}
		for _, name := range extras {
			methods[name] = Method{false, which}
		}
		Functions[export] = Native{Level: call.Strict, Methods: methods}
	}
}

func (p *Plan) twin(name, module, export string, migrations ...string) function.Deployment {
	d := function.Deployment{Name: name, Code: function.Code{Module: module, Export: export}, Manifest: p.manifestOf(export)}
	d.Manifest.Migrations = migrations
	return d
}

func versionsAt(at *node.Node, name string) []function.Deployment {
	return slices.DeleteFunc(at.Functions(), func(d function.Deployment) bool { return d.Name != name })
}

// releaseTwins works out each one's next version from what a node has, as the API does.
func releaseTwins(next func(name string, versions []function.Deployment) (function.Deployment, *call.Error)) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) {
		var release []function.Deployment
		for _, name := range twins {
			versions := versionsAt(at, name)
			d, err := next(name, versions)
			if err != nil {
				done(err)
				return
			}
			d.Version = uint64(len(versions)) + 1
			release = append(release, d)
		}
		at.Release(release, func(_ []function.Deployment, err *call.Error) { done(err) })
	}
}

// PlayStages stages, widens, finishes, withdraws and rolls back releases of two functions, amid calls, moves, cuts and crashes.
// No node may have one function's part of a release without the other's, and each call must run the code that its version gives its group.
func (w *World) PlayStages() {
	if !w.mayListMigrations() {
		return
	}
	ship := func(module string, migrations ...string) {
		w.Demand("release", releaseTwins(func(name string, _ []function.Deployment) (function.Deployment, *call.Error) {
			return w.twin(name, module, "twin", migrations...), nil
		}))
	}
	ship("twins")
	var groups []call.Group
	for i := range 12 {
		g := call.Group{Function: twins[i%2], Name: fmt.Sprint("player", i/2, "/things")}
		w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Strict+call.Level(i%3), done) })
		w.CallAt(Pick(w.Rand, w.Machines...), call.Request{Group: g, Method: "add", Argument: []byte("{}"), ID: w.TimedID(0)})
		groups = append(groups, g)
	}
	w.followEnding(groups...)
	archive := w.Saved(groups[0])
	ship("migrating twins", "step") // which the groups are still to get when the first stage comes
	w.Demand("stage", w.stageTwins(0.5))

	type run struct {
		group   call.Group
		version uint64
		Module  string
	}
	var runs []run
	for until := w.Now + 8*time.Second; w.Now < until; w.Pass(w.UpTo(40 * time.Millisecond)) {
		m, g := Pick(w.Rand, w.Machines...), Pick(w.Rand, groups...)
		switch w.checkTwins(m); {
		case w.Chance(0.05):
			m.Operate(Pick(w.Rand, w.stageTwins(Pick(w.Rand, 0.2, 0.5, 0.8, 1)), shareTwins(Pick(w.Rand, 0, 0.3, 0.9, 1)), rollBackTwins, w.spoilTwins), func(*call.Error) {})
		case w.Chance(0.03):
			w.moveAtRandom(m, g)
		case w.Chance(0.01):
			w.upset(m)
		default:
			req := call.Request{Group: g, Method: Pick(w.Rand, "show", "show", "extra", "add"), Argument: []byte("{}"), ID: w.TimedID(0), FreshID: true, Timeout: 2 * time.Second}
			w.Send(m, req, func(reply call.Reply) {
				if r := (run{group: g, version: reply.FunctionVersion}); reply.Err == nil && json.Unmarshal(reply.Result, &r) == nil {
					runs = append(runs, r)
				}
			})
		}
	}
	w.Pass(5 * time.Second)
	if w.Chance(0.3) {
		w.restoreOne(groups[0], archive, w.UpTo(2*time.Second))
		w.Stats["restores amid a stage"]++
	}
	ship("last twins", "step")
	for _, r := range runs {
		var versions []function.Deployment
		w.Await(ProgressWithin, func() string {
			if versions = Ask(w.Machines[0].Process, func(n *node.Node) []function.Deployment { return versionsAt(n, r.group.Function) }); uint64(len(versions)) < r.version {
				return fmt.Sprintf("%s lacks version %d of %s", w.Machines[0].Name, r.version, r.group.Function)
			}
			return ""
		})
		if code, staged := versions[r.version-1].CodeFor(r.group); code.Module != r.Module {
			w.Failf("%s ran %q at version %d, which gives it %q", r.group, r.Module, r.version, code.Module)
		} else if staged {
			w.Stats["staged runs"]++
		}
	}
}

var errNoTwins = call.Errorf(call.Conflict, "this node has no such version of the twins")

func (w *World) stageTwins(share float64) func(*node.Node, func(*call.Error)) {
	module := fmt.Sprint("twins", w.Unique())
	return releaseTwins(func(name string, versions []function.Deployment) (function.Deployment, *call.Error) {
		if len(versions) == 0 {
			return function.Deployment{}, errNoTwins
		}
		return versions[len(versions)-1].WithShare(w.twin(name, module, "newer twin", "step"), share)
	})
}

func shareTwins(share float64) func(*node.Node, func(*call.Error)) {
	return releaseTwins(func(_ string, versions []function.Deployment) (function.Deployment, *call.Error) {
		if len(versions) == 0 || versions[len(versions)-1].Stage == nil {
			return function.Deployment{}, errNoTwins
		}
		current := versions[len(versions)-1]
		return current.WithShare(current.Staged(), share)
	})
}

var rollBackTwins = releaseTwins(func(_ string, versions []function.Deployment) (function.Deployment, *call.Error) {
	if len(versions) > 0 {
		if previous, ok := function.Previous(versions); ok {
			return previous, nil
		}
	}
	return function.Deployment{}, errNoTwins
})

// spoilTwins tries a release whose second function drops its migration.
func (w *World) spoilTwins(at *node.Node, done func(*call.Error)) {
	at.Release([]function.Deployment{w.twin(twins[0], "spoilt", "twin", "step"), w.twin(twins[1], "spoilt", "twin")}, func(_ []function.Deployment, err *call.Error) {
		if err == nil {
			w.Failf("a release that drops a migration is deployed")
		} else if err.Code == call.Conflict {
			w.Stats["releases refused"]++
		}
		done(err)
	})
}

func (w *World) checkTwins(m *Machine) {
	m.Operate(func(at *node.Node, done func(*call.Error)) {
		if left, right := versionsAt(at, twins[0]), versionsAt(at, twins[1]); !slices.EqualFunc(left, right, func(a, b function.Deployment) bool { return slices.Equal(a.Modules(), b.Modules()) }) {
			w.Failf("%s has %d versions of one twin, and %d of the other, or they differ", m.Name, len(left), len(right))
		}
		done(nil)
	}, func(*call.Error) {})
}
