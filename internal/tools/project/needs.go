package project

import (
	"tagalong/internal/sandbox/wasm"
	"tagalong/internal/version"
)

// Needs is the least version of a cluster that offers a built module's imports. It is zero for one that can't be read.
func Needs(binary []byte) version.Cluster {
	module, err := wasm.Decode(binary)
	if err != nil {
		return 0
	}
	return module.Needs()
}
