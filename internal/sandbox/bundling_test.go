package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A sample is a file that exports v, and what the language makes of that.
type sample struct{ file, source, want string }

const packageFile = "lib/node_modules/p/index.js"

// folder writes files, by their paths, into a new folder.
func (r *rig) folder(files map[string]string) string {
	dir := r.TempDir()
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			r.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			r.Fatal(err)
		}
	}
	return dir
}

// check loads the file late, in a function of its own.
func (f sample) check(r *rig) error {
	r.Helper()
	main := `import { define, read } from "tagalong"
define("form", { consistency: "strict", methods: { v: read("any", () => require("./` + f.file + `").v) } })`
	dir := r.folder(map[string]string{"main.ts": main, "spaces.js": `import * as own from "./spaces.js"; export const v = "toString" in own`, f.file: f.source})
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
		{packageFile, `exports.v = ["h\\u006fst", "\\u{68}ost", "eval('ho' + 'st')", "(eval)('h\\x6fst')"].map((t) => { try { return typeof eval(t) } catch (e) { return e instanceof EvalError } })`, `[true,true,true,true]`},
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
	for _, f := range []sample{
		{"late.js", `export let v; switch (1) { case 1: v = f(); break; case 2: function f() { return 3 } }`, `3`},
		{packageFile, `switch (1) {
			case text(): exports.v = [text.name, json.name, [...log()]]; break
			default: function text(a = {}, b = function () { return 1 }) { return b() } async function json() {} function* log() { yield 2 } }`, `["text","json",[2]]`},
		{"late.js", `export let v; switch (1) { case 1: try { f() } catch (e) { v = e.name } break; case 2: let f = function () {} }`, `"ReferenceError"`},
		{"late.js", `export let v; switch (1) { case 1: let f = function (o = {}) { return this }.bind(2), n = function () { return 3 }.call(), g = function g() {}; v = [f(), n, g.name] }`, `[2,3,"g"]`},
		{"late.js", `let n, f = () => 0; switch (1) { case 1: n = 1, f = process.env.NODE_ENV !== "test" && function () { return 2 } } export const v = n + f()`, `3`},
		{"late.js", `export let v; switch (1) { case 1: let f = null ?? function () { return g() }, n = 1; v = [f() + n, g.name]; function g() { return 2 } }`, `[3,"g"]`},
		{packageFile, `switch (1) { case 1: var n = f(); n++, f = false || function () { return 5 }; exports.v = [n, f()]; break; case 2: function f() { return 1 } }`, `[2,5]`},
		{packageFile, `switch (1) { case 1: var n = eval("f()"); n++, f = false || function () { return 5 }; exports.v = [n, f()]; break; case 2: function f() { return 1 } }`, `[2,5]`},
	} {
		if err := f.check(r); err != nil {
			t.Error(err)
		}
	}
}

func TestAScriptIsBuiltForProduction(t *testing.T) {
	t.Parallel()
	if err := (sample{packageFile, `exports.v = [process.env.NODE_ENV, typeof process]`, `["production","undefined"]`}).check(newRig(t, Config{})); err != nil {
		t.Error(err)
	}
}
