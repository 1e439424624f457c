package project

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// Imports lists the developer's own files that a folder's build reads, wherever they lie, and the folders of the Go packages that it imports.
// It lists as many as it can of a build that would fail.
func Imports(ctx context.Context, dir string) []string {
	dir, _ = filepath.Abs(dir)
	switch {
	case holds(dir, ".go"):
		return goImports(ctx, dir)
	case entryPoint(dir) != "":
		return scriptImports(dir)
	}
	return nil
}

func goImports(ctx context.Context, dir string) []string {
	const format = `{{if and .Module (or .Module.Main .Module.Replace)}}{{.Module.GoMod}}
{{if .DepOnly}}{{.Dir}}{{end}}
{{range .GoFiles}}{{$.Dir}}/{{.}}
{{end}}{{range .EmbedFiles}}{{$.Dir}}/{{.}}
{{end}}{{end}}`
	listed, _ := goCommand(ctx, dir, "list", "-e", "-deps", "-f", format, ".").Output() // the build will say what is wrong
	return strings.FieldsFunc(string(listed), func(r rune) bool { return r == '\n' })
}

// scriptImports watches the bundler load them, since its own list is empty after an error.
func scriptImports(dir string) (paths []string) {
	var mutex sync.Mutex
	note := func(build esbuild.PluginBuild) {
		build.OnLoad(esbuild.OnLoadOptions{Filter: `.`, Namespace: "file"}, func(args esbuild.OnLoadArgs) (esbuild.OnLoadResult, error) {
			mutex.Lock()
			defer mutex.Unlock()
			paths = append(paths, args.Path)
			return esbuild.OnLoadResult{}, nil
		})
	}
	esbuild.Build(esbuild.BuildOptions{
		AbsWorkingDir: dir, EntryPoints: []string{entryPoint(dir)}, Bundle: true, External: []string{"tagalong"},
		Plugins: []esbuild.Plugin{{Name: "imports", Setup: note}},
	})
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(filepath.ToSlash(path), "/node_modules/") })
}
