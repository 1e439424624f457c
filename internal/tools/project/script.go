package project

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/go-sourcemap/sourcemap"

	"tagalong/internal/sandbox/quickjs"
)

// entryPoint gives the name of a folder's main script, if it has one.
func entryPoint(dir string) string {
	for _, name := range []string{"main.ts", "main.js"} {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return name
		}
	}
	return ""
}

func compileScript(ctx context.Context, dir string) ([]byte, error) {
	script, err := bundle(dir)
	if err != nil {
		return nil, err
	}
	engine, err := readEngine(ctx, dir)
	if err != nil {
		return nil, err
	}
	return quickjs.Link(engine, script)
}

// readEngine installs the folder's packages if the engine, which is one of them, is missing.
func readEngine(ctx context.Context, dir string) ([]byte, error) {
	path := filepath.Join(dir, "node_modules", quickjs.Package, quickjs.File)
	if engine, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		return engine, err
	}
	install := exec.CommandContext(ctx, "npm", "install", "--prefix", ".", "--ignore-scripts", "--no-audit", "--no-fund",
		"--include=dev", "--save-dev", "--save-exact", quickjs.Package+"@"+quickjs.Version)
	install.Dir = dir
	if err := runTool(install); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// bundle joins a folder's scripts and the SDK into one script, and notes where each of its lines came from.
func bundle(dir string) ([]byte, error) {
	built := esbuild.Build(esbuild.BuildOptions{
		AbsWorkingDir: dir,
		Stdin:         &esbuild.StdinOptions{Contents: `import "tagalong"; import "./` + entryPoint(dir) + `"`, ResolveDir: dir},
		Bundle:        true,
		Format:        esbuild.FormatIIFE,
		Target:        esbuild.ES2023,
		Outfile:       quickjs.ScriptName,
		Sourcemap:     esbuild.SourceMapExternal,
		Plugins:       []esbuild.Plugin{{Name: "sdk", Setup: provideSDK}},
	})
	if len(built.Errors) > 0 {
		messages := esbuild.FormatMessages(built.Errors, esbuild.FormatMessagesOptions{Kind: esbuild.ErrorMessage})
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
	var origins strings.Builder
	for i, line := range bytes.Split(script, []byte("\n")) {
		if file, _, number, _, ok := sources.Source(i+1, len(line)-len(bytes.TrimLeft(line, " "))); ok {
			fmt.Fprintf(&origins, "%s:%d", file, number)
		}
		origins.WriteByte('\n')
	}
	return append(script, "globalThis.__tagalong_origins = "+strconv.Quote(origins.String())...), nil
}

// provideSDK resolves the module "tagalong" to this build's SDK, which matches its bridge. A scaffold's copy is for editors.
func provideSDK(build esbuild.PluginBuild) {
	build.OnResolve(esbuild.OnResolveOptions{Filter: `^tagalong$`}, func(esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		return esbuild.OnResolveResult{Path: "tagalong.ts", Namespace: "sdk"}, nil
	})
	build.OnLoad(esbuild.OnLoadOptions{Filter: `.`, Namespace: "sdk"}, func(esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
		return esbuild.OnLoadResult{Contents: &quickjs.SDK, Loader: esbuild.LoaderTS}, nil
	})
}
