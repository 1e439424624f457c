package replay

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tagalong/internal/tools/history"
	"tagalong/internal/tools/replay/report"
)

// Part 2 dies. Its last write to a team was never recorded, and part 1 has seen it.
func TestADeadGeneratorHidesNoViolationAndMakesNone(t *testing.T) {
	death := time.Now()
	op := func(part uint64, ago time.Duration, group, method, argument, result string) history.Op {
		at := history.Time(death.Add(-ago).UnixNano())
		return history.Op{
			Group: group, Client: 2 + part - 1, ID: fmt.Sprint(ago), Method: method, Argument: []byte(argument), Result: []byte(result), Start: at, End: at + 1000,
		}
	}
	for name, c := range map[string]struct {
		wrong  []history.Op
		passes bool
	}{
		"nothing is wrong":         {nil, true},
		"a team was wrong early":   {[]history.Op{op(1, 2*time.Minute, "score/team", "get", `{}`, `{"total":99}`)}, false},
		"a traveller came from it": {[]history.Op{op(1, -time.Minute, "kv/traveller", "add", `{"key":"k","n":1}`, `{"count":5}`)}, true},
		"a survivor is wrong late": {[]history.Op{op(1, -time.Minute, "kv/p1", "add", `{"key":"k","n":1}`, `{"count":5}`)}, false},
	} {
		dir := t.TempDir()
		write := func(name string, finish func(*history.Writer) error, ops ...history.Op) string {
			path := filepath.Join(dir, name)
			out, err := history.Create(path+".open.zst", 0)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = out.Close() }()
			for _, op := range ops {
				out.Op(op)
			}
			err = finish(out)
			if data, _ := os.ReadFile(path + ".open.zst"); err != nil || os.WriteFile(path, data, 0o600) != nil {
				t.Fatal(err)
			}
			return path
		}
		histories := []string{
			write("one.zst", (*history.Writer).Close, append(c.wrong, op(1, -time.Second, "score/team", "add", `{"n":1}`, `{"total":8}`))...),
			write("two.zst", (*history.Writer).Flush, op(2, 3*time.Minute, "score/team", "add", `{"n":2}`, `{"total":2}`),
				op(2, 10*time.Second, "kv/traveller", "add", `{"key":"k","n":4}`, `{"count":4}`)),
		}
		tally := report.NewTally(report.Run{Parts: 2})
		tally.Drafts = []report.Draft{{Part: 2, At: death}}
		copies, err := salvage(histories, tally, dir)
		if err != nil {
			t.Fatal(err)
		}
		whole, err := judge(context.Background(), tally, copies)
		if err != nil || whole.Check.Passed() != c.passes || whole.Check.Operations == 0 {
			t.Errorf("%s: %v, %v", name, whole.Check, err)
		}
	}
}
