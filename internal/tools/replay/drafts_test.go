package replay

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/history"
	"tagalong/internal/tools/replay/report"
)

// writePart leaves the files of one of a run's two parts. The history of one that has died breaks off.
func writePart(t *testing.T, tally *report.Tally, died bool, ops []history.Op) (saved, recorded string) {
	dir := t.TempDir()
	saved, recorded = filepath.Join(dir, "part.json"), filepath.Join(dir, "part.zst")
	out, err := history.Create(recorded, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, op := range ops {
		out.Op(op)
	}
	err = out.Flush()
	flushed, _ := os.ReadFile(recorded)
	if err != nil || out.Close() != nil || report.New(tally, nil).Save(saved) != nil || died && os.WriteFile(recorded, flushed, 0o600) != nil {
		t.Fatal("the part's files could not be written", err)
	}
	return saved, recorded
}

// Part 2 dies with two writes under way, to a team and to a traveller's group. All is checked, to its last moment and beyond.
func TestADeadGeneratorHidesNoViolationAndMakesNone(t *testing.T) {
	death := time.Now()
	op := func(part uint64, ago time.Duration, group, method, argument, result string) history.Op {
		at := history.Time(death.Add(-ago).UnixNano())
		return history.Op{
			Group: group, Client: 2 + part - 1, ID: fmt.Sprint(ago), Method: method, Argument: []byte(argument), Result: []byte(result), Start: at, End: at + 1000,
		}
	}
	leaving := func(op history.Op) history.Op {
		op.Open, op.Code, op.MaybeApplied, op.Result, op.End = true, history.NoAnswer, true, nil, op.Start
		return op
	}
	early, refused := op(2, 3*time.Minute, "score/team", "add", `{"n":2}`, `{"total":2}`), op(2, time.Minute, "score/team", "add", `{"n":100}`, "")
	refused.Code, refused.Result = "overloaded", nil
	ofTheDead := []history.Op{
		leaving(early), early, leaving(refused), refused,
		leaving(op(2, 2*time.Minute, "kv/traveller", "add", `{"key":"k","n":4}`, "")), leaving(op(2, 0, "score/team", "add", `{"n":5}`, "")),
	}
	for name, c := range map[string]struct {
		op     history.Op
		passes bool
	}{
		"its last write took effect":    {op(1, -time.Second, "score/team", "get", `{}`, `{"total":7}`), true},
		"its last write did not":        {op(1, -time.Second, "score/team", "get", `{}`, `{"total":2}`), true},
		"a write that had hung did":     {op(1, 90*time.Second, "kv/traveller", "add", `{"key":"k","n":1}`, `{"count":5}`), true},
		"a write that was refused did":  {op(1, -time.Second, "score/team", "get", `{}`, `{"total":102}`), false},
		"a team was wrong early":        {op(1, 2*time.Minute, "score/team", "get", `{}`, `{"total":99}`), false},
		"a team is wrong late":          {op(1, -time.Second, "score/team", "get", `{}`, `{"total":8}`), false},
		"a traveller from it is wrong":  {op(1, -time.Minute, "kv/traveller", "add", `{"key":"k","n":1}`, `{"count":6}`), false},
		"another of the living's wrong": {op(1, -time.Minute, "kv/p1", "add", `{"key":"k","n":1}`, `{"count":5}`), false},
	} {
		dead := report.NewTally(report.Run{Part: 2, Parts: 2})
		dead.Drafts = []report.Draft{{Part: 2}}
		saved1, recorded1 := writePart(t, report.NewTally(report.Run{Part: 1, Parts: 2}), false, []history.Op{c.op, op(1, time.Hour, "kv/traveller", "count", `{"key":"k"}`, `{"count":0}`)})
		saved2, recorded2 := writePart(t, dead, true, ofTheDead)
		whole, err := Merge(t.Context(), []string{saved1, saved2}, []string{recorded1, recorded2})
		if err != nil {
			t.Fatal(name, err)
		}
		if (whole.Check.Violations == 0) != c.passes || whole.Check.Undecided > 0 || whole.Check.Operations != 6 {
			t.Errorf("%s: %v", name, whole.Check)
		}
	}
}

func TestOnlyADeadGeneratorsHistoryMayBreakOff(t *testing.T) {
	saved, recorded := writePart(t, report.NewTally(report.Run{Part: 1, Parts: 2}), true, nil)
	if _, err := Merge(t.Context(), []string{saved}, []string{recorded}); err == nil || !strings.Contains(err.Error(), "breaks off") {
		t.Errorf("got %v", err)
	}
}

func TestADeadGeneratorExcusesOnlyItsOwnTeamsForBeingHigh(t *testing.T) {
	living, dead := report.NewTally(report.Run{Part: 1, Parts: 2}), report.NewTally(report.Run{Part: 2, Parts: 2})
	dead.Drafts = []report.Draft{{Part: 2, Teams: []string{"score/its-high", "score/its-low"}}}
	for name, final := range map[string]int64{"score/its-high": 9, "score/its-low": 4, "score/other-high": 9} {
		living.Totals[name] = &report.Total{Low: 5, High: 5, Final: []int64{final}}
	}
	saved1, recorded1 := writePart(t, living, false, nil)
	saved2, recorded2 := writePart(t, dead, true, nil)
	whole, err := Merge(t.Context(), []string{saved1, saved2}, []string{recorded1, recorded2})
	if err != nil {
		t.Fatal(err)
	}
	var wrong []string
	for _, problem := range whole.Problems {
		if name, _, found := strings.Cut(problem, " ended at "); found {
			wrong = append(wrong, name)
		}
	}
	if !slices.Equal(wrong, []string{"score/its-low", "score/other-high"}) {
		t.Errorf("wrong totals: %q", wrong)
	}
}
