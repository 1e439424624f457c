package node

import "tagalong/internal/call"

// Call implements service.Node.
func (n *Node) Call(req call.Request, done func(call.Reply)) {
	n.calls++
	n.mesh.Arrive()
	if err := check(&req); err != nil {
		done(call.Reply{Err: err})
		return
	}
	if barred := n.catalog.Barred(); barred != "" {
		done(call.Reply{Err: call.Errorf(call.NoQuorum, "%s", barred)})
		return
	}
	n.mesh.Health.NoteCaller(req.Caller.Player())
	if req.Bulk && req.Caller.Player() == "" { // or any player could keep the node from diverting
		n.mesh.Health.NoteBulk()
	}
	if l := n.entryFor(req.Group); n.threaded {
		l.Queue(&req, done, n.mesh.Now())
	} else {
		l.Call(&req, done)
	}
}

// check also settles the request's Timeout.
func check(req *call.Request) *call.Error {
	if req.Timeout <= 0 {
		req.Timeout = call.DefaultTimeout
	}
	req.Timeout = min(req.Timeout, call.MaxTimeout)
	switch {
	case req.Method == "":
		return call.Errorf(call.NotFound, "the call names no method")
	case len(req.Argument) > call.MaxArgumentBytes:
		return call.Errorf(call.TooLarge, "the argument has %d bytes, and the limit is %d", len(req.Argument), call.MaxArgumentBytes)
	case len(req.ID) > call.MaxRequestIDBytes:
		return call.Errorf(call.TooLarge, "the request ID has %d bytes, and the limit is %d", len(req.ID), call.MaxRequestIDBytes)
	}
	return nil
}
