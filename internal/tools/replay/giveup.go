package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tagalong/internal/tools/replay/report"
)

const (
	// Each part says this often how it fares, and a run is given up after so many bad stretches in a row.
	pulseEvery, badPulses = 5 * time.Second, 4
	pulseGroup, overKey   = "pulse", "over"
	// A part that can't hear the others may be the only one that is ill, so it holds on for so many times as long.
	patienceAlone = 4
)

var errGivenUp = errors.New("the run was given up")

// pulse is how many of a part's calls ended in one stretch, and how many of them on time.
type pulse struct{ Stretch, Calls, OnTime int64 }

// giveUpIfBad ends a run whose share on time stays below Config.GiveUpBelow. Every part judges the sum of all, and the first to give up tells the others.
func (r *run) giveUpIfBad() error {
	var last pulse
	for stretch, bad := int64(1), 0; r.GiveUpBelow > 0 && time.Duration(stretch)*pulseEvery < r.Duration; stretch++ {
		// They take turns, so that the group is not called by all at once.
		if !r.waitUntil(time.Duration(stretch)*pulseEvery + time.Second*time.Duration(r.Part.Index)/time.Duration(r.Part.Of)) {
			break
		}
		var now pulse
		r.ledger.update(func(t *report.Tally) {
			now = pulse{Calls: t.Rows[report.All].Calls, OnTime: t.Rows[report.All].OnTime()}
		})
		sum, heard, over := r.addPulses(pulse{stretch, now.Calls - last.Calls, now.OnTime - last.OnTime})
		share := float64(sum.OnTime) / float64(max(sum.Calls, 1))
		switch last = now; {
		case share >= r.GiveUpBelow:
			bad = 0
		case heard:
			bad += patienceAlone
		default:
			bad++
		}
		if over || bad >= badPulses*patienceAlone {
			if r.Part.Of > 1 && heard && !over {
				_, _ = r.callParts(pulseGroup, "put", `{"key":"`+overKey+`","value":"yes"}`) // or they judge for themselves
			}
			return fmt.Errorf("%w: under %g%% of calls were on time for %v, and lately %.1f%%", errGivenUp, 100*r.GiveUpBelow, badPulses*pulseEvery, 100*share)
		}
		if r.Part.Of > 1 && r.leads() {
			r.Progress(fmt.Sprintf("all parts: %.2f%% of their last %d calls on time", 100*share, sum.Calls))
		}
	}
	return nil
}

// addPulses tells the other parts of one, and adds their latest. If the cluster is too ill for that, it stands alone.
func (r *run) addPulses(own pulse) (sum pulse, heard, over bool) {
	if r.Part.Of == 1 {
		return own, true, false
	}
	var got struct{ Values map[string]string }
	_, _ = r.callParts(pulseGroup, "put", fmt.Sprintf(`{"key":"%d","value":"%d %d %d"}`, r.Part.Index, own.Stretch, own.Calls, own.OnTime))
	all, _ := r.callParts(pulseGroup, "dump", `{}`)
	heard = json.Unmarshal(all, &got) == nil
	delete(got.Values, fmt.Sprint(r.Part.Index))
	sum = own
	for _, text := range got.Values {
		var other pulse
		if _, err := fmt.Sscan(text, &other.Stretch, &other.Calls, &other.OnTime); err == nil && other.Stretch >= own.Stretch-1 {
			sum.Calls, sum.OnTime = sum.Calls+other.Calls, sum.OnTime+other.OnTime
		}
	}
	return sum, heard, got.Values[overKey] != ""
}
