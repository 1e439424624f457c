// Package journal has only tests, which keep its entries in their folders and the project's links whole.
package journal

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEveryEntryIsInAnArea(t *testing.T) {
	for _, stray := range append(glob(t, "*.md"), glob(t, "*/*.md")...) {
		if stray != "README.md" {
			t.Errorf("%s belongs in decisions/AREA or bugs/AREA", stray)
		}
	}
}

func glob(t *testing.T, pattern string) []string {
	paths, err := filepath.Glob(pattern)
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
