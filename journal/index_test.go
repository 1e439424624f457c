// Package journal has only tests, which keep its index current and the project's links whole.
package journal

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var record = flag.Bool("record", false, "write the index")

// README.md is generated from this line on.
const marker = "<!-- The rest is written by: go test ./journal -record -->\n"

func TestTheIndexListsEveryEntry(t *testing.T) {
	for _, stray := range append(glob(t, "*.md"), glob(t, "*/*.md")...) {
		if stray != "README.md" {
			t.Errorf("%s belongs in decisions/AREA or bugs/AREA", stray)
		}
	}
	stored := read(t, "README.md")
	introduction, _, _ := strings.Cut(stored, marker)
	index := introduction + marker + section(t, "decisions") + section(t, "bugs")
	if *record {
		if err := os.WriteFile("README.md", []byte(index), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if index != stored {
		t.Error("the index is out of date: run go test ./journal -record")
	}
}

func section(t *testing.T, kind string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n## %s\n", heading(kind))
	for _, area := range glob(t, kind+"/*") {
		fmt.Fprintf(&text, "\n### %s\n\n", heading(filepath.Base(area)))
		for _, entry := range glob(t, area+"/*.md") {
			title, _, _ := strings.Cut(read(t, entry), "\n")
			fmt.Fprintf(&text, "- [%s](%s)\n", strings.TrimPrefix(title, "# "), entry)
		}
	}
	return text.String()
}

func heading(folder string) string {
	return strings.ToUpper(folder[:1]) + strings.ReplaceAll(folder[1:], "-", " ")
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
