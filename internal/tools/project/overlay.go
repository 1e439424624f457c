package project

import (
	"context"
	"encoding/json"
	"go/version"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// overlayLibrary has a build see a patched standard library, whose files it writes to a scratch folder.
func overlayLibrary(ctx context.Context, build *exec.Cmd, scratch string) error {
	query := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOMODCACHE", "GOVERSION", "GOEXPERIMENT", "GOFLAGS")
	query.Dir, query.Env = build.Dir, build.Env
	answer, _ := query.Output() // the build will say what is wrong
	var env struct{ GOROOT, GOMODCACHE, GOVERSION, GOEXPERIMENT, GOFLAGS string }
	if json.Unmarshal(answer, &env) != nil || env.GOEXPERIMENT != "" || strings.Contains(env.GOFLAGS, "-overlay") {
		return nil
	}
	if strings.HasPrefix(env.GOROOT, env.GOMODCACHE+string(filepath.Separator)) {
		// Go has downloaded this toolchain, and overlays nothing by a path within its module cache.
		link := filepath.Join(scratch, "goroot")
		if os.Symlink(env.GOROOT, link) != nil {
			return nil
		}
		build.Path, env.GOROOT = filepath.Join(env.GOROOT, "bin", filepath.Base(build.Path)), link
		build.Env = append(build.Env, "GOROOT="+link, "GOTOOLCHAIN=local")
	}
	library := filepath.Join(env.GOROOT, "src")
	files, err := patchLibrary(os.DirFS(library), version.Lang(env.GOVERSION))
	if err != nil {
		return err
	}
	replace := map[string]string{}
	for name := range files {
		replace[filepath.Join(library, name)] = filepath.Join(scratch, name)
	}
	files["overlay.json"], _ = json.Marshal(map[string]any{"Replace": replace})
	build.Args = slices.Insert(build.Args, 2, "-overlay", filepath.Join(scratch, "overlay.json"))
	return files.write(scratch)
}
