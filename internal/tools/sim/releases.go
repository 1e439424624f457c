package sim

import "maps"

// In one release of kv, add is a read that refuses, so entries and owners come to disagree on whether a call writes.
const (
	FrozenRelease = 2
	frozenExport  = "kv without add"
)

func init() {
	frozen := Functions["kv"]
	frozen.Methods = maps.Clone(frozen.Methods)
	frozen.Methods["add"] = Method{Run: func(*Invocation) Object { return nil }}
	Functions[frozenExport] = frozen
}

// exportOf names the native function that a release holds.
func exportOf(name string, release int) string {
	if name == "kv" && release == FrozenRelease {
		return frozenExport
	}
	return name
}
