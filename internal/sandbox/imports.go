package sandbox

import (
	"bytes"
	"fmt"

	"tagalong/internal/sandbox/meter"
	"tagalong/internal/sandbox/wasm"
)

// resolve finds the host's function for an import.
func resolve(module, name string, t wasm.Type) (func(in *instance, args []uint64), error) {
	var f hostFunction
	switch module {
	case abiModule:
		f = abi[name]
	case wasiModule:
		f = wasiFunction(name)
	case meter.HostModule:
		f.call = (*instance).refuel
	}
	if f.call == nil {
		return nil, fmt.Errorf("it imports %.100q from %s, which has no such function", name, module)
	}
	if want := wasm.Signature(f.params, f.results); !bytes.Equal(t.Params, want.Params) || !bytes.Equal(t.Results, want.Results) {
		return nil, fmt.Errorf("it imports %q from %s with the wrong signature", name, module)
	}
	return func(in *instance, args []uint64) {
		in.charge(hostCallFuel)
		f.call(in, args)
	}, nil
}
