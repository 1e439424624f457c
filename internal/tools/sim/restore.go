package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/history"
	"tagalong/internal/wire"
)

func init() {
	Functions["locker"] = Native{Level: call.Strict, Methods: map[string]Method{
		"add":   {true, func(c *Invocation) Object { return Object{"count": c.Add("n", 1)} }},
		"count": {false, func(c *Invocation) Object { return Object{"count": c.Count("n")} }},
	}}
}

// A restoration takes the steps of a restore, while players go on calling and edges are out.
type Restoration struct {
	*World
	steps   int
	lockers []*locker
	closed  bool // every group has stored the closure, and the step that reopens has yet to be asked for
	over    bool
	// lateFrom, unless zero, is when a write is so far beyond the closure that the restore must name its group.
	lateFrom time.Duration
}

type locker struct {
	call.Group
	level call.Level
	// Of the adds that have ended since the closure.
	saved, unknown int64
	// savedLate says that an add was saved though it was sent well after the closure, and named that a hold has said so.
	savedLate, named bool
}

// playRestore demands that no call is served while the function is closed, and that every write which is saved from then on stays.
func (w *World) playRestore() {
	if !w.mayListMigrations() {
		return
	}
	r := &Restoration{World: w}
	code := function.Code{Module: "locker", Export: "locker"}
	w.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("locker", code, w.manifestOf("locker"), func(_ function.Deployment, err *call.Error) { done(err) })
	})
	backup := map[call.Level][]byte{}
	for i, level := range []call.Level{call.Strict, call.Strict, call.Bounded, call.Causal} {
		p := r.addLocker("old"+strconv.Itoa(i), level)
		w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(p.Group, level, done) })
		backup[level] = w.Saved(p.Group)
		r.play(p)
	}
	w.Pass(w.UpTo(3 * time.Second))

	r.upset()
	catchUp := r.keepOwnerBehind(Pick(w.Rand, r.lockers...))
	r.cutOffTogether()
	barrier := r.Step(service.RestoreStep{Close: []string{"locker"}})
	r.lateFrom = w.Now + NamedAfter
	r.holdAll(barrier, call.MaxHold)
	r.closed, r.lateFrom = true, 0
	r.play(r.addLocker("gone", Pick(w.Rand, call.Strict, call.Causal))) // which only the backup has
	w.After(w.UpTo(2*time.Second), catchUp)
	barrier = r.Step(service.RestoreStep{})
	for _, p := range r.lockers {
		if w.Chance(0.5) {
			w.moveAtRandom(Pick(w.Rand, w.Machines...), p.Group)
		}
		w.Pass(w.UpTo(300 * time.Millisecond))
		r.Order("import", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(p.Group, backup[p.level], done) })
	}
	r.holdAll(r.Step(service.RestoreStep{}), 0)
	r.closed = false
	r.Step(service.RestoreStep{Reopen: true})

	w.Pass(4 * time.Second)
	r.over = true
	w.Pass(4 * time.Second)
	for _, p := range r.lockers {
		r.audit(p)
	}
	w.Stats["restores"]++
}

// restoreOne takes one group back, with its function closed for some time. Its own play judges it.
func (w *World) restoreOne(g call.Group, archive []byte, lingers time.Duration) (closed, reopened time.Duration) {
	r := &Restoration{World: w, lockers: []*locker{{Group: g}}}
	r.upset()
	r.holdAll(r.Step(service.RestoreStep{Close: []string{g.Function}}), call.MaxHold)
	closed = w.Now
	barrier := r.Step(service.RestoreStep{})
	r.Order("import", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(g, archive, done) })
	w.Pass(lingers)
	r.holdAll(r.Step(service.RestoreStep{}), 0)
	reopened = w.Now
	r.Step(service.RestoreStep{Reopen: true})
	w.Stats["restores"]++
	return closed, reopened
}

func (r *Restoration) addLocker(name string, level call.Level) *locker {
	p := &locker{Group: call.Group{Function: "locker", Name: name}, level: level}
	r.lockers = append(r.lockers, p)
	r.followEnding(p.Group)
	return p
}

// upset has some edges miss the news of the catalog, or everything, for a while.
func (r *Restoration) upset() {
	edges := slices.DeleteFunc(slices.Clone(r.Machines), func(m *Machine) bool { return m.Kind != member.Edge })
	for _, m := range edges {
		touches := func(from, to *Machine) bool { return from == m || to == m }
		fault := Pick(r.Rand, m.Pause,
			func() func() { return r.Sever(&Cut{Blocks: touches}) },
			func() func() { return r.Sever(&Cut{Blocks: touches, Only: KindsOf(wire.Changes)}) },
		)
		if r.Chance(0.6) {
			r.After(r.UpTo(20*time.Millisecond), func() { r.After(r.UpTo(4*time.Second), fault()) })
		}
	}
}

// NamedAfter is how long after a closure a write is sure to count as late, if the nodes' times agree.
const NamedAfter = 2 * time.Second

// cutOffTogether may leave all edges with each other for some seconds.
func (r *Restoration) cutOffTogether() {
	if r.Chance(0.3) {
		r.After(Between(r.Rand, 3*time.Second, 6*time.Second), r.Sever(&Cut{Blocks: func(from, to *Machine) bool { return from.Kind != to.Kind }}))
	}
}

