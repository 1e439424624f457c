package project

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func scaffolded(t *testing.T) string {
	t.Setenv("GOPROXY", "off")
	dir := filepath.Join(t.TempDir(), `raid "boss"`)
	if err := Init(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestScaffoldPassesItsOwnTestOffline(t *testing.T) {
	test := exec.CommandContext(t.Context(), "go", "test", "-v", ".")
	test.Dir = scaffolded(t)
	if output, err := test.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("--- PASS")) {
		t.Fatalf("%v: %s", err, output)
	}
}

func TestTheSameSourceGivesTheSameModuleAnywhere(t *testing.T) {
	first, err := Build(t.Context(), scaffolded(t))
	if err != nil || first.Name != `raid "boss"` {
		t.Fatalf("built %q: %v", first.Name, err)
	}
	t.Chdir(scaffolded(t))
	second, err := Build(t.Context(), ".")
	if err != nil || second.Name != first.Name || !bytes.Equal(first.Module, second.Module) {
		t.Fatalf("built another module, %q: %v", second.Name, err)
	}
}

func TestInitOverwritesNothing(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "main.go", "mine")
	err := Init(dir)
	if entries, _ := os.ReadDir(dir); err == nil || !strings.Contains(err.Error(), "main.go already exists") || len(entries) != 1 {
		t.Fatalf("got %v, and %d files", err, len(entries))
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	broken, script := scaffolded(t), t.TempDir()
	write(t, broken, "more.go", "package main\n\nvar _ = lantern\n")
	write(t, script, "main.ts", "\uFEFFconst a = 1;\r\nconst = 2;\r\n")
	for dir, want := range map[string]string{broken: "more.go:3", script: "main.ts:2", t.TempDir(): "tagalong init", "absent": "no such file"} {
		if _, err := Build(t.Context(), dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

func write(t *testing.T, dir, name, text string) {
	if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}
