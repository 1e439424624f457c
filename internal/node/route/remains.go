package route

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Remains gives what the directory keeps of a deleted group.
func (r *Router) Remains(group state.Group, done func([]byte, *call.Error)) {
	request := directory.Request{Group: group}
	c := &Call{Group: directory.Parent(request.Group), Method: directory.Remains, Argument: wire.Encode(&request)}
	r.Send(c, Options{}, func(a *Answer) {
		if a.Absent || a.Err == nil && len(a.Result) == 0 {
			a.Err = call.Errorf(call.NotFound, "there never was a group %q", group)
		}
		done(a.Result, a.Err)
	})
}
