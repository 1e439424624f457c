package invoke

import "tagalong/internal/node/state"

// CannotLoad reports whether this node has failed to load the code that a group needs next.
func (iv *Invoker) CannotLoad(group state.Group, header *state.Header) bool {
	d := iv.Catalog.Current(group.Public().Function)
	if d == nil {
		return false
	}
	migration := iv.Migration(group, header)
	return iv.Catalog.Unloadable(d.Code.Module) || migration != nil && iv.Catalog.Unloadable(migration.Code.Module)
}
