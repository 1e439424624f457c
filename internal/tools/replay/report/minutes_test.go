package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestALongRunIsGivenMinuteByMinute(t *testing.T) {
	tally := NewTally(Run{Seconds: 90})
	for second := range 90 {
		o := &Outcome{At: time.Duration(second) * time.Second, Latency: 20 * time.Millisecond}
		if second >= 87 {
			o.Cause = Queueing
		}
		tally.Add(o)
	}
	second := Usage{Stolen: 0.025, GeneratorCPUPerCall: 200}
	second.AddSince(Usage{CPUSeconds: 1, Frames: 100}, Usage{CPUSeconds: 1.02, Frames: 200})
	second.AddSince(Usage{CPUSeconds: 7, Frames: 900}, Usage{CPUSeconds: 0.004, Frames: 50}) // it was restarted
	tally.Minutes = []Usage{{CPUSeconds: 0.03, Frames: 180}, second}

	r := New(tally, nil)
	var page strings.Builder
	if err := r.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	for _, form := range []string{r.String(), strings.NewReplacer("<td>", " ", "</td>", " ").Replace(page.String())} {
		for _, want := range []string{"minute 1 60 100.000% 20.0 500 3.00 0.0%", "minute 2 30 90.000% 20.0 800 5.00 2.5% 200"} {
			if !strings.Contains(strings.Join(strings.Fields(form), " "), want) {
				t.Errorf("no row %q in:\n%s", want, form)
			}
		}
	}
	if data, err := json.Marshal(r); err != nil || !strings.Contains(string(data), `"frames_per_call":5,"machine_stolen":0.025`) {
		t.Errorf("the JSON lacks the second minute: %v", err)
	}
}

func TestThePartsAddUpWhatTheirNodesUsed(t *testing.T) {
	var parts []*Tally
	for part, stolen := range []float64{0.1, 0.3} {
		tally := NewTally(Run{Seconds: 61, Part: part + 1, Parts: 2})
		tally.Add(&Outcome{})
		for _, used := range []*Usage{tally.Minutes.At(0), tally.After.At(part)} {
			used.Add(Usage{Machines: 1, Stolen: stolen})
			used.AddSince(Usage{NodeSeconds: 5, Frames: 1, Counts: map[string]uint64{Moves: 7}}, Usage{NodeSeconds: 35, Frames: 4, Counts: map[string]uint64{Moves: 67}})
		}
		parts = append(parts, tally)
	}
	whole, err := mergeAll(parts)
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(New(whole, nil).String()), " ")
	for _, want := range []string{"from 0s 1.0 0.00 0.10 0.00 2.00", "from 30s 1.0 0.00 0.10 0.00 2.00 0.00 0.00 0.0% 30.0%"} {
		if !strings.Contains(text, want) {
			t.Errorf("no row %q in %s", want, text)
		}
	}
	if m := New(whole, nil).Minutes[0]; m.FramesPerCall != 3 || m.Counts[Moves] != 120 || inPercent(m.Stolen) != "20.0" {
		t.Errorf("the first minute is %+v", m)
	}
}
