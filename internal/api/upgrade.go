package api

import (
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

func (s *Server) raiseVersion(x *exchange) *call.Error {
	var body schema.ClusterVersion
	if err := x.decode(&body); err != nil {
		return err
	}
	if oldest := version.Supported().Oldest; body.Version < oldest {
		return call.Errorf(call.BadRequest, `the body must give "version": %d or more`, oldest)
	}
	return x.send(body, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) {
		if now := n.Status().Version; now > body.Version {
			done(call.Errorf(call.Conflict, "the cluster is at version %d, and can't go back", now))
		} else {
			n.RaiseVersion(body.Version, body.Barred, done)
		}
	}))
}