// keepOwnerBehind lets the edge that owns a group, if one does, work with its voters but hear no news of the catalog.
func (r *Restoration) keepOwnerBehind(p *locker) (catchUp func()) {
	info, _ := r.Inspect(Pick(r.Rand, r.Machines...), &TrackedGroup{Group: p.Group})
	return r.Sever(&Cut{Only: KindsOf(wire.Changes, wire.Answer), Blocks: func(_, to *Machine) bool { return to.Name == info.Owner && to.Kind == member.Edge }})
}

func (r *Restoration) play(p *locker) {
	req := call.Request{Group: p.Group, Method: Pick(r.Rand, "add", "count"), Argument: Encode(Argument{}), ID: r.TimedID(0), Timeout: time.Second}
	sentWhileClosed, sentAfter := r.closed, r.closed || r.steps > 1
	sentLate := r.lateFrom != 0 && r.Now >= r.lateFrom
	r.Send(Pick(r.Rand, r.Machines...), req, func(reply call.Reply) {
		// A copy may show the state from before the restore, for as long as its level allows.
		if reply.Err == nil && sentWhileClosed && r.closed && (req.Method == "add" || p.level == call.Strict) {
			r.Failf("%s ran %s of %s while its function was closed", reply.Node, req.Method, p.Group)
		}
		if reply.Err == nil && sentLate && req.Method == "add" && p.level != call.Causal {
			p.savedLate = true
		}
		switch {
		case req.Method != "add":
		case reply.Err == nil && sentAfter:
			p.saved++
		case reply.Err == nil || reply.Err.MaybeApplied:
			p.unknown++
		}
	})
	if !r.over {
		r.After(r.UpTo(60*time.Millisecond), func() { r.play(p) })
	}
}

func (r *Restoration) audit(p *locker) {
	var result struct{ Count int64 }
	last := call.Request{Group: p.Group, Method: "add", Argument: Encode(Argument{}), ID: r.TimedID(0)}
	r.Await(ProgressWithin, func() string {
		if reply := r.CallAt(Pick(r.Rand, r.Machines...), last); json.Unmarshal(reply.Result, &result) != nil {
			return fmt.Sprintf("%s stays closed: %v", p.Group, reply.Err)
		}
		return ""
	})
	if p.savedLate {
		if r.Stats["writes undone after a closure"]++; !p.named && r.datesWrites() {
			r.Failf("%s saved a write after its function was closed, and the restore has undone it with no word", p.Group)
		}
	}
	if adds := result.Count - 1; adds < p.saved || adds > p.saved+p.unknown {
		r.Failf("%s has %d adds, after %d that were saved and %d that may have been", p.Group, adds, p.saved, p.unknown)
	}
}

// Order goes by a regional, since the edges may be out.
func (r *Restoration) Order(what string, run func(*node.Node, func(*call.Error))) {
	r.Await(RepairWithin, func() string {
		if err := r.Command(Pick(r.Rand, r.Machines...).NearestRegional(), run); err != nil {
			return fmt.Sprintf("%s fails: %v", what, err)
		}
		return ""
	})
}

func (r *Restoration) Step(step service.RestoreStep) (barrier uint64) {
	step.Restore, step.Step = fmt.Sprint("restore ", r.Stats["restores"]), r.steps+1
	r.Records = append(r.Records, history.Record{Restore: &history.Restore{}})
	r.Order("raise a barrier", func(n *node.Node, done func(*call.Error)) {
		step.After = n.Barrier()
		n.RaiseBarrier(step, func(raised uint64, err *call.Error) {
			barrier = raised
			done(err)
		})
	})
	r.steps++
	return barrier
}

func (r *Restoration) holdAll(barrier uint64, d time.Duration) {
	for _, p := range r.lockers {
		p.named = r.Hold(barrier, p.Group, d) || p.named
	}
}

// Hold reports whether the group has saved a write since its function was closed.
func (r *Restoration) Hold(barrier uint64, g call.Group, d time.Duration) (late bool) {
	r.Order("hold", func(n *node.Node, done func(*call.Error)) {
		n.Under(barrier).Hold(g, d, func(wasLate bool, err *call.Error) {
			late = late || wasLate
			done(err)
		})
	})
	return late
}

// datesWrites is false of a cluster that may be at an earlier version, or whose clocks differ.
func (w *World) datesWrites() bool {
	return !slices.Contains(w.Faults, "upgrade") && !slices.Contains(w.Faults, "step clock") && !w.WrongClocks
}

// Exported gives the archive of a group that fits one part.
func (w *World) Exported(g call.Group) (data []byte) {
	w.Demand("export", func(n *node.Node, done func(*call.Error)) {
		n.Export(g, func(part []byte, err *call.Error) {
			data = part
			done(err)
		})
	})
	return data
}

// Saved gives a group's archive as a restore would send it.
func (w *World) Saved(g call.Group) []byte {
	archive, err := state.ParseArchive(w.Exported(g))
	if err != nil {
		return nil
	}
	archive.Exact = true
	return archive.Bytes()
}
