package check

import (
	"fmt"
	"math"
	"slices"
)

// A take deletes a counter, and answers with the count that it saw.

// took gives the least and the most that a take can have seen.
func (r *request) took() (least, most int64) {
	least = math.MaxInt64
	for _, op := range r.attempts {
		if !mayHaveRun(op) {
			continue
		}
		o, err := r.outcome(op.Result)
		if op.Code != "" || err != nil {
			return 0, math.MaxInt64
		}
		least, most = min(least, o.seen.n), max(most, o.seen.n)
	}
	return least, most
}

// checkTaken is checkCount for a counter that is taken from. A take removes the adds that it had seen, and no others, once.
// Sure are the writes that the view must reflect.
func (v view) checkTaken(sure func(*causalWrite) bool) *Finding {
	begun := v.begunBy(v.until)
	least, most := min(v.initial.n, 0)+begun.down, max(v.initial.n, 0)+begun.up
	if least == 0 { // only of adds that all go one way does a sum say how much was seen
		least = v.initial.n
		var gone int64
		for _, w := range v.writes {
			if w.start <= v.until && sure(w) {
				least += w.n
			}
		}
		for _, w := range v.takes {
			if w.start > v.until || slices.Contains(w.attempts, v.op) {
				continue
			}
			sawLeast, sawMost := w.took()
			least -= min(least, sawMost)
			if sure(w) {
				knew := v.initial.n
				v.within(w.past, func(chain []link) { knew += chain[len(chain)-1].sums.up })
				gone = max(gone, sawLeast, knew)
			}
		}
		most -= gone
	}
	if v.seen.n < least || v.seen.n > most {
		return v.wrong(fmt.Sprintf("but the adds, less those that a take had seen, allow only %d to %d", least, most))
	}
	return nil
}
