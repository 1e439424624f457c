package check

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/anishathalye/porcupine"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// load describes a correct history: calls take effect one by one, at instants within intervals that overlap.
type load struct {
	group    string
	level    call.Level
	ops      int
	overlap  int     // how many calls are in flight, about
	unknown  float64 // the share of writes without an answer; half of them take effect
	storms   bool    // now and then nearly all writes go unanswered, and nearly all of those take effect
	versions bool
}

func (l load) play(rng *rand.Rand, emit func(history.Op)) {
	var version uint64
	counts, values := map[string]int64{}, map[string]string{}
	function := l.group[:2]
	for i := range l.ops {
		at := history.Time(i) * 100
		op := history.Op{Group: l.group, Client: 1 + rng.Uint64N(uint64(20*l.overlap)), ID: strconv.Itoa(i), Node: "a", Epoch: 1,
			Start: at - history.Time(rng.IntN(50*l.overlap)), End: at + history.Time(rng.IntN(50*l.overlap))}
		k, n, value := strconv.Itoa(rng.IntN(2)), 1+rng.Int64N(5), strconv.Itoa(rng.IntN(4+l.ops/10))
		storm := l.storms && i/1000%4 == 1 && rng.IntN(20) > 0
		lost := storm || rng.Float64() < l.unknown
		effect := func() {}
		set := func(method, argument, result string) {
			op.Method, op.Argument, op.Result = method, []byte(argument), []byte(result)
		}
		item, write := fmt.Sprintf(`{"item":%q,"n":%d}`, k, n), true
		old := "null"
		if v, ok := values[k]; ok {
			old = strconv.Quote(v)
		}
		switch choice := function + strconv.Itoa(rng.IntN(3)); choice {
		case "in0":
			set("grant", item, fmt.Sprintf(`{"count":%d}`, counts[k]+n))
			effect = func() { counts[k] += n }
		case "in1":
			set("spend", item, fmt.Sprintf(`{"count":%d}`, counts[k]-n))
			if effect = func() { counts[k] -= n }; counts[k] < n {
				op.Code, op.Result, op.Epoch, write = call.FunctionError, nil, 0, false
			}
		case "in2":
			items, _ := json.Marshal(counts)
			set("list", `{}`, `{"items":`+string(items)+`}`)
			write = false
		case "sc0":
			set("add", fmt.Sprintf(`{"n":%d}`, n), fmt.Sprintf(`{"total":%d}`, counts[""]+n))
			effect = func() { counts[""] += n }
		case "sc1", "sc2":
			set("get", `{}`, fmt.Sprintf(`{"total":%d}`, counts[""]))
			write = false
		case "kv0":
			set("put", fmt.Sprintf(`{"key":%q,"value":%q}`, k, value), `{}`)
			effect = func() { values[k] = value }
		case "kv1":
			set("cas", fmt.Sprintf(`{"key":%q,"old":%s,"new":%q}`, k, old, value), `{"swapped":true}`)
			effect = func() { values[k] = value }
		case "kv2":
			set("get", fmt.Sprintf(`{"key":%q}`, k), `{"value":`+old+`}`)
			write = false
		}
		if write && (!lost || rng.IntN(2) == 0 || l.storms && rng.IntN(100) > 0) {
			effect()
			version++
		}
		if write && lost || storm {
			op.Code, op.Result = history.NoAnswer, nil
		} else if l.versions && op.Code == "" {
			op.Version = version
		}
		emit(op)
	}
}

func (l load) records(seed uint64) []history.Record {
	records := []history.Record{{Group: &history.Group{Name: l.group, Level: l.level}}}
	l.play(rand.New(rand.NewPCG(seed, 0)), func(op history.Op) { records = append(records, history.Record{Op: &op}) })
	return records
}

func TestHotGroupsPassUntilOneAnswerIsWrong(t *testing.T) {
	for _, l := range []load{
		{"inventory/hot", call.Strict, 200_000, 200, 0.01, false, true},
		{"kv/hot", call.Strict, 100_000, 200, 0.01, false, true},
		{"score/hot", call.Bounded, 200_000, 200, 0.01, false, false},
		{"score/hot", call.Causal, 100_000, 200, 0.01, false, false},
		{"kv/hot", call.Causal, 20_000, 20, 0.01, false, false},
		{"kv/overloaded", call.Strict, 10_000, 200, 0.05, true, true},
		{"score/overloaded", call.Bounded, 50_000, 200, 0.05, true, true},
		{"inventory/overloaded", call.Strict, 50_000, 200, 0.05, true, true},
	} {
		t.Run(l.group+"/"+l.level.String(), func(t *testing.T) {
			t.Parallel()
			records := l.records(1)
			if report := Records(t.Context(), records, Options{}); !report.Passed() || report.Operations != int64(l.ops) {
				t.Fatalf("got:\n%s", report)
			}
			late := records[len(records)*9/10:]
			read := slices.IndexFunc(late, func(r history.Record) bool { return r.Op.Code == "" && (r.Op.Method == "get" || r.Op.Method == "list") })
			late[read].Op.Result = []byte(`{"items":{"0":-1},"total":-1,"value":"none"}`)
			if l.group[:2] == "in" {
				late[read].Op.Result = []byte(`{"items":{"0":100000000}}`)
			}
			if report := Records(t.Context(), records, Options{}); report.Violations != 1 {
				t.Errorf("with a wrong read, got:\n%s", report)
			}
		})
	}
}

