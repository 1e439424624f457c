package wasm

import "tagalong/internal/version"

// importsSince has the imports that a cluster at this release's oldest version lacks.
var importsSince = map[string]version.Cluster{
	"config": version.Fourth, "top_after": version.Fourth, "count_ahead": version.Fourth, "request_alone": version.Fourth,
}

// Needs is the least version of a cluster that offers the module's imports, or zero if any does.
func (m *Module) Needs() (needs version.Cluster) {
	for _, each := range m.Imports {
		needs = max(needs, importsSince[each.Name])
	}
	return needs
}
