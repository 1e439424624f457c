package sandbox

import "testing"

// BenchmarkBuild times the making of an image, without the child process.
func BenchmarkBuild(b *testing.B) {
	module := build(b, backend+"inventory")
	for b.Loop() {
		if err := buildImage(module, b.TempDir()); err != nil {
			b.Fatal(err)
		}
	}
}
