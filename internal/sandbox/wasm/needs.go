package wasm

import "tagalong/internal/version"

// importsSince has the imports that a cluster of the first version lacks.
var importsSince = map[string]version.Cluster{"rank_count": version.Second, "send_or": version.Second, "request": version.Second}

// Needs is the least version of a cluster that offers the module's imports, or zero if any does.
func (m *Module) Needs() (needs version.Cluster) {
	for _, each := range m.Imports {
		needs = max(needs, importsSince[each.Name])
	}
	return needs
}
