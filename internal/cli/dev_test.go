package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"tagalong/internal/tools/project"
)

func TestDevSeesASaveOfAnImportedFile(t *testing.T) {
	root := t.TempDir()
	files := fstest.MapFS{}
	for name, text := range map[string]string{
		"go.mod":           "module game\ngo 1.24",
		"go/main.go":       `package main; import _ "game/shared"`,
		"ts/main.ts":       `import "tagalong"; import "../shared/prices"`,
		"linked/main.ts":   `import "./shared/prices"`,
		"shared/prices.go": "package shared",
		"shared/prices.ts": "export const broken =",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text)}
	}
	if err := errors.Join(os.CopyFS(root, files), os.Symlink("../shared", filepath.Join(root, "linked/shared"))); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ function, saved string }{{"go", "prices.go"}, {"ts", "prices.ts"}, {"linked", "prices.ts"}} {
		source, saved := filepath.Join(root, c.function), filepath.Join(root, "shared", c.saved)
		imports := project.Imports(t.Context(), source)
		before := project.Fingerprint(source, imports)
		text, _ := os.ReadFile(saved)
		if err := os.WriteFile(saved, append(text, '\n'), 0o600); err != nil || project.Fingerprint(source, imports) == before {
			t.Errorf("%+v went unseen: %v", c, err)
		}
	}
}
