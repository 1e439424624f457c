package admin

import (
	"bytes"
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// BlobFunction is that of the blobs, which are system groups with one value. Modules are stored in them.
const BlobFunction = directory.BlobFunction

const (
	blobPut = "put"
	// Every node fetches a new module at once, so a large cluster keeps each blob in several groups.
	readersPerBlob = 128
)

// RunBlob is its code.
func RunBlob(inv *function.Invocation) function.Outcome {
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
	return state.Group(BlobFunction + "/" + name)
}

func (s *Service) blobReplicas() int { return 1 + len(s.catalog.Members())/readersPerBlob }

// PutBlob implements service.Node.
func (s *Service) PutBlob(name string, data []byte, done func(*call.Error)) {
	if len(data) > service.MaxBlobBytes {
		done(call.Errorf(call.TooLarge, "a blob may have %d bytes at most", service.MaxBlobBytes))
		return
	}
	awaited, failure := s.blobReplicas(), (*call.Error)(nil)
	for replica := range awaited {
		c := &route.Call{Group: blob(name, replica), Method: blobPut, Argument: data, ID: s.newRequestID()}
		s.lanes.Send(c, route.Options{Timeout: adminTimeout, Create: call.Strict, Writes: true}, func(a *route.Answer) {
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
func (s *Service) GetBlob(name string, done func([]byte, *call.Error)) {
	s.getBlob(name, int(s.mesh.Self%member.ID(s.blobReplicas())), done)
}

func (s *Service) getBlob(name string, replica int, done func([]byte, *call.Error)) {
	s.lanes.Send(&route.Call{Group: blob(name, replica)}, route.Options{Timeout: adminTimeout}, func(a *route.Answer) {
		if a.Err != nil && replica > 0 { // the cluster may have grown since it was put
			s.getBlob(name, 0, done)
		} else {
			done(a.Result, a.Err)
		}
	})
}
