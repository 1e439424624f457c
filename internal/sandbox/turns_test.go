package sandbox

import (
	"encoding/json"
	"os/exec"
	"slices"
	"strconv"
	"testing"
)

func TestAScriptTakesItsTurnsAsUnderNode(t *testing.T) { testTurns(t, "programs.mjs") }

func TestALoopsPatternYieldsAsUnderNode(t *testing.T) { testTurns(t, "patterns.mjs") }

func testTurns(t *testing.T, programs string) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/turns")
	const script = `const { program } = await import("./testdata/turns/" + process.argv[2]), { start } = await import("./testdata/turns/start.mjs");
		const runs = Array.from({ length: process.argv[1] }, (_, seed) => ({ program: program(seed) }));
		let run;
		process.on("unhandledRejection", () => (run.fails = true));
		for (run of runs) {
			start(run.program, (steps) => (run.steps = steps));
			await new Promise(setImmediate);
		}
		console.log(JSON.stringify(runs))`
	printed, err := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script, strconv.Itoa(100**scriptSeeds), programs).Output()
	var runs []struct {
		Program json.RawMessage
		Steps   []string
		Fails   bool
	}
	if err != nil || json.Unmarshal(printed, &runs) != nil || len(runs) == 0 {
		t.Fatal("node gave no answers: ", err)
	}
	for _, want := range runs {
		var got []string
		outcome := r.call(r.invocation(hash, "turns.run", string(want.Program)))
		if failed := outcome.Err != nil; failed != want.Fails || !failed && (json.Unmarshal(outcome.Effects[len(outcome.Effects)-1].Value, &got) != nil || !slices.Equal(got, want.Steps)) {
			t.Errorf("%s\n got %v, %v\nwant %v, failing: %t", want.Program, got, outcome.Err, want.Steps, want.Fails)
		}
	}
}

func TestAReturnFromALoopsPatternClosesItsIterator(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	const program = `function* inner() { try { yield {} } finally { note("closed") } }
		const outer = (function* () { for (const { a = yield } of inner()); })();
		outer.next(), outer.return()`
	outcome := r.call(r.invocation(r.loadScript("testdata/turns"), "turns.run", strconv.Quote(program)))
	if outcome.Err != nil {
		t.Fatal(outcome.Err)
	}
	if steps := string(outcome.Effects[len(outcome.Effects)-1].Value); steps != `["1:\"closed\""]` {
		t.Errorf("the steps were %s", steps)
	}
}
