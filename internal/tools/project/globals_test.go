package project

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyAScriptThatNamesAGlobalGetsIt(t *testing.T) {
	for source, want := range map[string]string{
		``: "",
		`console.log("Invalid URL", /URL/, myURL) // URL`:            "",
		`function unused() { return new URL("a:b") }`:                "",
		`console.log(new URLSearchParams())`:                         "url",
		`console.log(globalThis.TextDecoder)`:                        "encoding",
		`console.log(globalThis["structuredClone"], typeof URL)`:     "url clone",
		"console.log(`${new TextEncoder().encode(\"URL\").length}`)": "encoding",
	} {
		dir := t.TempDir()
		write(t, dir, "main.ts", source)
		script, err := bundle(dir)
		if err != nil {
			t.Fatal(err)
		}
		globals, err := globalsIn(script)
		var got []string
		for _, g := range globals {
			got = append(got, g.file)
		}
		if strings.Join(got, " ") != want || err != nil {
			t.Errorf("%s gets %q, %v; want %q", source, got, err, want)
		}
	}
}

func TestALinkedPackageGivesItsPlainFiles(t *testing.T) {
	dir, store := t.TempDir(), t.TempDir()
	write(t, store, "package.json", `{"version":"`+encoding.version+`","browser":{"./utf8.js":"./utf8.browser.js"}}`)
	write(t, store, "encoding-lite.js", `export * from "./utf8.js"`)
	write(t, store, "utf8.js", `export class TextEncoder {}; export class TextDecoder {}`)
	write(t, store, "utf8.browser.js", `export const { TextEncoder, TextDecoder } = globalThis.ofABrowser`)
	write(t, dir, "main.ts", ``)
	modules := filepath.Join(dir, "node_modules")
	if err := errors.Join(os.Mkdir(modules, 0o700), os.Symlink(store, filepath.Join(modules, encoding.folder()))); err != nil {
		t.Fatal(err)
	}
	if script, err := bundle(dir, webGlobals[0]); err != nil || strings.Contains(string(script), "ofABrowser") {
		t.Errorf("the bundle has the files for browsers, or fails: %v", err)
	}
}

// Otherwise a test would run npm, and change the file.
func TestAScaffoldListsWhatTheBuildNeeds(t *testing.T) {
	dir := t.TempDir()
	if err := InitTypeScript(dir); err != nil {
		t.Fatal(err)
	}
	for _, folder := range []string{dir, "../../.."} {
		wantListed(t, folder, append(packagesOf(webGlobals), engine)...)
	}
}

// zod names URL, whichever of its checks a script uses.
func TestTheExamplesListWhatTheirBuildsNeed(t *testing.T) {
	files, _ := filepath.Glob("../../../examples/lanternfield/backend/ts/*/package.json")
	if len(files) == 0 {
		t.Fatal("the examples have moved")
	}
	for _, file := range files {
		wantListed(t, filepath.Dir(file), engine, coreJS)
	}
}

func wantListed(t *testing.T, folder string, packages ...npmPackage) {
	t.Helper()
	var listed struct{ DevDependencies map[string]string }
	text, _ := os.ReadFile(filepath.Join(folder, "package.json"))
	if err := json.Unmarshal(text, &listed); err != nil {
		t.Fatal(err)
	}
	for _, p := range packages {
		if got := listed.DevDependencies[p.folder()]; got != p.spec() {
			t.Errorf("%s lists %s as %q; want %q", folder, p.folder(), got, p.spec())
		}
	}
}

func TestAPackageIsFoundAsAnImportWouldFindIt(t *testing.T) {
	root := t.TempDir()
	for folder, version := range map[string]string{".": engine.version, "other": "1.0.0"} {
		dir := filepath.Join(root, folder, "node_modules", engine.name)
		if err := os.MkdirAll(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		write(t, dir, "package.json", `{"version":"`+version+`"}`)
	}
	for folder, want := range map[string]string{"a/b": filepath.Join(root, "node_modules", engine.name), "other/a": ""} {
		if got := engine.find(filepath.Join(root, folder)); got != want {
			t.Errorf("from %s it is at %q; want %q", folder, got, want)
		}
	}
}
