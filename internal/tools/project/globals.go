package project

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

// A webGlobal is a part of the web's API that the engine lacks, and that a package supplies. Only a bundle that names it gets it.
type webGlobal struct {
	file  string // among quickjs.Builtins
	names []string
	from  npmPackage
}

var (
	encoding = npmPackage{"@exodus/bytes", "1.16.0", "tagalong-encoding"}
	coreJS   = npmPackage{"core-js", "3.52.0", "tagalong-core-js"}
)

// See journal/decisions/functions/web-globals.md for the choice of packages.
var webGlobals = []webGlobal{
	{"encoding", []string{"TextEncoder", "TextDecoder"}, encoding},
	{"url", []string{"URL", "URLSearchParams"}, coreJS},
	{"clone", []string{"structuredClone"}, coreJS},
}

// globalsIn lists those that a bundle names. A property counts, since it may be of globalThis under any name, and so does a key in brackets.
func globalsIn(script []byte) ([]webGlobal, error) {
	tokens, err := tokensOf(script)
	if err != nil {
		return nil, fmt.Errorf("reading the bundle: %w", err)
	}
	named := map[string]bool{}
	for i, t := range tokens {
		if named[t.text] = true; i > 0 && tokens[i-1].text == "[" {
			named[strings.Trim(t.text, `"`)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(webGlobals), func(g webGlobal) bool {
		return !slices.ContainsFunc(g.names, func(name string) bool { return named[name] })
	}), nil
}

func packagesOf(globals []webGlobal) (packages []npmPackage) {
	for _, g := range globals {
		packages = append(packages, g.from)
	}
	return packages
}

// avoidBrowserEncoding gives that package its plain files. Those for browsers rest on the very globals that it is to supply.
func avoidBrowserEncoding(build esbuild.PluginBuild) {
	root, err := filepath.EvalSymlinks(encoding.find(build.InitialOptions.AbsWorkingDir)) // the bundler gives real paths
	if err != nil || !filepath.IsAbs(root) {
		return // the package is absent
	}
	build.OnResolve(esbuild.OnResolveOptions{Filter: `\.js$`, Namespace: "file"}, func(args esbuild.OnResolveArgs) (esbuild.OnResolveResult, error) {
		if !strings.HasPrefix(args.Importer, root+string(filepath.Separator)) {
			return esbuild.OnResolveResult{}, nil
		}
		if file, own := strings.CutPrefix(args.Path, encoding.name); own {
			return esbuild.OnResolveResult{Path: filepath.Join(root, file)}, nil
		}
		return esbuild.OnResolveResult{Path: filepath.Join(args.ResolveDir, args.Path)}, nil
	})
}
