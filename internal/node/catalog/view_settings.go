package catalog

import (
	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

// Setting is that of Catalog.
func (v *View) Setting(name string) []byte { return v.catalog.Setting(name) }

// MintedHere is that of Catalog.
func (v *View) MintedHere(group state.Group) (bool, *call.Error) { return v.catalog.MintedHere(group) }
