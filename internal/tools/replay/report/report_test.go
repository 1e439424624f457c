package report

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/check"
)

var passed = &check.Report{Pass: true}

func TestPercentilesAreWithinOnePercentAndNeverLow(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	var h Histogram
	exact := make([]time.Duration, 10_000)
	for i := range exact {
		exact[i] = time.Duration(r.ExpFloat64() * float64(20*time.Millisecond))
		h.Add(exact[i])
	}
	slices.Sort(exact)
	s := h.Spread(h.Count)
	for rank, got := range map[int]Millis{5000: s.P50, 9900: s.P99, 9990: s.P999} {
		if want := MillisOf(exact[rank-1]); got < want || got > want*1.011 {
			t.Errorf("rank %d: %v, want %v", rank, float64(got), float64(want))
		}
	}
	if s := h.Spread(h.Count + 20); !math.IsInf(float64(s.P999), 1) || math.IsInf(float64(s.P99), 1) {
		t.Errorf("with 0.2%% unanswered: %+v", s)
	}
}

func TestARunThatMeasuredItsGeneratorFails(t *testing.T) {
	for _, c := range []struct {
		prompt, behind int
		refused        int64
		want           string
	}{{0, 5000, 0, ""}, {600_000, 5001, 0, ""}, {400_000, 5001, 0, "sent 1.234% of calls over 30ms late"}, {0, 0, 1, "no open file"}} {
		tally := play(NewTally(Run{}), func(int) bool { return true })
		tally.Timing(Lag).fill(bucketOf(Deadline), int64(c.prompt))
		tally.Timing(Lag).fill(bucketOf(time.Second), int64(c.behind))
		tally.Events[NoFileToSpare] = c.refused
		if r := New(tally, passed); r.Passed != (c.want == "") || !strings.Contains(r.verdict(), c.want) {
			t.Errorf("%+v: %s", c, r.verdict())
		}
	}
}

func TestLateCallsAreCountedInAllAndByTheirCellsLoad(t *testing.T) {
	parts := []*Tally{NewTally(Run{Seconds: 1, Part: 1, Parts: 2}), NewTally(Run{Seconds: 1, Part: 2, Parts: 2})}
	for cell, calls := range map[string]int{"quiet": 10, "calm": 124, "hot": 1000} {
		for i := range calls {
			o := &Outcome{Cell: cell}
			if cell == "hot" && i < 37 {
				o.Cause = Queueing
			}
			parts[i%2].Add(o)
		}
	}
	whole, _ := mergeAll(parts)
	r := New(whole, passed)
	if want := []Load{{0, 2, Cell{134, 0}}, {1000, 1, Cell{1000, 37}}}; !slices.Equal(r.Loads, want) {
		t.Errorf("the loads are %v", r.Loads)
	}
	var page strings.Builder
	if err := r.WriteHTML(&page); err != nil || !strings.Contains(page.String(), "37 were not") {
		t.Errorf("the page lacks the number of late calls: %v", err)
	}
}

// play counts 100 calls in each of 30 seconds. In seconds 12 to 21, the first ten of each are refused.
func play(t *Tally, mine func(call int) bool) *Tally {
	for i := range 3000 {
		o := &Outcome{At: time.Duration(i) * 10 * time.Millisecond, Latency: 20 * time.Millisecond, Radio: 12 * time.Millisecond, Reachable: true, Method: "kv.get", Rows: []string{"strict read"}}
		if i >= 1200 && i < 2200 && i%100 < 10 {
			o.Refusal, o.Cause = "timeout", OwnerOut
		}
		if mine(i) {
			t.Add(o)
		}
	}
	return t
}

func everyCall(int) bool { return true }

func TestRefusalsAreMisses(t *testing.T) {
	r := New(play(NewTally(Run{Seconds: 30}), everyCall), passed)
	if r.All.OnTime != 2900.0/3000 || r.Worst.OnTime != 0.9 || !strings.Contains(r.Worst.Name, "from 12 s") || r.Refusals["timeout"] != 100 || r.All.NoRadio.Mean != 8 || !r.Passed {
		t.Errorf("%v", r)
	}
}

