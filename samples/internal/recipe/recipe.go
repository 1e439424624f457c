// Package recipe builds the sample module, for the generator and for the test that checks its output.
// It runs in the folder samples.
package recipe

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"tagalong/internal/tools/project"
)

const source = "./functions"

// Build compiles the module. The same source and toolchain give the same bytes on any machine.
func Build(ctx context.Context) ([]byte, error) { return project.CompileGo(ctx, source) }

// Inputs names the toolchain, and sums the project's files that go into the module.
func Inputs(ctx context.Context) (toolchain, sum string, err error) {
	list := exec.CommandContext(ctx, "go", "list", "-deps", "-f", `{{if not .Standard}}{{range .GoFiles}}{{$.Dir}}/{{.}}{{"\n"}}{{end}}{{end}}`, source)
	list.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm")
	files, err := list.Output()
	if err != nil {
		return "", "", err
	}
	hash := sha256.New()
	for file := range strings.Lines(string(files)) {
		text, err := os.ReadFile(strings.TrimSpace(file))
		if err != nil {
			return "", "", err
		}
		hash.Write(bytes.ReplaceAll(text, []byte("\r"), nil))
	}
	version, err := exec.CommandContext(ctx, "go", "env", "GOVERSION").Output()
	return strings.TrimSpace(string(version)), fmt.Sprintf("%x", hash.Sum(nil)), err
}
