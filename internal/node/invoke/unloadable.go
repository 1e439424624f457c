package invoke

import (
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// CannotLoad reports whether this node has failed to load the code that a group needs next.
func (iv *Invoker) CannotLoad(group state.Group, header *state.Header, keys state.Keys) bool {
	d := iv.Catalog.Current(group.Public().Function)
	if d == nil {
		return false
	}
	hook := iv.NextHook(group, header, keys)
	return iv.Catalog.Unloadable(d.ModuleFor(group.Public())) || hook != 0 && iv.Catalog.Unloadable(iv.versionsOf(group)[hook-1].Code.Module)
}

// PrepareLoadable is Prepare for a site that is cut off. If it has failed to load the latest code, it goes on as if it had missed that deploy,
// but keeps to its rules too.
func (iv *Invoker) PrepareLoadable(c *route.Call, header *state.Header) (*Job, *route.Answer) {
	all := iv.versionsOf(c.Group)
	versions := all
	for len(versions) > 0 && iv.Catalog.Unloadable(versions[len(versions)-1].ModuleFor(c.Group.Public())) {
		versions = versions[:len(versions)-1]
	}
	if len(versions) == len(all) {
		return iv.prepare(c, header, all)
	}
	method, err := Check(&all[len(all)-1], c.Group.Public(), c.Method, c.Caller)
	earlier := *c
	earlier.FunctionVersion = 0 // which is only this node's
	if job, _ := iv.prepare(&earlier, header, versions); job != nil && err == nil && job.Write == method.Write {
		job.timed, job.narrowed, c.Order = nil, true, earlier.Order
		return job, nil
	}
	return iv.prepare(c, header, all)
}
