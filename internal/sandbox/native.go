package sandbox

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/wasm"
)

// An image's native folder holds a module's machine code, and what its compiler needs to run that.
const codeFile = "code"

// provideNative fills an image's native folder, from another image with the same code if it can, and opens it.
func provideNative(m *wasm.Module, hash, imageDir string) (*engine, error) {
	ctx, dir := context.Background(), filepath.Join(imageDir, nativeDir)
	others, _ := os.ReadDir(filepath.Dir(imageDir))
	for _, entry := range others {
		other := filepath.Join(filepath.Dir(imageDir), entry.Name())
		if theirs, _ := readMeta(other); theirs.Native != hash || !isCurrentImage(entry.Name()) {
			continue
		}
		if linkFolder(filepath.Join(other, nativeDir), dir) == nil {
			if e, err := openNative(ctx, dir); err == nil {
				return e, nil
			}
		}
		if err := os.RemoveAll(dir); err != nil {
			return nil, err
		}
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	code, err := chosenCompiler.compile(ctx, m, dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(save(dir, codeFile, code), seal(dir)); err != nil {
		return nil, err
	}
	return openNative(ctx, dir)
}

func linkFolder(from, to string) error {
	files, err := sealedFiles(from)
	for _, name := range append(files, sumsFile) {
		link := filepath.Join(to, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(link), 0o700), os.Link(filepath.Join(from, name), link))
	}
	return err
}

func openNative(ctx context.Context, dir string) (*engine, error) {
	folder, err := openSealed(dir)
	if err != nil {
		return nil, err
	}
	file, err := folder.copy(codeFile)
	if err != nil {
		return nil, err
	}
	e := new(engine)
	if e.code, err = memory.MapCode(file); err != nil {
		return nil, err
	}
	if e.program, err = chosenCompiler.open(ctx, folder, e.code.Bytes); err != nil {
		e.code.Close()
		return nil, err
	}
	return e, nil
}
