package node

import (
	"bytes"
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// A blob is a system group with one value. Modules are stored in them.
const (
	blobFunction = "$blob"
	blobPut      = "put"
	// Every node fetches a new module at once, so a large cluster keeps each blob in several groups.
	readersPerBlob = 128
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

func blob(name string, replica int) state.Group {
	if replica > 0 {
		name += "#" + strconv.Itoa(replica)
	}
	return state.Group(blobFunction + "/" + name)
}

func (n *Node) blobReplicas() int { return 1 + len(n.catalog.Members())/readersPerBlob }

// PutBlob implements service.Node.
func (n *Node) PutBlob(name string, data []byte, done func(*call.Error)) {
	if len(data) > service.MaxBlobBytes {
		done(call.Errorf(call.TooLarge, "a blob may have %d bytes at most", service.MaxBlobBytes))
		return
	}
	awaited, failure := n.blobReplicas(), (*call.Error)(nil)
	for replica := range awaited {
		c := &route.Call{Group: blob(name, replica), Method: blobPut, Argument: data, ID: state.NewRequestID(n.Time().UnixMilli(), n.mesh.Rand)}
		n.send(c, route.Options{Timeout: adminTimeout, Create: call.Strict, Writes: true}, func(a *route.Answer) {
			if replica == 0 { // the others only spread the load
				failure = a.Err
			}
			if awaited--; awaited == 0 {
				done(failure)
			}
		})
	}
}

// GetBlob implements service.Node.
func (n *Node) GetBlob(name string, done func([]byte, *call.Error)) {
	n.getBlob(name, int(n.mesh.Self%member.ID(n.blobReplicas())), done)
}

func (n *Node) getBlob(name string, replica int, done func([]byte, *call.Error)) {
	n.send(&route.Call{Group: blob(name, replica)}, route.Options{Timeout: adminTimeout}, func(a *route.Answer) {
		if a.Err != nil && replica > 0 { // the cluster may have grown since it was put
			n.getBlob(name, 0, done)
		} else {
			done(a.Result, a.Err)
		}
	})
}
