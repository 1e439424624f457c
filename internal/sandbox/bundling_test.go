package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tagalong/internal/knownbug"
)

// A sample is a file that exports v, and what the language makes of that.
type sample struct{ file, source, want string }

const packageFile = "lib/node_modules/p/index.js"

// check loads the file late, in a function of its own.
func (f sample) check(r *rig) error {
	r.Helper()
	dir := r.TempDir()
	main := `import { define, read } from "tagalong"
define("form", { consistency: "strict", methods: { v: read("any", () => require("./` + f.file + `").v) } })`
	files := map[string]string{"main.ts": main, "spaces.js": `import * as own from "./spaces.js"; export const v = "toString" in own`, f.file: f.source}
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			r.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			r.Fatal(err)
		}
	}
	if outcome := r.call(r.invocation(r.loadScript(dir), "form.v", ``)); outcome.Err != nil || string(outcome.Result) != f.want {
		return fmt.Errorf("%s gave %s, %v; want %s", f.source, outcome.Result, outcome.Err, f.want)
	}
	return nil
}

func TestAScriptMayUseTheNamesThatTheBundlerMakesUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	const early = `(function () { const n = text.name; function text() {} return n })()`
	for _, f := range []sample{
		{"late.js", `const o = {}; export const v = json.name; o.json2 = function () {}; function json() {}`, `"json"`},
		{packageFile, `var __name, __defProp, value; eval("1"); exports.v = ` + early, `"text"`},
		{packageFile, `function g(Object) { eval("1"); return ` + early + ` } exports.v = g(1)`, `"text"`},
		{packageFile, `var __export, target; eval("1"); exports.v = require("../../../spaces.js").v`, `false`},
	} {
		if err := f.check(r); err != nil {
			t.Error(err)
		}
	}
}

func TestAPackagesEvalSeesNoOtherFile(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	for _, f := range []sample{
		{packageFile, `try { exports.v = eval("typeof host") } catch (e) { exports.v = e.name + /host/.test(e.message) }`, `"EvalErrortrue"`},
		{packageFile, `var host = 2; exports.v = eval("host + Math.max(1, eval('3')) + typeof missing")`, `"5undefined"`},
		{packageFile, `const o = { eval(x) { return x } }; exports.v = [o.eval("host"), eval(7), eval(...["1 + 1"]), eval() ?? 0, (function () { return eval("this + arguments[0]") }).call(1, 2)]`, `["host",7,2,0,3]`},
	} {
		if err := f.check(r); err != nil {
			t.Error(err)
		}
	}
}

func TestACaseMayCallAFunctionThatALaterOneDeclares(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	knownbug.Shows(t, "script-case-misses-function", func() error {
		return sample{"late.js", `export let v; switch (1) { case 1: v = f(); break; case 2: function f() { return 3 } }`, `3`}.check(r)
	})
}
