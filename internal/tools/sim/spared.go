package sim

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// To a node, slow clocks that are put right are just like right ones that go wrong. So it keeps the keys that they
// have jumped over, unseen, for as long as those still had to live. In any other run an ended key must go at once.

// setClock sets a machine's wall clock, and notes how slow or fast any two regionals' have been together.
func (w *world) setClock(m *machine, skew time.Duration) {
	m.skew = skew
	var skews []time.Duration
	for _, m := range w.machines {
		if m.Kind == member.Regional {
			skews = append(skews, m.skew)
		}
	}
	const leastLeap = 10 * time.Second
	if slices.Sort(skews); len(skews) > 1 && skews[1] <= -leastLeap {
		w.post.sparedFor = max(w.post.sparedFor, -skews[1])
	}
	w.clockWasAhead = w.clockWasAhead || len(skews) > 1 && skews[len(skews)-2] > timeSlack
}

// outwaitSpared demands that the keys which the audit has let pass are removed in their time.
func (w *world) outwaitSpared() {
	if p := &w.post; p.spared {
		w.sleep(p.sparedFor + p.sparedFor/50) // for the rates of the clocks
		p.sparedFor = 0
		w.await(progressWithin, w.audit)
	}
}

// sleep lets a long time pass at no cost.
func (w *world) sleep(d time.Duration) {
	for _, m := range w.machines {
		w.after(d, m.pause())
	}
	w.pass(d + 2*time.Second)
}