// The shortcuts for unknown writes must change no verdict: Porcupine alone is given each as an operation that never returns.
func TestAgreesWithPlainPorcupine(t *testing.T) {
	type operation struct {
		action
		outcome
		unknown bool
	}
	model := porcupine.Model{
		Init: func() any { return [2]cell{} },
		Step: func(state, input, _ any) (bool, any) {
			cells, op := state.([2]cell), input.(operation)
			c := &cells[op.key.name[0]-'0']
			fits := op.verb == put
			switch op.verb {
			case get:
				fits = *c == op.seen
			case put, cas:
				swaps := op.verb == put || *c == op.old
				if fits = fits || swaps != op.refused; swaps {
					*c = op.new
				}
			case add, spend:
				refused := c.n+op.n < 0
				if !refused {
					c.n += op.n
				}
				fits = refused == op.refused && (refused || *c == op.seen)
			}
			return fits || op.unknown, cells
		},
	}
	verdicts := map[bool]int{}
	for seed := range uint64(4000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		l := load{group: []string{"inventory/g", "kv/g"}[seed%2], level: call.Strict, ops: 16, overlap: 3, unknown: 0.4}
		records := slices.DeleteFunc(l.records(seed)[1:], func(r history.Record) bool { return r.Op.Method == "list" })
		moved := records[rng.IntN(len(records))].Op
		moved.Start = history.Time(rng.IntN(1600))
		moved.End = moved.Start + 100

		var operations []porcupine.Operation
		for _, r := range records {
			op := operation{action: samples[l.group[:len(l.group)-2]].action(r.Op.Method, r.Op.Argument), unknown: r.Op.Code == history.NoAnswer}
			op.outcome, _ = op.action.outcome(r.Op.Result)
			op.refused = op.refused || r.Op.Code == call.FunctionError
			end := r.Op.End
			if op.unknown {
				end = never
			}
			operations = append(operations, porcupine.Operation{Input: op, Call: int64(r.Op.Start), Return: int64(end)})
		}
		want := porcupine.CheckOperations(model, operations)
		verdicts[want]++
		if report := Records(t.Context(), records, Options{MinAnswered: -1}); report.Passed() != want || report.Undecided > 0 {
			t.Fatalf("seed %d: Porcupine says %v, but:\n%s", seed, want, report)
		}
	}
	if verdicts[true] < 500 || verdicts[false] < 500 {
		t.Errorf("too few of one verdict to tell: %v", verdicts)
	}
}

// write records a city's worth of groups, five of them hot, as if from two machines.
func write(tb testing.TB, ops int) []string {
	var paths []string
	var writers []*history.Writer
	for _, name := range []string{"a.jsonl", "b.jsonl.zst"} {
		paths = append(paths, filepath.Join(tb.TempDir(), name))
		w, err := history.Create(paths[len(paths)-1], 0)
		if err != nil {
			tb.Fatal(err)
		}
		writers = append(writers, w)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for i, left := 0, ops; left > 0; i++ {
		kind := []load{{group: "inventory/", level: call.Strict}, {group: "score/", level: call.Bounded}, {group: "kv/", level: call.Causal}}[i%3]
		l := load{kind.group + strconv.Itoa(i), kind.level, min(20, left), 2, 0.002, false, true}
		if i < 5 {
			l.ops, l.overlap = ops/30, 20
		}
		writers[0].Group(history.Group{Name: l.group, Level: l.level})
		l.play(rng, func(op history.Op) { writers[rng.IntN(2)].Op(op) })
		left -= l.ops
	}
	for _, w := range writers {
		if err := w.Close(); err != nil {
			tb.Fatal(err)
		}
	}
	return paths
}

func TestFilesAreOneHistory(t *testing.T) {
	const ops = 120_000
	paths := write(t, ops)
	if report, err := Files(t.Context(), paths, Options{}); err != nil || !report.Passed() || report.Operations != ops {
		t.Errorf("got %v:\n%s", err, report)
	}
	if report, err := Files(t.Context(), paths[:1], Options{}); err != nil || report.Violations == 0 {
		t.Errorf("half a history should have values that nobody wrote; got %v:\n%s", err, report)
	}
}

func BenchmarkTenMillionOperations(b *testing.B) {
	paths := write(b, 10_000_000)
	for b.Loop() {
		if report, err := Files(b.Context(), paths, Options{}); err != nil || !report.Passed() {
			b.Fatalf("got %v:\n%s", err, report)
		}
	}
}
