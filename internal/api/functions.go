package api

import (
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

func (s *Server) listFunctions(x *exchange) *call.Error {
	all, err := Look(x.Context(), s, service.Node.Functions)
	for i, d := range all {
		all[i] = d.Whole()
	}
	return x.send(schema.Functions{Functions: orEmpty(all)}, err)
}

func (s *Server) prepareBound(x *exchange) *call.Error {
	var body schema.NextBound
	if err := x.decode(&body); err != nil {
		return err
	}
	if body.Bound < call.MinBound || body.Bound > call.MaxBound {
		return call.Errorf(call.BadRequest, `the body must give "bound_ns": from %d to %d`, call.MinBound, call.MaxBound)
	}
	name := x.names[0]
	return x.send(body, s.Order(x.Context(), func(n service.Node, done func(*call.Error)) { n.PrepareBound(name, body.Bound, done) }))
}

func errNoFunction(name string) *call.Error {
	return call.Errorf(call.NotFound, "there is no function %.200q", name)
}

func (s *Server) module(x *exchange) *call.Error {
	module, err := s.cfg.Host.Module(x.Context(), x.names[0])
	if err != nil {
		return err
	}
	return x.sendBytes("application/wasm", module)
}
