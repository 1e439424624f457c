package project

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

func TestADirectEvalIsRefusedWhereNamesMayChange(t *testing.T) {
	const imported = `import "p"`
	for _, c := range []struct{ main, packaged, refused string }{
		{`import "tagalong";` + "\n" + `eval("log")`, "", "main.js:2"},
		{`eval("1")`, "", "main.js:1"},
		{imported, `export const a = eval("a")`, "p/index.js:1"},
		{imported, `var a = 1; switch (a) { case 1: function é() {} } exports.a = eval("a")`, ""},
		{`(0, eval)("1"); globalThis.eval("1"); eval?.("1")`, "", ""},
	} {
		dir := t.TempDir()
		if err := os.MkdirAll(filepath.Join(dir, "node_modules/p"), 0o700); err != nil {
			t.Fatal(err)
		}
		write(t, dir, "main.js", c.main)
		write(t, dir, "node_modules/p/index.js", c.packaged)
		script, err := bundle(dir)
		if err == nil && len(esbuild.Transform(string(script), esbuild.TransformOptions{}).Errors) > 0 {
			t.Errorf("%+v gave a broken script", c)
		}
		explains := err != nil && strings.Contains(err.Error(), c.refused) && strings.Contains(err.Error(), "new Function")
		if c.refused == "" && err != nil || c.refused != "" && !explains {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

func TestALongExpressionIsBundled(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "main.js", "globalThis.sum = (a) => a"+strings.Repeat(" + a", 3000))
	if _, err := bundle(dir); err != nil {
		t.Fatal(err)
	}
}

// The bundler writes a member's value, and then its name in a comment.
func TestAMemberOfAnEnumMayBeDivided(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "main.ts", "enum Price { Sword = 120 }\nglobalThis.share = (n: number) => Price.Sword / n")
	if _, err := bundle(dir); err != nil {
		t.Fatal(err)
	}
}

func TestASlashIsReadAsTheEngineReadsIt(t *testing.T) {
	patterns := []string{"#", "x = #", "if (f(x)) #", "for await (x of y) #", "for (of of #)", "{\n}\n#", "return #", "yield #", "await #", "x / #", "++#", "`${#}`", "x => #"}
	divisions := []string{"x", "f(x)", "x.if(y)", "x?.return", "await (x)", "x++", "of", "x[0]", "{}", "1", "1n", "this.#x", "`${x}`", "/x/", "2 /* Sword */"}
	for _, script := range patterns {
		script = strings.Replace(script, "#", "/ {/", 1)
		if tokens, err := tokensOf([]byte(script)); err != nil || !slices.ContainsFunc(tokens, func(t token) bool { return t.text == "/ {/" }) {
			t.Errorf("%s gave %v, %v", script, tokens, err)
		}
	}
	for _, operand := range divisions {
		if tokens, err := tokensOf([]byte("y = " + operand + " / {} / 2")); err != nil || !spells(tokens[max(len(tokens)-5, 0):], "/", "{", "}", "/", "2") {
			t.Errorf("%s gave %v, %v", operand, tokens, err)
		}
	}
}

// No script makes the rewriting panic, or gains a line by it.
func FuzzRestoreNames(f *testing.F) {
	const helper = "var __name = (target, value) => __defProp(target);\n"
	f.Add(helper + "{ function a2() {}\n__name(a2, \"a\");\n/}/.test(`${{}}`) }")
	f.Add(helper + "switch (1) { case 1: let b2 = function() {};\n__name(b2, \"b\"); }")
	f.Fuzz(func(t *testing.T, script string) {
		if restored, err := restoreNames([]byte(script)); err == nil && strings.Count(string(restored), "\n") > strings.Count(script, "\n") {
			t.Errorf("got %s", restored)
		}
	})
}

func TestOnlyConstantsAreGuardedHoweverTheirLinesAreWritten(t *testing.T) {
	for _, lineEnd := range []string{"\n", "\r\n", "\r", "\u2028", "\u2029"} {
		dir := t.TempDir()
		write(t, dir, "main.ts", "// a comment"+lineEnd+"var early = [1]\nconst late = [2]\nconst /* inlined */ enum Kind { A }\nglobalThis.all = [early, late, Kind]")
		script, err := bundle(dir)
		for _, want := range []string{"var early", "let late", "var Kind"} {
			if !strings.Contains(string(script), want) {
				t.Errorf("after %q the bundle lacks %q: %v", lineEnd, want, err)
			}
		}
	}
}
