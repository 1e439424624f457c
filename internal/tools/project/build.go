// Package project makes and builds the folders in which functions are written.
package project

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Built is a module ready to deploy.
type Built struct {
	Name   string // the folder's, or the file's without its extension
	Module []byte
}

// Build builds the function in a folder. Given a .wasm file, it reads it.
func Build(ctx context.Context, path string) (Built, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return Built{}, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return Built{}, err
	}
	built := Built{Name: filepath.Base(path)}
	switch {
	case !info.IsDir() && strings.EqualFold(filepath.Ext(path), ".wasm"):
		built.Name = strings.TrimSuffix(built.Name, filepath.Ext(path))
		built.Module, err = os.ReadFile(path)
	case holds(path, ".go"):
		built.Module, err = compileGo(ctx, path, true)
	case entryPoint(path) != "":
		built.Module, err = compileScript(ctx, path)
	default:
		err = fmt.Errorf("%s is neither a .wasm file nor a folder with Go files, main.ts or main.js; `tagalong init DIR` makes one", path)
	}
	return built, err
}

func holds(dir, suffix string) bool {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			return true
		}
	}
	return false
}

// CompileGo builds a Go guest with the standard library as it is: math/rand's global source repeats itself, and encoding/json is slow.
func CompileGo(ctx context.Context, dir string) ([]byte, error) { return compileGo(ctx, dir, false) }

// compileGo leaves out paths and build IDs, so that unchanged source deploys as the same module.
func compileGo(ctx context.Context, dir string, adapted bool) ([]byte, error) {
	scratch, err := os.MkdirTemp("", "tagalong-build-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	var tags, linkFlags string
	if adapted {
		tags, linkFlags = "tagalong_reseed", "-checklinkname=0" // see reseed_wasip1.go in the SDK
	}
	output := filepath.Join(scratch, "function.wasm")
	build := goCommand(ctx, dir, "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false",
		"-tags="+tags, "-ldflags=-buildid= "+linkFlags, "-o", output, ".")
	if adapted {
		if err := overlayLibrary(ctx, build, scratch); err != nil {
			return nil, err
		}
	}
	if err := runTool(build); err != nil {
		return nil, err
	}
	return os.ReadFile(output)
}

func goCommand(ctx context.Context, dir string, args ...string) *exec.Cmd {
	tool := exec.CommandContext(ctx, "go", args...)
	tool.Dir = dir
	tool.Env = append(tool.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0")
	if _, err := os.Stat(filepath.Join(dir, sdkDir, "go.mod")); err == nil {
		tool.Env = append(tool.Env, "GOWORK=off") // a scaffold stands alone, wherever it was made
	}
	return tool
}

func runTool(tool *exec.Cmd) error {
	output, err := tool.CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		return fmt.Errorf("building %s needs %s, which is not on the PATH", tool.Dir, tool.Args[0])
	}
	if err != nil {
		return fmt.Errorf("%s %s in %s: %w\n%s", tool.Args[0], tool.Args[1], tool.Dir, err, bytes.TrimSpace(output))
	}
	return nil
}
