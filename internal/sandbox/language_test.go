package sandbox

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/function"
)

func TestAScriptComputesWhatNodeWouldOrFails(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/language")
	method := func(name, argument string) *function.Invocation {
		return r.invocation(hash, "language."+name, argument)
	}
	part := func(name string, test func()) {
		t.Run(name, func(t *testing.T) {
			r.TB, r.state.sorted = t, nil
			clear(r.state.values)
			test()
		})
	}
	part("async helpers", func() {
		r.wantFailure(method("buy", ``), "too poor")
		r.want(method("haggle", ``), `{}`)
		r.want(method("loot", ``), `{}`)
		r.want(method("counts", ``), `{"debt":10,"gem":1,"gold":0}`)
		r.want(method("ready", ``), `true`)
	})
	part("strict mode", func() { r.wantFailure(method("thaw", ``), "TypeError") })
	part("values that can't be read back", func() {
		for _, name := range []string{"map", "iterator", "buffer", "undefined", "hole", "function", "date", "error", "nan", "params", "pairs", "frozen", "collection", "later"} {
			r.wantFailure(method("put", strconv.Quote(name)), "can't be stored")
			r.wantFailure(method("send", strconv.Quote(name)), "can't be stored or sent")
			r.wantFailure(method("post", strconv.Quote(name)), "can't be stored or sent")
		}
		r.want(method("instances", ``), `[{"edge":3},{},{},"a:b"]`)
	})
	part("a result that nothing would run", func() {
		for _, name := range []string{"mapped", "inner", "values", "promised"} {
			r.wantFailure(method("lazy", strconv.Quote(name)), "a handler's result can't be")
		}
	})
	part("a method whose name is nowhere in the script", func() {
		for name, want := range map[string]string{"config": `[null]`, "topFrom": `[[]]`} {
			r.want(method("named", strconv.Quote(name)), want)
		}
	})
	part("only a Refusal refuses", func() {
		for _, thrown := range []string{`"oops"`, `""`, `{"code":7}`} {
			if err := r.call(method("oops", thrown)).Err; !err.Crashed() {
				r.Errorf("%s is thrown, which gives %v", thrown, err)
			}
		}
	})
	part("arguments", func() {
		const slow = `{"id":76561198000000001,"at":"1970-01-01T00:00:00.000Z","none":null,"bytes":{"0":7}}`
		var sent []string
		for _, effect := range r.want(method("readable", ``), slow).Effects {
			sent = append(sent, string(effect.Value))
		}
		if want := []string{slow, `1.152921504606847e+18`, `{"id":76561198000000001,"gold":1.152921504606847e+18}`, ``}; !slices.Equal(sent, want) {
			r.Fatalf("sent %q, want %q", sent, want)
		}
	})
	part("a number past 2^53 in a result", func() {
		r.want(method("hoard", ``), `[1.152921504606847e+18,-9.007199254740992e+15,1e+21,null,1152921504606846976]`)
	})
	part("a script's own JSON", func() {
		r.want(method("pack", ``), `"{\"id\":\"76561198000000001\"}"`)
		r.wantFailure(method("copy", ``), "TypeError")
	})
	part("a caught overflow", func() { r.wantFailure(method("overflow", ``), "holds exactly") })
	part("a generator", func() { r.wantFailure(method("generate", ``), "can't be a generator") })
	part("a lifetime that is no number", func() {
		r.want(method("keep", `null`), `1`)
		r.wantFailure(method("keep", `false`), "must be a number")
	})
	part("a caught overflow of the stack", func() { r.wantFailure(method("descend", ``), "nest too deeply") })
	part("a large value with one odd part", func() { r.want(method("stock", ``), `{}`) })
	part("a long joined string", func() { r.want(method("joined", ``), `[]`) })
	part("a bigint beside a number", func() { r.want(method("mixed", ``), `[]`) })
	part("names in order", func() { r.want(method("roster", ``), `["alice","bob","Zoe"]`) })
	part("what only Node can answer, even if it is caught", func() {
		for _, name := range []string{"order", "caseFirst", "date", "midnight", "capitals", "digits", "currency", "zone", "month", "capture", "arguments", "bigint", "groups"} {
			r.wantFailure(method("attempt", strconv.Quote(name)), "is not supported")
		}
	})
	part("writes ahead of a scan", func() {
		r.want(method("pairUp", `false`), `[204,[594,597,0,13,13,23]]`)
		r.want(method("pairUp", `true`), `[204,[594,597,0,13,13,23]]`)
	})
	part("a logged cycle", func() { r.want(method("logCycle", ``), `{}`) })
}

