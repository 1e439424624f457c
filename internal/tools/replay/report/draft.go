package report

import (
	"encoding/json"
	"math"
	"time"
)

// Drafter encodes a Tally again and again as its run goes, as reports that LoadPart reads.
type Drafter struct {
	Teams  []string          // see Draft
	closed []json.RawMessage // seconds whose calls have all ended
}

// Encode gives the report that is left if the generator dies. It has no totals, which only final reads could settle.
func (d *Drafter) Encode(t *Tally, draft Draft, allEndedBy time.Duration) ([]byte, error) {
	for len(d.closed) < min(int(allEndedBy/time.Second), len(t.Seconds)) {
		second, err := json.Marshal(t.Seconds[len(d.closed)])
		if err != nil {
			return nil, err
		}
		d.closed = append(d.closed, second)
	}
	partial := *t
	draft.Teams = d.Teams
	partial.Totals, partial.Drafts = nil, []Draft{draft}
	return json.Marshal(map[string]any{"format": Format, "tally": struct {
		*Tally
		Seconds []json.RawMessage `json:"seconds"`
	}{&partial, d.closed}})
}

// Draft marks the record of a generator that died.
type Draft struct {
	Part    int     `json:"part"`
	Seconds float64 `json:"seconds"` // into the run
	// Teams are the counters that it may have added to since. The others' writes still say how high each must be at least.
	Teams []string `json:"teams"`
}

// allowFor lifts the upper bound of the counters that a dead generator shared.
func (t *Tally) allowFor(d Draft) {
	for _, team := range d.Teams {
		if total := t.Totals[team]; total != nil {
			total.High = math.MaxInt64
		}
	}
}
