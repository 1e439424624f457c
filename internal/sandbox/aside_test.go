package sandbox

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/crew"
	"tagalong/internal/function"
	"tagalong/samples"
)

func newBusyRig(t *testing.T) *rig {
	c := new(crew.Crew)
	c.SetCores(3)
	c.SetBusy(true)
	return newRig(t, Config{Crew: c})
}

// dear makes a call's method seem to take so long, on a node that has never been slow, and whose load is mostly guests.
func (r *rig) dear(inv *function.Invocation, takes time.Duration) *function.Invocation {
	m := r.method(inv)
	m.usualTime, m.overruns, r.medium, inv.MayStepAside = takes, 0, 0, true
	r.aside.demand.spend(monotonic(), time.Hour)
	return inv
}

// stepsAside makes a call, and reports whether it left the turn without going to a worker.
func (r *rig) stepsAside(inv *function.Invocation) bool {
	_, finished := r.Try(inv)
	aside := inv.Aside > 0
	if !finished {
		r.Run(inv, func(function.Outcome) { finished = true })
		r.EndTurn()
		r.until(func() bool { return finished })
	}
	return aside
}

func TestCallsThatStepAsideGetTheirOwnOutcomes(t *testing.T) {
	t.Parallel()
	r := newBusyRig(t)
	hash := r.load(samples.Module())
	pending, asides := 0, 0
	for n := range 500 {
		inv := r.dear(r.invocation(hash, "inventory.grant", fmt.Sprintf(`{"item":"lamp","n":%d}`, n)), 4*leastAside)
		inv.Group.Name, inv.State = fmt.Sprint(n), new(state)
		check := func(o function.Outcome) {
			if pending--; string(o.Result) != fmt.Sprintf(`{"count":%d}`, n) {
				t.Errorf("call %d gave %s, %v", n, o.Result, o.Err)
			}
		}
		pending++
		if outcome, finished := r.Try(inv); finished {
			check(outcome)
			continue
		}
		if inv.Aside > 0 {
			asides++
		}
		r.Run(inv, check)
	}
	r.EndTurn()
	r.until(func() bool { return pending == 0 })
	if least := int(mostAside/(4*leastAside)) / 2; asides < least || r.aside.behind.Load() != 0 || r.modules[hash].running != 0 {
		t.Fatalf("%d calls stepped aside; %d ns and %d calls still count as under way", asides, r.aside.behind.Load(), r.modules[hash].running)
	}
}

func TestACallStaysInTheTurnUnlessLeavingPays(t *testing.T) {
	t.Parallel()
	r := newBusyRig(t)
	hash := r.load(samples.Module())
	for _, c := range []struct {
		what  string
		edit  func(*function.Invocation)
		aside bool
	}{
		{"a dear call on a pressed node", func(*function.Invocation) {}, true},
		{"a cheap call", func(inv *function.Invocation) { r.dear(inv, leastAside/2) }, false},
		{"a call that the node needs at once", func(inv *function.Invocation) { inv.MayStepAside = false }, false},
		{"a call whose state is dearer to copy", func(inv *function.Invocation) { inv.StateBytes = function.MostCopiedBytes }, false},
		{"a write to a hot group", func(inv *function.Invocation) { r.noteWrite(inv, monotonic()+time.Hour) }, false},
		{"a call while the crew is behind", func(*function.Invocation) { r.aside.behind.Store(2 * int64(mostAside)) }, false},
		{"a call on a node that is pressed by other work", func(*function.Invocation) { r.aside.demand = 0 }, false},
		{"a call on a node that isn't busy", func(*function.Invocation) { r.cfg.Crew.SetBusy(false) }, false},
	} {
		r.aside = aside{}
		inv := r.dear(r.invocation(hash, "inventory.grant", `{"item":"lamp","n":1}`), 4*leastAside)
		r.noteWrite(inv, -time.Hour)
		if c.edit(inv); r.stepsAside(inv) != c.aside {
			t.Errorf("%s: stepping aside is %v", c.what, !c.aside)
		}
	}
}

func TestGuestsDominateOnlyWhileTheyTakeOverHalfACore(t *testing.T) {
	t.Parallel()
	const takes = 2 * leastAside
	var a aside
	var now time.Duration
	for _, percent := range []time.Duration{30, 45, 60, 300, 30} {
		dominate := false
		for end := now + time.Second; now < end; now += takes * 100 / percent {
			dominate = a.dominate(now, takes)
		}
		if dominate != (percent > 50) {
			t.Errorf("after a second at %d%% of a core, dominating is %v", percent, dominate)
		}
	}
}

func TestAMediumCallStepsAsideOnceTheTurnsShareIsSpent(t *testing.T) {
	t.Parallel()
	r := newBusyRig(t)
	r.cfg.Crew.SetBusy(false)
	inv := r.loop(r.load(looper()), "g", 2*lightFuel)
	inv.Write = false
	for _, debt := range []time.Duration{0, time.Hour} {
		r.dear(inv, 4*leastAside)
		r.forecast.note(r.method(inv), "g", medium)
		if r.medium.spend(monotonic(), debt); r.stepsAside(inv) != (debt > 0) {
			t.Errorf("with a debt of %v, stepping aside is %v", debt, debt == 0)
		}
	}
}

func TestACallThatOutgrowsATurnAsideEndsOnAWorker(t *testing.T) {
	t.Parallel()
	r := newBusyRig(t)
	hash := r.load(looper())
	large := func() *function.Invocation {
		inv := r.dear(r.loop(hash, "large", 3*tryFuel), 4*leastAside)
		inv.Write = false
		return inv
	}
	if aside, m := r.stepsAside(large()), r.method(large()); !aside || m.Restarts != 1 || m.Queued != 1 || m.Runs != 1 {
		t.Fatalf("stepping aside is %v, and the call cost %+v", aside, m.Cost)
	}
	if r.stepsAside(large()) {
		t.Fatal("a call that is known to be large stepped aside")
	}
}
