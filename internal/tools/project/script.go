package project

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"unicode/utf16"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/go-sourcemap/sourcemap"

	"tagalong/internal/sandbox/quickjs"
)

// entryPoint gives the name of a folder's main script, if it has one.
func entryPoint(dir string) string {
	for _, name := range []string{"main.ts", "main.js"} {
		if exists(filepath.Join(dir, name)) {
			return name
		}
	}
	return ""
}

func compileScript(ctx context.Context, dir string) ([]byte, error) {
	if exists(filepath.Join(dir, "package.json")) { // the script may import what that lists
		if err := install(ctx, dir, engine); err != nil {
			return nil, err
		}
	}
	script, err := bundle(dir)
	if err != nil {
		return nil, err
	}
	needed, err := globalsIn(script)
	if err == nil {
		err = install(ctx, dir, append(packagesOf(needed), engine)...)
	}
	if err == nil && len(needed) > 0 {
		script, err = bundle(dir, needed...)
	}
	if err != nil {
		return nil, err
	}
	binary, err := os.ReadFile(filepath.Join(engine.find(dir), quickjs.File))
	if err != nil {
		return nil, err
	}
	return quickjs.Link(binary, script)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// bundle joins a folder's scripts, the SDK and some of the web's globals into one script, and notes where each of its lines came from.
func bundle(dir string, globals ...webGlobal) ([]byte, error) {
	imports := `import "tagalong/builtins/main";`
	for _, g := range globals {
		imports += `import "tagalong/builtins/` + g.file + `";`
	}
	built := esbuild.Build(esbuild.BuildOptions{
		AbsWorkingDir: dir,
		Stdin:         &esbuild.StdinOptions{Contents: imports + `import "tagalong"; import "./` + entryPoint(dir) + `"`, ResolveDir: dir},
		Bundle:        true,
		Format:        esbuild.FormatIIFE,
		Target:        esbuild.ES2023,
		KeepNames:     true,
		Define:        map[string]string{"process.env.NODE_ENV": `"production"`}, // which packages read unguarded
		Outfile:       quickjs.ScriptName,
		Sourcemap:     esbuild.SourceMapExternal,
		Metafile:      true,
		LogOverride:   map[string]esbuild.LogLevel{directEval: esbuild.LogLevelWarning},
		Plugins:       []esbuild.Plugin{{Name: "sdk", Setup: provideSDK}, {Name: "builtins", Setup: provideBuiltins}, {Name: "encoding", Setup: avoidBrowserEncoding}},
	})
	if faults := append(built.Errors, refuseEvals(built)...); len(faults) > 0 {
		messages := esbuild.FormatMessages(faults, esbuild.FormatMessagesOptions{Kind: esbuild.ErrorMessage})
		return nil, fmt.Errorf("bundling %s:\n%s", dir, strings.TrimSpace(strings.Join(messages, "")))
	}
	files := map[string][]byte{}
	for _, file := range built.OutputFiles {
		files[filepath.Base(file.Path)] = file.Contents
	}
	script := files[quickjs.ScriptName]
	sources, err := sourcemap.Parse("", files[quickjs.ScriptName+".map"])
	if err != nil {
		return nil, err
	}
	origins := origins{indexes: map[string]int{}}
	textAt := originalText(sources)
	for i, line := range bytes.Split(script, []byte("\n")) {
		file, _, number, column, ok := sources.Source(i+1, len(line)-len(bytes.TrimLeft(line, " ")))
		origins.add(file, number)
		// The bundler declares all of a file's top level by var, which may be read as undefined before it is defined.
		if ok && bytes.HasPrefix(line, []byte("  var ")) && isLexical(textAt(file, number, column)) {
			copy(line, "  let ")
		}
	}
	if script, err = restoreNames(script); err != nil {
		return nil, err
	}
	if script, err = screenEvals(script); err != nil {
		return nil, err
	}
	return append(restoreNamespaces(script), origins.statement()...), nil
}

var declaration = regexp.MustCompile(`^(?:export\s+)?(?:const((?:\s|/\*.*?\*/)+enum)?|let|default|(?:abstract\s+)?class)(?:[^\w$]|$)`)

// isLexical leaves out a const enum, which the bundler defines in terms of its own variable.
func isLexical(text string) bool {
	match := declaration.FindStringSubmatch(text)
	return match != nil && match[1] == ""
}

// lineEnd matches what the language, and so a source map, counts as one.
var lineEnd = regexp.MustCompile(`\r\n|[\r\n\x{2028}\x{2029}]`)

// originalText gives a function that finds the rest of a line in the folder's own files. A package's map may lead to other code than it ships.
func originalText(sources *sourcemap.Consumer) func(file string, line, column int) string {
	files := map[string][]string{}
	return func(file string, line, column int) string {
		if files[file] == nil && !strings.Contains(file, "node_modules/") {
			files[file] = lineEnd.Split(sources.SourceContent(file), -1)
		}
		if line < 1 || line > len(files[file]) {
			return ""
		}
		units := utf16.Encode([]rune(files[file][line-1]))
		return string(utf16.Decode(units[min(column, len(units)):]))
	}
}

// provideSDK resolves the module "tagalong" to this build's SDK, which matches its runtime. A scaffold's copy is for editors, and stands for the same.
func provideSDK(build esbuild.PluginBuild) {
	build.OnResolve(esbuild.OnResolveOptions{Filter: `^tagalong$`}, func(esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		return esbuild.OnResolveResult{Path: "tagalong.ts", Namespace: "sdk"}, nil
	})
	build.OnLoad(esbuild.OnLoadOptions{Filter: `.`, Namespace: "sdk"}, func(esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		return esbuild.OnLoadResult{Contents: &quickjs.SDK, Loader: esbuild.LoaderTS}, nil
	})
	build.OnLoad(esbuild.OnLoadOptions{Filter: `[/\\]` + sdkDir + `[/\\]tagalong\.ts$`, Namespace: "file"}, func(args esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		if text, err := os.ReadFile(args.Path); !bytes.Contains(text, []byte("__tagalong_host")) {
			return esbuild.OnLoadResult{}, err // it only has the same name
		}
		return esbuild.OnLoadResult{Contents: new(`export * from "tagalong"`), Loader: esbuild.LoaderTS}, nil
	})
}

func provideBuiltins(build esbuild.PluginBuild) {
	resolve := func(args esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		return esbuild.OnResolveResult{Path: path.Base(args.Path) + ".ts", Namespace: "builtins"}, nil
	}
	build.OnResolve(esbuild.OnResolveOptions{Filter: `^tagalong/builtins/`}, resolve)
	build.OnResolve(esbuild.OnResolveOptions{Filter: `^\./`, Namespace: "builtins"}, resolve)
	build.OnResolve(esbuild.OnResolveOptions{Filter: `^\.\./internals/classof$`}, func(args esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		if filepath.Base(args.Importer) != "web.structured-clone.js" {
			return esbuild.OnResolveResult{}, nil
		}
		return resolve(args)
	})
	build.OnLoad(esbuild.OnLoadOptions{Filter: `.`, Namespace: "builtins"}, func(args esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		source, err := quickjs.Builtins.ReadFile("builtins/" + args.Path)
		return esbuild.OnLoadResult{Contents: new(string(source)), Loader: esbuild.LoaderTS, ResolveDir: build.InitialOptions.AbsWorkingDir}, err
	})
}
