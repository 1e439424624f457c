package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/wire"
)

// Consult runs a directory method for a group. Done gets the group's entry, or nil if it has none.
func (r *Router) Consult(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error)) {
	c, options := &Call{Group: directory.Parent(request.Group), Method: method, Argument: wire.Encode(request)}, Options{Timeout: timeout}
	if c.Lazy = method == directory.Publish; c.Lazy || method == directory.Birth {
		options.Create = call.Strict
	}
	r.Send(c, options, func(a *Answer) {
		if a.Err != nil && a.Err.Code != call.NotFound { // a shard that isn't born has no entries
			done(nil, a.Err)
		} else {
			done(entryIn(a.Result), nil)
		}
	})
}

func entryIn(result []byte) *directory.Entry {
	if entry := new(directory.Entry); wire.Decode(result, entry) == nil {
		return entry
	}
	return nil
}
