package report

import (
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestMergedPartsSayWhereTheTimeWent(t *testing.T) {
	const ms, parts = time.Millisecond, 10
	began := time.Unix(1e9, 0)
	var tallies []*Tally
	for part := 1; part <= parts; part++ {
		tally := NewTally(Run{Part: part, Parts: parts, Seconds: 1})
		g := Generator{Part: part, Calls: 100, OnTime: 100}
		for i := range g.Calls {
			o := Outcome{Latency: 14 * ms, Radio: 12 * ms, Passage: Passage{Kind: "strict write", Floor: 13 * ms, Phases: [phases]time.Duration{OnRadio: 12 * ms, CommitSync: 2 * ms}}}
			if part == 7 && i < 10 {
				o.Passage.Phases[InQueue], o.Latency, o.Cause = 38*ms, 52*ms, Queueing
				g.OnTime--
			}
			tally.Add(&o)
		}
		g.LongestWait = tally.LongestWait()
		g.Stages = []Stint{{Name: Seeding, From: began, Until: began.Add(time.Duration(part*part) * time.Second), Calls: 5, Machine: Shares{Stolen: float64(part) / 100, Idle: 1 - float64(part)/100}}}
		tally.Generators = []Generator{g}
		path := filepath.Join(t.TempDir(), "part.json")
		if err := New(tally, nil).Save(path); err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadPart(path)
		if err != nil {
			t.Fatal(err)
		}
		tallies = append(tallies, loaded)
	}
	sum, err := mergeAll(tallies)
	if err != nil {
		t.Fatal(err)
	}
	r := New(sum, passed)
	for i, want := range []struct{ calls, took, queue float64 }{{100, 14, 0}, {10, 52, 38}, {10, 52, 38}} {
		b := r.Breakdowns[i]
		if off := math.Abs(float64(b.Took)-want.took) + math.Abs(float64(b.Phases["queue"])-want.queue) + math.Abs(float64(b.Floor)-13); off > 1e-6 || float64(b.Calls) != want.calls {
			t.Errorf("got %+v, want %+v", b, want)
		}
	}
	if c := r.Stages[0]; c.Half != 25 || c.Most != 81 || c.Last != 100 || c.Tail != parts || c.Median[Stolen] != 0.05 || c.P90[Stolen] != 0.09 || c.Worst[Idle] != 0.9 {
		t.Errorf("seeding went %+v", c)
	}
	if worst := strings.Join(worstTable(r.Generators).Rows[0], " "); !strings.HasPrefix(worst, "part 7 90.000% 100.0%") || !strings.HasSuffix(worst, "queue 95%") {
		t.Errorf("the worst is %s", worst)
	}
}