func TestWhatFailsARun(t *testing.T) {
	lost := play(NewTally(Run{}), everyCall)
	lost.Total("kv/a").Add(5, true)
	lost.Total("kv/a").Add(2, false)
	lost.Total("kv/a").Final = []int64{4}
	unread := play(NewTally(Run{}), everyCall)
	unread.Total("kv/b").Add(1, true)
	for want, r := range map[string]*Report{
		"no final read":   New(unread, passed),
		"floor":           New(play(NewTally(Run{MinAnswered: 0.99}), everyCall), passed),
		"did not pass":    New(play(NewTally(Run{}), everyCall), &check.Report{}),
		"no call":         New(NewTally(Run{}), passed),
		"between 5 and 7": New(lost, passed),
	} {
		if r.Passed || !strings.Contains(r.String(), want) {
			t.Errorf("want a failure with %q, got\n%v", want, r)
		}
	}
}

func TestSavedPartsMergeIntoTheWhole(t *testing.T) {
	var parts []*Tally
	for part := 1; part <= 2; part++ {
		tally := play(NewTally(Run{Seconds: 30, Part: part, Parts: 2}), func(i int) bool { return i%2 == part-1 })
		tally.Total("score/a").Add(3, true)
		tally.Total("score/a").Final = []int64{6}
		path := filepath.Join(t.TempDir(), "part.json")
		if err := New(tally, nil).Save(path); err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadPart(path)
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, loaded)
	}
	merged, err := mergeAll(parts)
	if err != nil {
		t.Fatal(err)
	}
	whole := play(NewTally(Run{Seconds: 30, Parts: 2}), everyCall)
	whole.Events[TotalsChecked] = 1
	got, _ := json.Marshal(New(merged, passed))
	if want, _ := json.Marshal(New(whole, passed)); string(got) != string(want) {
		t.Errorf("merged:\n%s\nwhole:\n%s", got, want)
	}
	if half, err := mergeAll(parts[:1]); err != nil || New(half, passed).Passed || !strings.Contains(half.Problems[0], "2/2 is missing") {
		t.Errorf("a run without one of its parts gives %v, %v", half.Problems, err)
	}
	for want, wrong := range map[string][]*Tally{"twice": {parts[0], parts[0]}, "different": {parts[0], NewTally(Run{Part: 2})}} {
		if _, err := mergeAll(wrong); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPageKeepsNamesAsText(t *testing.T) {
	tally := play(NewTally(Run{Seconds: 30}), everyCall)
	tally.Faults = []Fault{{Kind: "pause", Nodes: []string{"<script>"}, From: 1, Until: 2}}
	var page strings.Builder
	if err := New(tally, passed).WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	if text := page.String(); strings.Contains(text, "<script") || !strings.Contains(text, "&lt;script") || strings.Contains(text, "NaN") || strings.Count(text, "<polyline") != 8 {
		t.Error(text)
	}
}

func TestPartsAgreeOnTheTimeBackToFullStrength(t *testing.T) {
	var parts []*Tally
	for part, weak := range [][]int64{{0, 5, 1, 0, 0}, {0, 2, 0, 0, 3, 1, 0}} {
		parts = append(parts, NewTally(Run{Seconds: 4, Part: part + 1, Parts: 2}))
		for second, groups := range weak {
			parts[part].AddStrength(second, Strength{Weak: groups})
		}
	}
	parts[0].Cluster = &Cluster{}
	merged, _ := mergeAll(parts)
	text := New(merged, nil).String()
	for _, want := range []string{"full 2.0 s after the end", "from 1 to 3 s (7 groups at most), from 4 to 6 s (3 groups at most)"} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in\n%s", want, text)
		}
	}
}

func mergeAll(parts []*Tally) (*Tally, error) {
	return Merge(len(parts), func(i int) (*Tally, error) { return parts[i], nil })
}