func TestBundlingKeepsEnumsAndHoistedFunctions(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	r.want(r.invocation(r.loadScript("testdata/bundled"), "bundled.all", ``), `[100,4,"roll","attack","write",6]`)
}

func TestNoPlayersNameFailsASort(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/language")
	for _, names := range []string{`["₿ob","ann"]`, `["山﨑","山田"]`, `["𠮷田","吉田"]`, `["௰","a"]`} {
		if outcome := r.call(r.invocation(hash, "language.compare", names)); outcome.Err != nil {
			t.Errorf("%s gave %v", names, outcome.Err)
		}
	}
	for _, ordered := range []string{`["ann₿","bob₿"]`, `["₿ann","₿bob"]`, `["ann","𠮷田"]`, `["あ","﨑"]`, `["山﨑","田中"]`} {
		r.want(r.invocation(hash, "language.compare", ordered), `-1`)
	}
	r.want(r.invocation(hash, "language.compare", `["₿","₿"]`), `0`)
}

func TestAScriptSortsRareCharactersAsNodeWouldOrFails(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/language")
	for _, ordered := range []string{`["马","騎"]`, `["马","駅"]`, `["₿","a"]`, `["€","₿"]`} {
		r.want(r.invocation(hash, "language.compare", ordered), `-1`)
	}
	r.wantFailure(r.invocation(hash, "language.compare", `["马","㐀"]`), "turns on U+3400 '㐀'")
	r.wantFailure(r.invocation(hash, "language.compare", `["马","㐀"]`), "a < b ? -1")
}

func TestAThrowFromForAwaitWaitsForItsGenerator(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/language")
	r.want(r.invocation(hash, "language.abandon", ``), `{}`)
	r.want(r.invocation(hash, "language.last", ``), `"caught"`)
}

func TestAScriptsBuiltinsAnswerAsNodesDo(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript("testdata/builtins")
	const program = `const { cases } = await import("./testdata/builtins/cases.mjs");
		await new Promise(setImmediate);
		console.log(JSON.stringify(Object.fromEntries(Object.entries(cases).map(([name, run]) =>
			[name, Array.from({ length: run.length ? process.argv[1] : 1 }, (_, seed) => run(seed))]))))`
	node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", program, strconv.Itoa(*scriptSeeds))
	node.Env = append(node.Environ(), "TZ=UTC", "LC_ALL=en_US.UTF-8")
	printed, err := node.Output()
	var answers map[string][][]string
	if err != nil || json.Unmarshal(printed, &answers) != nil || len(answers) == 0 {
		t.Fatal("node gave no answers: ", err)
	}
	for name, seeds := range answers {
		t.Run(name, func(t *testing.T) {
			for seed, want := range seeds {
				var got []string
				outcome := r.call(r.invocation(hash, "builtins."+name, strconv.Itoa(seed)))
				if outcome.Err != nil || json.Unmarshal(outcome.Result, &got) != nil || len(got) != len(want) {
					t.Fatalf("seed %d gave %.200s, %v", seed, outcome.Result, outcome.Err)
				}
				for i := range got {
					if got[i] != want[i] {
						t.Errorf("seed %d: got %q, want %q", seed, got[i], want[i])
					}
				}
				if t.Failed() {
					return
				}
			}
		})
	}
}

func TestAScriptMayDeclareTheLongestLifespan(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript(r.folder(map[string]string{"main.ts": `import { define, read } from "tagalong"
define("pass", { consistency: "strict", lifespanMs: 3650 * 86_400_000, methods: { get: read("any", () => 1) } })`}))
	if got := r.modules[hash].image.Functions["pass"].Lifespan; got != 3650*24*time.Hour {
		t.Errorf("the life span is %v", got)
	}
}

func TestAScriptSendsHalfAnEmojiAsNodeWould(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.loadScript(r.folder(map[string]string{"main.ts": `import { define, write } from "tagalong"
define("chat", { consistency: "strict", methods: { say: write("any", (call) => call.request("push", { body: "go 😀😀".slice(0, 6) })) } })`}))
	if sent := r.want(r.invocation(hash, "chat.say", ``), `{}`).Effects[0].Value; !bytes.Contains(sent, []byte("go 😀\ufffd")) {
		t.Errorf("it sent %q", sent)
	}
}
