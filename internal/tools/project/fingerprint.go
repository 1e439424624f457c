package project

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Fingerprint changes when a file of a function's folder does, or one of its Imports.
// Looking is cheap for a function's few files, and unlike notifications it works with every editor's way of saving, and on shared folders.
func Fingerprint(source string, imports []string) string {
	var files strings.Builder
	note := func(path string) {
		if info, err := os.Stat(path); err == nil {
			fmt.Fprintln(&files, path, info.Size(), info.ModTime())
		}
	}
	for _, path := range imports {
		note(path)
	}
	_ = filepath.WalkDir(source+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // it is being saved, or the build will say what is wrong
		}
		hidden := strings.HasPrefix(entry.Name(), ".") && filepath.Clean(path) != filepath.Clean(source)
		if entry.IsDir() {
			if _, err := os.Stat(filepath.Join(path, "cluster.json")); err == nil || hidden || entry.Name() == "node_modules" {
				return filepath.SkipDir
			}
		} else if !hidden {
			note(path)
		}
		return nil
	})
	return source + files.String()
}
