package project

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"tagalong/guest"
	"tagalong/internal/sandbox/quickjs"
)

// Each file has the suffix .tmpl, which hides it from Go's tools.
//
//go:embed all:templates
var templates embed.FS

// scriptSDK is what a script's editor and tests need besides quickjs.SDK.
//
//go:embed sdk/*.ts
var scriptSDK embed.FS

// sdkDir holds a scaffold's copy of the SDK.
const sdkDir = "sdk"

// Init writes a Go function into dir, with its test and a copy of the SDK. It overwrites nothing.
func Init(dir string) error {
	files := scaffold{}
	files.add(guest.Source, ".", path.Join(sdkDir, "guest"))
	delete(files, path.Join(sdkDir, "guest", "source.go"))
	for name := range files {
		if strings.HasSuffix(name, "_test.go") {
			delete(files, name)
		}
	}
	files.add(templates, "templates/go", ".")
	return files.write(dir)
}

// InitTypeScript is Init for a function in TypeScript.
func InitTypeScript(dir string) error {
	files := scaffold{path.Join(sdkDir, "tagalong.ts"): []byte(quickjs.SDK)}
	files.add(scriptSDK, "sdk", sdkDir)
	files.add(templates, "templates/typescript", ".")
	return files.write(dir)
}

// scaffold holds files by their paths.
type scaffold map[string][]byte

// add copies an embedded folder, which can't fail.
func (s scaffold) add(source embed.FS, from, to string) {
	folder, _ := fs.Sub(source, from)
	_ = fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, _ error) error {
		if !entry.IsDir() {
			s[path.Join(to, strings.TrimSuffix(name, ".tmpl"))], _ = fs.ReadFile(folder, name)
		}
		return nil
	})
}

func (s scaffold) write(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	for name := range s {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return fmt.Errorf("%s already exists, so nothing was written", filepath.Join(dir, name))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for name, contents := range s {
		name = filepath.Join(dir, name)
		contents = bytes.ReplaceAll(contents, []byte(`"{{NAME}}"`), []byte(strconv.Quote(filepath.Base(dir))))
		if err := os.MkdirAll(filepath.Dir(name), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(name, contents, 0o644); err != nil {
			return err
		}
	}
	return nil
}
