package sandbox

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"tagalong/internal/function"
)

// While the node's loop is pressed, and guests are most of its load, calls that would fit a turn run aside: in batches, on its crew, under a turn's limits.
// That needs none of the memory and the fair shares that workers have, and so costs the loop far less. journal/decisions/call-cost/all-cores.md
const (
	// A call steps aside if it takes several times what that costs the loop: so much, and more for each KiB of state that is copied.
	leastAside, leastPerKiB = 20 * time.Microsecond, 1500 * time.Nanosecond
	// batchTime is worth a wake-up, and keeps the crew from its sockets no longer than they keep it from each other.
	batchTime = 200 * time.Microsecond
	// mostAside is how far behind the crew may be. Beyond it the loop runs calls itself, and so its intake sees any overload.
	mostAside = 3 * time.Millisecond
	// A write holds back its group's next until it has come back. So none goes aside from a group that had another within hotFor.
	hotFor = 20 * time.Millisecond
	// Guests are most of the load once they take over half a core, and for at most so long after that.
	dominateFor = 50 * time.Millisecond
)

type aside struct {
	batch     []asideCall
	expected  time.Duration // of the batch
	behind    atomic.Int64  // the expected time of all that has yet to run
	demand    ration        // of the calls that are dear enough to step aside, wherever they run
	writtenAt [1 << 12]time.Duration
}

type asideCall struct {
	inv    *function.Invocation
	done   func(function.Outcome)
	module *module
	image  *image
	report report
	took   time.Duration
}

// noteTime follows a method's usual time. It rises slowly, since any one run may have lost its core.
func (m *method) noteTime(took time.Duration) {
	m.usualTime += (min(took, 2*m.usualTime+leastAside) - m.usualTime) / 8
}

// setsAside reports whether a call is better run aside, and then marks it so.
func (r *Runner) setsAside(inv *function.Invocation, m *method, now time.Duration) bool {
	if m.usualTime < leastAside || r.cfg.Crew == nil {
		return false
	}
	rationed := r.medium.spent(now) && r.cfg.Crew.HasCores() && r.forecast.expect(m, inv.Group.Name) == medium // else it would go to a worker
	if dominate := r.aside.dominate(now, m.usualTime); !rationed && (!dominate || !r.cfg.Crew.Needed()) {
		return false
	}
	hot := inv.Write && r.noteWrite(inv, now) < hotFor
	pays := m.usualTime > leastAside+leastPerKiB*time.Duration(min(inv.StateBytes, function.MostCopiedBytes)>>10)
	if hot || !pays || !inv.MayStepAside || r.forecast.expect(m, inv.Group.Name) >= heavy || m.barred(now) || r.aside.behind.Load() > int64(mostAside) {
		return false
	}
	inv.Aside = m.usualTime
	return true
}

// dominate counts a call, and reports whether such calls take over half a core. With less, the loop is pressed by other work:
// to step aside would gain it little, and cost each call a turn. journal/decisions/overload/small-guests-stay.md
func (a *aside) dominate(now, takes time.Duration) bool {
	a.demand.spend(now, 2*takes)
	a.demand = min(a.demand, ration(now+dominateFor))
	return a.demand.spent(now)
}

// noteWrite says how long ago a group, or one that shares its hash, was last written.
func (r *Runner) noteWrite(inv *function.Invocation, now time.Duration) (since time.Duration) {
	last := &r.aside.writtenAt[maphash.Comparable(r.forecast.seed, inv.Group)%uint64(len(r.aside.writtenAt))]
	since, *last = now-*last, now
	return since
}

func (r *Runner) runAside(inv *function.Invocation, done func(function.Outcome)) {
	a, module := &r.aside, r.modules[inv.Code.Module]
	module.running++
	a.batch = append(a.batch, asideCall{inv: inv, done: done, module: module, image: module.image})
	a.behind.Add(int64(inv.Aside))
	if a.expected += inv.Aside; a.expected >= batchTime {
		r.startBatch()
	}
}

// EndTurn starts the calls that the turn has set aside.
func (r *Runner) EndTurn() {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	r.startBatch()
}

func (r *Runner) startBatch() {
	batch := r.aside.batch
	if len(batch) == 0 {
		return
	}
	r.aside.batch, r.aside.expected = make([]asideCall, 0, len(batch)), 0
	r.background.Add(1)
	r.cfg.Crew.Add(func() {
		defer r.background.Done()
		for i := range batch {
			c, began := &batch[i], monotonic()
			c.report = c.image.trySpare(c.inv, tryFuel)
			c.took = monotonic() - began
			r.aside.behind.Add(-int64(c.inv.Aside))
		}
		r.later(func() {
			for i := range batch {
				r.cameBack(&batch[i])
			}
		})
	})
}

func (r *Runner) cameBack(c *asideCall) {
	if c.module.running--; c.module.retired || r.crowded {
		r.trim()
	}
	m, now := r.method(c.inv), monotonic()
	if m.CPU += c.took; c.took > tryTime {
		m.overran(now, c.took)
	}
	if c.inv.Write {
		r.noteWrite(c.inv, now)
	}
	if c.inv.Aside = 0; c.report.outgrown {
		m.Restarts++
		r.run(c.inv, c.done)
		return
	}
	r.conclude(m, c.inv, c.report, c.took)
	c.done(c.report.Outcome)
}
