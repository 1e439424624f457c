package samples

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"tagalong/samples/internal/recipe"
)

func TestEmbeddedModuleMatchesItsSource(t *testing.T) {
	if got := fmt.Sprintf("%x", sha256.Sum256(Module())); got != Hash() {
		t.Fatalf("the module's hash is %s, and Hash gives %s", got, Hash())
	}
	toolchain, sum, err := recipe.Inputs(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	builtFrom, builtWith, _ := strings.Cut(open().Comment, " ")
	if builtFrom != sum {
		t.Fatal("the samples or the SDK have changed: run `go generate ./samples`")
	}
	if builtWith != toolchain {
		t.Skipf("the source is unchanged, but only %s gives the same bytes, and this is %s", builtWith, toolchain)
	}
	module, err := recipe.Build(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(module, Module()) {
		t.Fatal("the source builds another module: run `go generate ./samples`")
	}
}
