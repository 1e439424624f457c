package node

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// A blob is a system group with one value. Modules are stored in them.
const (
	blobFunction = "$blob"
	blobPut      = "put"
)

func runBlob(inv *function.Invocation) function.Outcome {
	if inv.Method == blobPut {
		return function.Outcome{Effects: []function.Effect{{Op: function.Put, Value: inv.Argument}}}
	}
	if data, ok := inv.State.Get(""); ok {
		return function.Outcome{Result: bytes.Clone(data)}
	}
	return function.Outcome{Err: call.Errorf(call.NotFound, "there is no blob %q", inv.Group.Name)}
}

func blob(name string) state.Group { return state.Group(blobFunction + "/" + name) }

// PutBlob implements service.Node.
func (n *Node) PutBlob(name string, data []byte, done func(*call.Error)) {
	if len(data) > service.MaxBlobBytes {
		done(call.Errorf(call.TooLarge, "a blob may have %d bytes at most", service.MaxBlobBytes))
		return
	}
	c := &route.Call{Group: blob(name), Method: blobPut, Argument: data, ID: state.NewRequestID(n.Time().UnixMilli(), n.mesh.Rand)}
	n.router.Send(c, route.Options{Timeout: adminTimeout, Create: call.Strict, Writes: true}, func(a *route.Answer) { done(a.Err) })
}

// GetBlob implements service.Node.
func (n *Node) GetBlob(name string, done func([]byte, *call.Error)) {
	n.router.Send(&route.Call{Group: blob(name)}, route.Options{Timeout: adminTimeout}, func(a *route.Answer) { done(a.Result, a.Err) })
}
