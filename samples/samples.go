// Package samples embeds the built module of sample functions, so that running a cluster needs no toolchain.
// Its source is in the folder functions.
package samples

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"io"
)

//go:generate go run ./internal/generate

// The gzip header's name is the module's hash, and its comment says what the module was built from.
//
//go:embed module.wasm.gz
var compressed []byte

// Names lists the sample functions.
func Names() []string { return []string{"inventory", "score", "presence", "kv", "trade"} }

// Hash is the module's SHA-256, in hex.
func Hash() string { return open().Name }

// Module decompresses the module afresh, so that no process keeps it for longer than it must.
func Module() []byte {
	module, err := io.ReadAll(open())
	if err != nil {
		panic(err)
	}
	return module
}

// Outdated reports whether a module is that of the first release's samples, which don't declare their local writes and are to be replaced.
func Outdated(hash string) bool {
	return hash == "f89dd147eb5070e10371b5f00ed3561eba0d1ee541f3c2c4db0199f911808980"
}

func open() *gzip.Reader {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		panic(err)
	}
	return reader
}
