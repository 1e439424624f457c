package sandbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tagalong/guest/entry"
)

func loadRustExample(t testing.TB) (*rig, string) {
	if os.Getenv("TAGALONG_TEST_RUST") == "" {
		t.Skip("set TAGALONG_TEST_RUST=1 where cargo has the target wasm32-unknown-unknown")
	}
	const target = "wasm32-unknown-unknown"
	dir := t.TempDir()
	cargo := exec.CommandContext(t.Context(), "cargo", "build", "--release", "--locked", "--target", target, "--target-dir", dir)
	cargo.Dir = "../../examples/rust-counter"
	if output, err := cargo.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	r := newRig(t, Config{})
	return r, r.load(build(t, filepath.Join(dir, target, "release", "counter.wasm")))
}

func TestRustExample(t *testing.T) {
	r, hash := loadRustExample(t)
	r.want(r.invocation(hash, "counter.add", "5"), "5")
	r.wantFailure(r.invocation(hash, "counter.add", "five"), "must be an integer")
	r.want(r.invocation(hash, "counter.get", ""), "5")
	r.state.values["count"] = entry.Entry{Bytes: []byte("500")}
	r.want(r.invocation(hash, "counter.get", ""), "500")
}

func BenchmarkRust(b *testing.B) {
	r, hash := loadRustExample(b)
	r.benchmark(b, r.invocation(hash, "counter.add", "1"))
}
