package report

import (
	"fmt"
	"strings"
)

// Strength is how the nodes were in one second.
type Strength struct {
	Silent int64 `json:"silent_nodes"`
	Weak   int64 `json:"groups_under_strength"`
}

// AddStrength counts what some nodes said in a second.
func (t *Tally) AddStrength(second int, s Strength) {
	for len(t.Strength) <= second {
		t.Strength = append(t.Strength, Strength{})
	}
	t.Strength[second].Silent += s.Silent
	t.Strength[second].Weak += s.Weak
}

// fullStrength gives the seconds from the end of the run until no node had a group to repair, or nil if they still had.
func (t *Tally) fullStrength() *float64 {
	if t.StillWeak {
		return nil
	}
	last := len(t.Strength)
	for last > 0 && t.Strength[last-1].Weak == 0 {
		last--
	}
	return new(max(float64(last)-t.Run.Seconds, 0))
}

// weakSpells describes the stretches in which some group was under strength.
func weakSpells(seconds []Strength) string {
	var spells []string
	for from := 0; from < len(seconds); from++ {
		until, peak := from, int64(0)
		for ; until < len(seconds) && seconds[until].Weak > 0; until++ {
			peak = max(peak, seconds[until].Weak)
		}
		if peak > 0 {
			spells, from = append(spells, fmt.Sprintf("from %d to %d s (%d groups at most)", from, until, peak)), until
		}
	}
	return strings.Join(spells, ", ")
}
