package report

import (
	"fmt"
	"math/bits"
	"slices"
)

// lightestLoad is the calls a second below which all cells are counted together. Each further band is twice as busy.
const lightestLoad = 125

// Cell counts the calls that were made in one.
type Cell struct {
	Calls int64 `json:"calls"`
	Late  int64 `json:"late"`
}

func (c *Cell) add(other Cell) { c.Calls, c.Late = c.Calls+other.Calls, c.Late+other.Late }

// Load sums up the cells that had at least From calls a second over the run, and fewer than the next.
type Load struct {
	From  int `json:"from_calls_per_second"`
	Cells int `json:"cells"`
	Cell
}

// loads is empty for one part of a run, which knows no cell's whole load.
func (t *Tally) loads() (all []Load) {
	if t.Run.Part > 0 || t.Run.Seconds == 0 {
		return nil
	}
	for _, cell := range t.Cells {
		band := bits.Len(uint(float64(cell.Calls) / t.Run.Seconds / lightestLoad))
		for len(all) <= band {
			all = append(all, Load{From: 1 << len(all) / 2 * lightestLoad})
		}
		all[band].Cells++
		all[band].add(*cell)
	}
	return slices.DeleteFunc(all, func(l Load) bool { return l.Cells == 0 })
}

func loadTable(loads []Load, late int64) table {
	t := table{Title: "By a cell's calls a second", Head: []string{"cells", "calls", "on time", "late", "of all late"}}
	for _, l := range loads {
		t.add(fmt.Sprintf("%d to %d", l.From, max(2*l.From, lightestLoad)), l.Cells, l.Calls, percent(1-float64(l.Late)/float64(l.Calls)), l.Late,
			fmt.Sprintf("%.0f%%", 100*float64(l.Late)/float64(max(late, 1))))
	}
	return t
}
