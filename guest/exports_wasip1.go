package guest

import (
	"runtime"

	"tagalong/guest/internal/abi"
)

var (
	platform abi.Platform
	theCall  = Call{host: &platform}
	// reseed gives the runtime fresh randomness for each call, if the build can.
	reseed = func() {}
)

//go:wasmexport tagalong_call
func exportCall() {
	reseed()
	export, method := platform.Open()
	abi.Finish(find(export).serve(&theCall, method))
}

//go:wasmexport tagalong_manifest
func exportManifest() {
	text := "{"
	for i, f := range functions {
		if i > 0 {
			text += ","
		}
		text += quote(f.name) + ":" + string(f.Manifest())
	}
	abi.Finish([]byte(text+"}"), nil)
	warmHeap()
}

var sink any

// warmHeap runs just before the snapshot from which every call starts. It leaves room, so that a usual call
// needn't grow the memory, and a span ready in each small size class, so that it writes few pages.
func warmHeap() {
	sink = make([]byte, 3<<19)
	sink = nil
	runtime.GC()
	for size := 8; size <= 512; size += 8 {
		sink = make([]byte, size)
		sink = make([]*byte, size/8)
	}
}
