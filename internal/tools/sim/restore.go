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
	"tagalong/internal/wire"
)

func init() {
	functions["locker"] = native{level: call.Strict, methods: map[string]method{
		"add":   {true, func(c *invocation) object { return object{"count": c.add("n", 1)} }},
		"count": {false, func(c *invocation) object { return object{"count": c.count("n")} }},
	}}
}

// restoreEvery so many seeds end with a restore. No other checker expects a group to go back.
const restoreEvery = 3

// A restoration takes the steps of a restore, while players go on calling and edges are out.
type restoration struct {
	*world
	steps   int
	lockers []*locker
	closed  bool // every group has stored the closure, and the step that reopens has yet to be asked for
	over    bool
}

type locker struct {
	call.Group
	level call.Level
	// Of the adds that have ended since the closure.
	saved, unknown int64
}

// playRestore demands that no call is served while the function is closed, and that every write which is saved from then on stays.
func (w *world) playRestore() {
	r := &restoration{world: w}
	code := function.Code{Module: "locker", Export: "locker"}
	w.demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy("locker", code, functions["locker"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
	})
	backup := map[call.Level][]byte{}
	for i, level := range []call.Level{call.Strict, call.Strict, call.Bounded, call.Causal} {
		p := r.addLocker("old"+strconv.Itoa(i), level)
		w.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(p.Group, level, done) })
		backup[level] = w.saved(p.Group)
		r.play(p)
	}
	w.pass(w.upTo(3 * time.Second))

	r.upset()
	catchUp := r.keepOwnerBehind(pick(w.rand, r.lockers...))
	barrier := r.step(service.RestoreStep{Close: []string{"locker"}})
	r.holdAll(barrier, call.MaxHold)
	r.closed = true
	r.play(r.addLocker("gone", pick(w.rand, call.Strict, call.Causal))) // which only the backup has
	w.after(w.upTo(2*time.Second), catchUp)
	barrier = r.step(service.RestoreStep{})
	for _, p := range r.lockers {
		w.pass(w.upTo(300 * time.Millisecond))
		r.order("import", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).Import(p.Group, backup[p.level], done) })
	}
	r.holdAll(r.step(service.RestoreStep{}), 0)
	r.closed = false
	r.step(service.RestoreStep{Reopen: true})

	w.pass(4 * time.Second)
	r.over = true
	w.pass(4 * time.Second)
	for _, p := range r.lockers {
		r.audit(p)
	}
	w.stats["restores"]++
}

func (r *restoration) addLocker(name string, level call.Level) *locker {
	p := &locker{Group: call.Group{Function: "locker", Name: name}, level: level}
	r.lockers = append(r.lockers, p)
	return p
}

// upset has some edges miss the news of the catalog, or everything, for a while.
func (r *restoration) upset() {
	edges := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return m.Kind != member.Edge })
	for _, m := range edges {
		touches := func(from, to *machine) bool { return from == m || to == m }
		fault := pick(r.rand, m.pause,
			func() func() { return r.sever(&cut{blocks: touches}) },
			func() func() { return r.sever(&cut{blocks: touches, only: kindsOf(wire.Changes)}) },
		)
		if r.chance(0.6) {
			r.after(r.upTo(20*time.Millisecond), func() { r.after(r.upTo(4*time.Second), fault()) })
		}
	}
}

// keepOwnerBehind lets the edge that owns a group, if one does, work with its voters but hear no news of the catalog.
func (r *restoration) keepOwnerBehind(p *locker) (catchUp func()) {
	info, _ := r.inspect(pick(r.rand, r.machines...), &group{Group: p.Group})
	return r.sever(&cut{only: kindsOf(wire.Changes, wire.Answer), blocks: func(_, to *machine) bool { return to.Name == info.Owner && to.Kind == member.Edge }})
}

func (r *restoration) play(p *locker) {
	req := call.Request{Group: p.Group, Method: pick(r.rand, "add", "count"), Argument: encode(argument{}), ID: r.timedID(0), Timeout: time.Second}
	sentWhileClosed, sentAfter := r.closed, r.closed || r.steps > 1
	r.send(pick(r.rand, r.machines...), req, func(reply call.Reply) {
		// A copy may show the state from before the restore, for as long as its level allows.
		if reply.Err == nil && sentWhileClosed && r.closed && (req.Method == "add" || p.level == call.Strict) {
			r.failf("%s ran %s of %s while its function was closed", reply.Node, req.Method, p.Group)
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
		r.after(r.upTo(60*time.Millisecond), func() { r.play(p) })
	}
}

func (r *restoration) audit(p *locker) {
	var result struct{ Count int64 }
	last := call.Request{Group: p.Group, Method: "add", Argument: encode(argument{}), ID: r.timedID(0)}
	r.await(progressWithin, func() string {
		if reply := r.callAt(pick(r.rand, r.machines...), last); json.Unmarshal(reply.Result, &result) != nil {
			return fmt.Sprintf("%s stays closed: %v", p.Group, reply.Err)
		}
		return ""
	})
	if adds := result.Count - 1; adds < p.saved || adds > p.saved+p.unknown {
		r.failf("%s has %d adds, after %d that were saved and %d that may have been", p.Group, adds, p.saved, p.unknown)
	}
}

// order goes by a regional, since the edges may be out.
func (r *restoration) order(what string, run func(*node.Node, func(*call.Error))) {
	r.await(repairWithin, func() string {
		if err := r.command(pick(r.rand, r.machines...).nearestRegional(), run); err != nil {
			return fmt.Sprintf("%s fails: %v", what, err)
		}
		return ""
	})
}

func (r *restoration) step(step service.RestoreStep) (barrier uint64) {
	step.Restore, step.Step = "a restore", r.steps+1
	r.order("raise a barrier", func(n *node.Node, done func(*call.Error)) {
		step.After = n.Barrier()
		n.RaiseBarrier(step, func(raised uint64, err *call.Error) {
			barrier = raised
			done(err)
		})
	})
	r.steps++
	return barrier
}

func (r *restoration) holdAll(barrier uint64, d time.Duration) {
	for _, p := range r.lockers {
		r.order("hold", func(n *node.Node, done func(*call.Error)) { n.Under(barrier).HoldMessages(p.Group, d, done) })
	}
}

// saved gives a group's archive as a restore would send it.
func (w *world) saved(g call.Group) (data []byte) {
	w.demand("export", func(n *node.Node, done func(*call.Error)) {
		n.Export(g, func(part []byte, err *call.Error) {
			if archive, unread := state.ParseArchive(part); unread == nil {
				archive.Exact = true
				data = archive.Bytes()
			}
			done(err)
		})
	})
	return data
}
