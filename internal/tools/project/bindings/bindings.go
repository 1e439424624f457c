// Package bindings writes typed code with which a client in another language calls a script's functions.
// The types are those that the TypeScript compiler infers, so a result needs no schema.
package bindings

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	esbuild "github.com/evanw/esbuild/pkg/api"
)

//go:embed describe.ts
var describer string

// Function is what a script exports of one.
type Function struct {
	Name    string
	Methods []method
}

type method struct {
	Name             string
	Write            bool
	Players          string // as TypeScript writes the type
	Argument, Result value
}

// A value is an argument or a result.
type value struct {
	Shape   shape
	Objects [][]field
}

// A shape is a type of JSON. describe.ts explains its parts.
type shape struct {
	Kind               string
	Nullable, Optional bool
	Choices            []string
	Parts              []shape
	Object             int
}

type field struct {
	Name string
	shape
}

// Describe asks a folder's own TypeScript compiler about the functions that its main.ts exports.
func Describe(ctx context.Context, dir string) (functions []Function, _ error) {
	main, err := filepath.Abs(filepath.Join(dir, "main.ts"))
	if err == nil {
		_, err = os.Stat(main)
	}
	if err != nil {
		return nil, fmt.Errorf("bindings are made from a function in TypeScript: %w", err)
	}
	script := esbuild.Transform(describer, esbuild.TransformOptions{Loader: esbuild.LoaderTS}).Code
	node := exec.CommandContext(ctx, "node", "--input-type=module", "--eval", string(script), main)
	node.Dir = dir
	output, err := node.Output()
	exit, ran := errors.AsType[*exec.ExitError](err)
	switch {
	case ran && (bytes.Contains(exit.Stderr, []byte("ERR_MODULE_NOT_FOUND")) || bytes.Contains(exit.Stderr, []byte("ERR_PACKAGE_PATH_NOT_EXPORTED"))):
		return nil, fmt.Errorf("reading the types of %s needs TypeScript 7.1 or later: run `npm install --save-dev typescript@7` there", dir)
	case ran:
		return nil, fmt.Errorf("reading the types of %s:\n%s", main, bytes.TrimSpace(exit.Stderr))
	case err != nil:
		return nil, fmt.Errorf("reading the types of %s: %w", main, err)
	}
	if err := json.Unmarshal(output, &functions); err != nil {
		return nil, err
	}
	if len(functions) == 0 {
		return nil, fmt.Errorf("%s exports no function: write `export default define(...)`. If it does, its folder sdk is from an earlier release: copy that of a new `tagalong init --typescript`", main)
	}
	return functions, nil
}
