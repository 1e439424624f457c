package project

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"tagalong/internal/sandbox/quickjs"
)

// An npmPackage is one that the build itself needs, at one version.
type npmPackage struct {
	name, version string
	alias         string // its folder's name, so that a script may depend on another version
}

var engine = npmPackage{name: quickjs.Package, version: quickjs.Version}

func (p npmPackage) folder() string { return cmp.Or(p.alias, p.name) }

// spec is what a package.json lists it as.
func (p npmPackage) spec() string {
	if p.alias == "" {
		return p.version
	}
	return "npm:" + p.name + "@" + p.version
}

// find gives the package's folder, as an import in dir would find it. That is empty if it is absent, or of another version.
func (p npmPackage) find(dir string) string {
	folder := filepath.Join(dir, "node_modules", p.folder())
	text, err := os.ReadFile(filepath.Join(folder, "package.json"))
	if parent := filepath.Dir(dir); err != nil && parent != dir {
		return p.find(parent)
	}
	var found struct{ Version string }
	if json.Unmarshal(text, &found) != nil || found.Version != p.version {
		return ""
	}
	return folder
}

// install adds to a folder those packages that it lacks. If there are any, it also installs all that the folder's package.json lists.
func install(ctx context.Context, dir string, packages ...npmPackage) error {
	var missing []string
	for _, p := range packages {
		if named := p.folder() + "@" + p.spec(); p.find(dir) == "" && !slices.Contains(missing, named) {
			missing = append(missing, named)
		}
	}
	if missing == nil {
		return nil
	}
	npm := exec.CommandContext(ctx, "npm", "install", "--prefix", ".", "--ignore-scripts", "--no-audit", "--no-fund", "--include=dev", "--save-dev", "--save-exact")
	npm.Dir, npm.Args = dir, append(npm.Args, missing...)
	if err := runTool(npm); err != nil {
		return fmt.Errorf("installing %q: %w", missing, err)
	}
	return nil
}
