package api

import (
	"context"

	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/strictjson"
)

func (s *Server) showShortfall(x *exchange) *call.Error {
	const mostBytes = 1 << 20 // for every node of a city
	var supposed service.Absence
	data, err := x.body("body", mostBytes)
	if err != nil {
		return err
	}
	if err := strictjson.Decode(data, &supposed); err != nil {
		return call.Errorf(call.BadRequest, "bad JSON body: %v", err)
	}
	return x.send(s.countShortfall(x.Context(), supposed))
}

func (s *Server) countShortfall(ctx context.Context, supposed service.Absence) (service.Shortfall, *call.Error) {
	return Ask(ctx, s, func(n service.Node, done func(service.Shortfall, *call.Error)) { n.CountShortfall(supposed, done) })
}
