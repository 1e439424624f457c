package project

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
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
		if err == nil {
			_, err = tokensOf(script)
		}
		if (err != nil) != (c.refused != "") || err != nil && !(strings.Contains(err.Error(), c.refused) && strings.Contains(err.Error(), "new Function")) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}

// No script makes the rewriting panic, or gains a line by it.
func FuzzRestoreNames(f *testing.F) {
	f.Add("{ function a2() {}\n__name(a2, \"a\");\n/}/.test(`${{}}`) }")
	f.Add("switch (1) { case 1: let b2 = function() {};\n__name(b2, \"b\"); }")
	f.Fuzz(func(t *testing.T, script string) {
		if restored, err := restoreNames([]byte(script)); err == nil && strings.Count(string(restored), "\n") > strings.Count(script, "\n") {
			t.Errorf("got %s", restored)
		}
	})
}
