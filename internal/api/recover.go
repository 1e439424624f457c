package api

import (
	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/strictjson"
)

func (s *Server) recoverGroups(x *exchange) *call.Error {
	const mostBytes = 1 << 20 // for the most groups, with the longest names
	var wanted service.Recovery
	data, err := x.body("body", mostBytes)
	if err != nil {
		return err
	}
	if err := strictjson.Decode(data, &wanted); err != nil {
		return call.Errorf(call.BadRequest, "bad JSON body: %v", err)
	}
	switch {
	case wanted.All == (len(wanted.Groups) > 0), wanted.Cursor != "" && !wanted.All:
		return call.Errorf(call.BadRequest, `the body must give either "groups", or "all" and perhaps its "cursor"`)
	case len(wanted.Groups) > service.MaxRecoveredAtOnce:
		return call.Errorf(call.TooLarge, "one request recovers %d groups at most", service.MaxRecoveredAtOnce)
	}
	return x.send(Ask(x.Context(), s, func(n service.Node, done func(service.Recoveries, *call.Error)) { n.Recover(wanted, done) }))
}
