package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const maxTotalsShown = 10

// Total is the ledger of a counter whose history is not kept: what its writes allow it to be, and what it was at the end.
type Total struct {
	Low   int64   `json:"low,omitempty"`
	High  int64   `json:"high,omitempty"`
	Final []int64 `json:"final,omitempty"`
}

// Total gives a counter's ledger.
func (t *Tally) Total(name string) *Total {
	return entry(t.Totals, name, func() *Total { return &Total{} })
}

// Add counts a change that was applied or, if it is not certain, may have been.
func (t *Total) Add(change int64, certain bool) {
	if certain || change < 0 {
		t.Low += change
	}
	if certain || change > 0 {
		t.High += change
	}
}

func (t *Total) merge(other *Total) {
	t.Low, t.High, t.Final = t.Low+other.Low, t.High+other.High, append(t.Final, other.Final...)
}

func (t *Total) holds() bool {
	return len(t.Final) > 0 && t.Low <= slices.Min(t.Final) && slices.Max(t.Final) <= t.High
}

// TotalsChecked is the event of SettleTotals finding a counter right.
const TotalsChecked = "final totals checked"

// SettleTotals drops the named ledgers that hold. One that several generators write can be settled only once they are merged.
func (t *Tally) SettleTotals(complete func(name string) bool) {
	maps.DeleteFunc(t.Totals, func(name string, total *Total) bool {
		settled := complete(name) && total.holds()
		if settled {
			t.Events[TotalsChecked]++
		}
		return settled
	})
}

func (t *Tally) wrongTotals() (problems []string) {
	t.SettleTotals(func(string) bool { return true })
	var wrong, unread []string
	for _, name := range slices.Sorted(maps.Keys(t.Totals)) {
		if len(t.Totals[name].Final) == 0 {
			unread = append(unread, name)
		} else {
			wrong = append(wrong, name)
		}
	}
	if len(unread) > 0 {
		problems = append(problems, fmt.Sprintf("%d groups had no final read, so their totals are not checked, such as %s", len(unread), strings.Join(unread[:min(len(unread), 3)], ", ")))
	}
	for i, name := range wrong {
		if i == maxTotalsShown {
			return append(problems, fmt.Sprintf("%d more final totals are wrong", len(wrong)-i))
		}
		total := t.Totals[name]
		problems = append(problems, fmt.Sprintf("%s ended at %v, but its writes come to between %d and %d", name, total.Final, total.Low, total.High))
	}
	return problems
}
