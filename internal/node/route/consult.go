package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/wire"
)

// Consult runs a directory method for a group. Done gets the group's entry, or nil if it has none.
func (r *Router) Consult(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error)) {
	r.consult(method, request, Options{Timeout: timeout}, done)
}

// consult's error is MaybeApplied unless every attempt was refused.
func (r *Router) consult(method string, request *directory.Request, options Options, done func(*directory.Entry, *call.Error)) {
	c := &Call{Group: directory.Parent(request.Group), Method: method, Argument: wire.Encode(request)}
	if c.Lazy = method == directory.Publish; c.Lazy || method == directory.Birth {
		options.Create = call.Strict
	}
	r.Send(c, options, func(a *Answer) {
		if a.Err != nil && a.Err.Code != call.NotFound { // a shard that isn't born has no entries
			a.Err.MaybeApplied = a.Err.MaybeApplied || a.Unanswered
			done(nil, a.Err)
		} else {
			done(entryIn(a.Result))
		}
	})
}

// entryIn takes only an empty result for "no such group", on which a site may drop writes that it has answered.
func entryIn(result []byte) (*directory.Entry, *call.Error) {
	if len(result) == 0 {
		return nil, nil
	}
	entry := new(directory.Entry)
	if err := wire.Decode(result, entry); err != nil {
		return nil, call.Errorf(call.NoQuorum, "the directory's answer can't be read: %v", err)
	}
	return entry, nil
}
