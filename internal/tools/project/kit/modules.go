package kit

import (
	"context"
	"sync"

	"tagalong/internal/sandbox"
	"tagalong/internal/tools/project"
)

// modules builds each folder once for all worlds, and again if its source changes.
type modules struct {
	box *sandbox.Standalone

	building sync.Mutex
	built    map[string]*module // by path
}

type module struct {
	sandbox.Module
	imports     []string
	fingerprint string // from before the build
}

func (ms *modules) build(ctx context.Context, path string) (sandbox.Module, error) {
	ms.building.Lock()
	defer ms.building.Unlock()
	if m := ms.built[path]; m != nil && m.fingerprint == project.Fingerprint(path, m.imports) {
		return m.Module, nil
	}
	m := &module{imports: append(project.Imports(ctx, path), path)} // which may be a .wasm file
	m.fingerprint = project.Fingerprint(path, m.imports)
	built, err := project.Build(ctx, path)
	if err == nil {
		m.Module, err = ms.box.Add(ctx, built.Module)
	}
	if err == nil {
		ms.built[path] = m
	}
	return m.Module, err
}
