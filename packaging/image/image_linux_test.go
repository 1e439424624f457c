package main

import (
	"bytes"
	"crypto/x509"
	"debug/elf"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var log strings.Builder
	cmd.Stderr = &log
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &log)
	}
	return strings.TrimSpace(string(out))
}

// unpack does what a runtime would, and gives the image's root.
func unpack(t *testing.T, archive string) (root string, _ *v1.ConfigFile) {
	dir, root := t.TempDir(), t.TempDir()
	output(t, exec.Command("tar", "-xf", archive, "-C", dir))
	top := must(layout.ImageIndexFromPath(dir))
	index := must(top.ImageIndex(must(top.IndexManifest()).Manifests[0].Digest))
	must(0, validate.Index(index))
	manifests := must(index.IndexManifest()).Manifests
	native := slices.IndexFunc(manifests, func(d v1.Descriptor) bool { return d.Platform.String() == "linux/"+runtime.GOARCH })
	image := must(index.Image(manifests[native].Digest))
	extract := exec.Command("tar", "-x", "--no-same-owner", "-C", root)
	extract.Stdin = mutate.Extract(image)
	output(t, extract)
	return root, must(image.ConfigFile())
}

func TestARelease(t *testing.T) {
	built := strings.Fields(output(t, exec.Command("../release.sh", t.TempDir(), "linux/"+runtime.GOARCH)))
	t.Run("its archive's examples build", func(t *testing.T) { buildExamples(t, built[0]) })
	t.Run("its image unpacks and runs", func(t *testing.T) { runImage(t, built[1]) })
}

func buildExamples(t *testing.T, archive string) {
	dir := t.TempDir()
	output(t, exec.Command("tar", "-xf", archive, "-C", dir, "--strip-components", "1"))
	for _, line := range []string{
		"go build -trimpath ./examples/...",
		"GOOS=wasip1 GOARCH=wasm go build -trimpath -buildmode c-shared -o boss.wasm ./examples/raidboss/boss",
		"ls package-lock.json clients/typescript/package.json clients/csharp/Tagalong.csproj",
	} {
		cmd := exec.Command("sh", "-c", line)
		cmd.Dir = dir
		output(t, cmd)
	}
}

func runImage(t *testing.T, archive string) {
	if sums := must(os.ReadFile(filepath.Join(filepath.Dir(archive), "SHA256SUMS"))); !bytes.Contains(sums, []byte(filepath.Base(archive))) {
		t.Errorf("the checksums leave out the image:\n%s", sums)
	}
	root, file := unpack(t, archive)
	config := file.Config
	path := filepath.Join(root, config.Entrypoint[0])
	run := func(args ...string) string {
		cmd := exec.Command(path, args...)
		cmd.Dir, cmd.Env = filepath.Join(root, config.WorkingDir), config.Env
		return output(t, cmd)
	}

	var version struct{ Version, Commit string }
	must(0, json.Unmarshal([]byte(run("version", "--json")), &version))
	head := output(t, exec.Command("git", "rev-parse", "HEAD"))
	if !strings.HasPrefix(version.Commit, head) || version.Commit != config.Labels["org.opencontainers.image.revision"] || !strings.Contains(run("version"), head) {
		t.Errorf("at %s, the program is %+v and its image %v", head, version, config.Labels)
	}
	run("secrets", "secrets.json")
	run("found", "secrets.json", "--name", "r1", "--metro", "m", "--lat", "0", "--lon", "0", "--data", "r1", "--peer-listen", "127.0.0.1:0", "--client-listen", "127.0.0.1:0")
	must(os.Stat(filepath.Join(root, dataFolder, "r1", "store")))

	if must(elf.Open(path)).Section(".interp") != nil {
		t.Error("the program needs a loader, which the image lacks")
	}
	if !x509.NewCertPool().AppendCertsFromPEM(must(os.ReadFile(filepath.Join(root, "etc/ssl/certs/ca-certificates.crt")))) {
		t.Error("the image has no root certificates")
	}
	again := filepath.Join(t.TempDir(), "again.tar")
	if must(0, release{version.Version, version.Commit}.write(again, []string{path})); !bytes.Equal(must(os.ReadFile(again)), must(os.ReadFile(archive))) {
		t.Error("the same program gives another image")
	}
}

func TestWhatIsNoProgramIsRefused(t *testing.T) {
	for _, programs := range [][]string{nil, {"go.mod"}} {
		if err := (release{}).write(filepath.Join(t.TempDir(), "image.tar"), programs); err == nil {
			t.Errorf("an image was made of %q", programs)
		}
	}
}
