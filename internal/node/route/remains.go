package route

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Remains gives a deleted group's message counts. The directory has them only once the group's feed has all its changes,
// which may take days. Until then its owner answers for it.
func (r *Router) Remains(group state.Group, done func([]byte, *call.Error)) {
	r.ListedRemains(group, func(archive []byte, err *call.Error) {
		unasked := mutant.On("only the directory knows of an end") || mutant.On("a miss in the directory means that nothing ran")
		if err == nil || err.Code != call.Conflict || r.Links.Version() < version.Fifth || unasked {
			done(archive, err)
			return
		}
		r.Send(&Call{Group: group, Op: Remains}, Options{MustExist: true}, func(a *Answer) {
			if a.Deleted && len(a.Result) > 0 {
				done(a.Result, nil)
			} else {
				done(nil, err)
			}
		})
	})
}

// ListedRemains gives what the directory keeps of a deleted group.
func (r *Router) ListedRemains(group state.Group, done func([]byte, *call.Error)) {
	request := directory.Request{Group: group}
	c := &Call{Group: directory.Parent(request.Group), Method: directory.Remains, Argument: wire.Encode(&request)}
	r.Send(c, Options{}, func(a *Answer) {
		if a.Absent || a.Err == nil && len(a.Result) == 0 {
			a.Err = call.Errorf(call.NotFound, "there never was a group %q", group)
		}
		done(a.Result, a.Err)
	})
}
