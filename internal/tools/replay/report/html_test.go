package report

import (
	"strings"
	"testing"
)

func TestAPlotTellsNoMissFromOne(t *testing.T) {
	r := &Report{Run: Run{Seconds: 2}, Seconds: []Row{{Calls: 9}, {Calls: 9, Misses: map[Cause]int64{Queueing: 1}}}}
	p := r.plot("", 1, 10, series{"", func(s Row) float64 { return float64(s.Misses[Queueing]) }})
	if got := strings.TrimSpace(p.Lines[0].Points); got != "225,180 675,160" {
		t.Errorf("the points are %s", got)
	}
	for _, cause := range Causes {
		if meanings[cause] == "" {
			t.Errorf("%s is not explained", cause)
		}
	}
}

func TestAPlotsScaleHoldsEveryValue(t *testing.T) {
	r := &Report{Run: Run{Seconds: 3}, Seconds: []Row{{Calls: 1}, {Calls: 10}, {Calls: 10_000}}}
	p := r.plot("", 10, 100, series{"", func(s Row) float64 { return float64(s.Calls) }})
	if got := strings.TrimSpace(p.Lines[0].Points); got != "150,160 450,120 750,0" || p.Up[1].Label != "1" {
		t.Errorf("the points are %s, on the scale %v", got, p.Up)
	}
}
