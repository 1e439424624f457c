package api

import (
	"strconv"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

func (s *Server) raiseBarrier(x *exchange) *call.Error {
	var body schema.RestoreStep
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.Restore == "" || len(body.Restore) > call.MaxNameBytes || body.Step < 1 {
		return call.Errorf(call.BadRequest, `the body must give "restore", a name that no other has had, and "step", from 1`)
	}
	barrier, err := Ask(x.Context(), s, func(n service.Node, done func(uint64, *call.Error)) { n.RaiseBarrier(body.Restore, body.Step, done) })
	return x.send(schema.Raised{Barrier: barrier}, err)
}

// barrier is zero unless the request is a restore's.
func (x *exchange) barrier() uint64 {
	barrier, _ := strconv.ParseUint(x.header(schema.Barrier), 10, 64) // checkBarrier refuses a malformed one
	return barrier
}

// checkBarrier refuses a request of a step that is over. The node has just read the root.
func (s *Server) checkBarrier(x *exchange) *call.Error {
	if x.header(schema.Barrier) == "" {
		return nil
	}
	latest, err := Look(x.Context(), s, service.Node.Barrier)
	if err == nil && (latest == 0 || x.barrier() != latest) {
		return call.Errorf(call.Conflict, "that step of a restore is over, or another restore has begun")
	}
	return err
}
