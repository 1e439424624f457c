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

func open() *gzip.Reader {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		panic(err)
	}
	return reader
}
