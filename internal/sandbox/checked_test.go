package sandbox

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// Parsing a large package takes most of a call's fuel, so a module may take longer to start.
func TestAStartMayTakeLongerThanACall(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	start := func(turns string) (Module, error) {
		return r.Validate(t.Context(), r.buildScript(r.folder(map[string]string{"main.ts": `import { define, read } from "tagalong"
for (let i = 0; i < ` + turns + `; i++);
define("slow", { consistency: "strict", methods: { get: read("any", () => 1) } })`})))
	}
	if _, err := start("15e6"); err != nil {
		t.Errorf("a long start gave %v", err)
	}
	if _, err := start("Infinity"); err == nil || !strings.Contains(err.Error(), "6000 million instructions to start") {
		t.Errorf("an endless start gave %v", err)
	}
}

// BenchmarkChecked times whole calls that check their arguments, crash, or use the web's globals.
func BenchmarkChecked(b *testing.B) {
	r := newRig(b, Config{})
	hash := r.loadScript("testdata/checked")
	stacks := func(count, n int) string {
		return `{"stacks":[` + strings.Repeat(fmt.Sprintf(`,{"item":"wick","n":%d}`, n), count)[1:] + `]}`
	}
	run := func(name, method, argument string, fails bool) {
		b.Run(name, func(b *testing.B) {
			inv := r.invocation(hash, "checked."+method, argument)
			var took []time.Duration
			before := r.method(inv).Cost
			for b.Loop() {
				began := time.Now()
				if r.medium, r.lines = 0, nil; (r.call(inv).Err != nil) != fails {
					b.Fatal("it had another outcome")
				}
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(r.method(inv).Minus(before).Fuel)/float64(len(took)), "fuel")
		})
	}
	for _, size := range []int{1, 1000} {
		for _, method := range []string{"unchecked", "byHand", "schema", "clone", "crash"} {
			run(fmt.Sprint(method, "/", size), method, stacks(size, 1), method == "crash")
		}
		run(fmt.Sprint("refused/", size), "schema", stacks(size, -5), true)
	}
	for _, size := range []int{10, 10_000} {
		run(fmt.Sprint("url/", size), "url", `"https://cdn.example.com/`+strings.Repeat("a", size)+`?size=64"`, false)
		for _, method := range []string{"encode", "recode"} {
			run(fmt.Sprint(method, "/", size), method, strconv.Quote(strings.Repeat("lanterné!", size/10)), false)
		}
	}
}
