package server

import (
	"context"
	"maps"
	"slices"

	"tagalong/internal/sandbox"
)

// Exports names the functions that a node would find in a module. It compiles the module into a cache, which takes seconds.
func Exports(ctx context.Context, cacheDir string, module []byte) ([]string, error) {
	checked, err := sandbox.Validate(ctx, cacheDir, module)
	return slices.Sorted(maps.Keys(checked.Functions)), err
}
